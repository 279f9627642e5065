// The watches that may be valid, and when they expire. FileWatchManager acts on them.
//
// Invariants:
// - A watch is either unlogged and short, or its record has committed before its grant.
// - A new leader or owner counts every recorded watch as granted at that moment. It waits out the unlogged
// ones
//   only if its predecessor has not transferred them, and only for older files without a recorded writer.
// - A renewal extends only the watches of this leader's epoch, and lists those that it does not extend.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "protocol/lease_terms.h"
#include "server/leases/holder_connections.h"
#include "server/leases/lease_log.h"

namespace shoal {

class WatchTable {
 public:
  // By session id. kUnknownWatcherId stands for the unlogged watches of a predecessor.
  using ExpiryTimes = std::map<std::uint64_t, MonotonicTime>;
  static constexpr std::uint64_t kUnknownWatcherId = 0;

  WatchTable(LeaderContext& context, LeaseLog& log, HolderConnections& connections);
  WatchTable(const WatchTable&) = delete;
  WatchTable& operator=(const WatchTable&) = delete;
  ~WatchTable();

  void handle_applied_command();

  // Grants a watch, and returns its epoch, or 0 if it is unlogged. Requires a confirmed leader.
  std::uint64_t add_watch(LeaseRecordId id, std::uint64_t sequence);
  // Delays the expiry of a valid watch, if that is logged. Its holder's pages can outlast it by `duration`.
  void set_page_removal_time(LeaseRecordId id, Duration duration);
  // True if the record of the watch must commit before add_watch.
  [[nodiscard]] bool needs_record(LeaseRecordId id, std::uint64_t sequence) const;
  // Returns null if another session may have an unlogged watch of the file. Otherwise none is granted while
  // the result exists, and a log entry may record the holder as a writer.
  std::shared_ptr<void> try_add_writer(LeaseRecordId id);
  // Requires a confirmed leader.
  void renew_holder(std::uint64_t holder_id, pb::WatchRenewal& renewal);
  // With `is_logged`, the log entry of the holder's request removes the records.
  void apply_releases(std::uint64_t holder_id,
                      const google::protobuf::RepeatedPtrField<pb::LeaseRelease>& releases, bool is_logged);

  // Returns a time in the past if there is no valid watch.
  [[nodiscard]] MonotonicTime get_expiry_time(LeaseRecordId id) const;
  // Returns the last time at which this leader granted, renewed or inherited a watch of the holder.
  [[nodiscard]] MonotonicTime get_renewal_time(std::uint64_t holder_id) const;
  // The same without inherited watches, so it is a time at which the holder was running.
  [[nodiscard]] MonotonicTime get_contact_time(std::uint64_t holder_id) const;
  // Both omit the watch of `session_id`.
  [[nodiscard]] ExpiryTimes find_watches(InodeId inode_id, std::optional<std::uint64_t> session_id,
                                         std::size_t max_count = SIZE_MAX) const;
  [[nodiscard]] ExpiryTimes find_inherited_watches(InodeId inode_id, std::uint64_t session_id) const;
  // True if a logged watch of the file has expired, and its holder may still have the file open: it has not
  // released the watch, nor been silent for as long as the holder of a page lease may.
  [[nodiscard]] bool has_lapsed_watch(InodeId inode_id) const;
  // It is shorter after a takeover, while holders connect and the predecessor's watches arrive.
  [[nodiscard]] Duration get_push_period() const;

  // For a planned change. This leader must grant no more watches in `slots`.
  void export_watches(const SlotSet& slots, SetId successor_id, pb::FileUses& transfer);
  // `move_epoch` is that of a handoff, and absent for a handover.
  void import_watches(const pb::FileUses& transfer, std::optional<std::uint64_t> move_epoch);

 private:
  struct Watch {
    std::uint64_t sequence = 0;
    MonotonicTime grant_time;
    MonotonicTime lifetime_end;  // MonotonicTime::max() while renewals extend it.
    MonotonicTime inherited_expiry_time;
    Duration page_removal_time{};
  };

  struct Holder {
    MonotonicTime contact_time = MonotonicTime::min();
    MonotonicTime inheritance_time = MonotonicTime::min();
    absl::btree_set<InodeId> outdated_inode_ids;
  };

  // Slots in which the predecessor's unlogged watches are unknown.
  struct Takeover {
    SlotSet slots;
    MonotonicTime expiry_time;
    std::uint64_t last_id = 0;  // Files with a greater id were created since.
    std::optional<std::uint64_t> move_epoch;
  };

  void take_over_slots(const SlotSet& slots, std::optional<std::uint64_t> move_epoch);
  void inherit_watch(const pb::LeaseRecord& record, Duration term);
  // The holder must request the watch again within one term.
  void end_renewals(LeaseRecordId id, Watch& watch);
  void remove_watch(LeaseRecordId id);
  [[nodiscard]] MonotonicTime get_term_end(std::uint64_t holder_id, const Watch& watch) const;
  [[nodiscard]] MonotonicTime get_expiry_time(std::uint64_t holder_id, const Watch& watch) const;
  [[nodiscard]] ExpiryTimes find_unknown_watches(InodeId inode_id) const;
  [[nodiscard]] bool has_unlogged_watch(InodeId inode_id, std::uint64_t session_id) const;
  void mark_changed_files();
  Task<> remove_expired_watches();

  LeaderContext& context_;
  LeaseLog& log_;
  HolderConnections& connections_;
  std::uint64_t epoch_;
  SlotSet owned_slots_;
  std::deque<Takeover> takeovers_;
  absl::btree_map<LeaseRecordId, Watch> watches_;
  absl::btree_map<std::uint64_t, Holder> holders_;                 // Includes the holder of every watch.
  absl::btree_map<LeaseRecordId, MonotonicTime> lapse_end_times_;  // Their records stay until then.
  std::multiset<InodeId> pending_writer_inode_ids_;
  TaskScope tasks_;
};

}  // namespace shoal
