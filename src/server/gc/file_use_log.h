// The leader's record of which sessions may have a file open. Opening sends no request, but a session opens
// only a file whose attributes it has just received from this set, and then renews the handle.
//
// Invariant: if is_complete(inode_id), every session that has the file open and has not been out of contact
// for kMaxHolderOutage has a use in the log. Memory is bounded: an overflow makes the log incomplete.
// A planned handover and a move pass the log on. After any other change of leader it is incomplete.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "server/gc/move_source_prober.h"
#include "server/service/leader_context.h"
#include "server/service/overload_detector.h"

namespace shoal {

struct FileUse {
  InodeId inode_id = 0;
  std::uint64_t session_id = 0;
  ConnectionId connection_id = 0;  // 0 if an earlier leader or owner recorded the use.
  MonotonicTime end_time;          // The record also stands for the repetitions until then.
};

// Returns the owned slots whose move to this set the layout has not recorded, and whose source is silent, by
// the move's epoch. Only the source can redirect their renewals, so none arrives while it is down.
std::map<std::uint64_t, SlotSet> find_unrecorded_slots(const LeaderContext& context);

class FileUseLog {
 public:
  FileUseLog(LeaderContext& context, Transport& transport, const OverloadDetector& overload);

  // Records the files that `request` renews or `response` describes.
  void record_reply(ConnectionId connection_id, const pb::SetRequest& request,
                    const pb::SetResponse& response);
  // Records a use by sessions that cannot be polled, so that the file gets its whole grace period.
  void record_unknown_use(InodeId inode_id) { add_use(inode_id, unknown_session_id_, /*connection_id=*/0); }
  // Call for each report_closed_files request.
  void record_report(ConnectionId connection_id, const pb::SetRequest& request);
  // Marks acquired slots as incomplete, until import_moved_uses.
  void handle_applied_command();

  // Returns the log of `slots`, unless it has just lost uses, and makes their sessions report to the leader
  // of `successor_id`. Requires that this leader no longer serves `slots`.
  std::optional<pb::FileUses> export_uses(const SlotSet& slots, SetId successor_id);
  // Requires the export of the directly preceding term. Both imports ignore a repetition.
  void import_predecessor_uses(const pb::FileUses& uses) { import_uses(uses, kAllSlots, kTermStartEpoch); }
  void import_moved_uses(const pb::FileUses& uses, const pb::Move& move) {
    import_uses(uses, SlotSet(move.slots()), move.epoch());
  }

  // False if a recent use was dropped, or was not passed on by an earlier leader or owner.
  [[nodiscard]] bool is_complete(InodeId inode_id) const;
  // The oldest first.
  [[nodiscard]] const std::deque<FileUse>& get_uses() const { return uses_; }
  [[nodiscard]] bool has_session_ended(std::uint64_t session_id) const;
  // Returns 0 if the session of an imported use has not reported yet.
  [[nodiscard]] ConnectionId find_connection(const FileUse& use) const;

 private:
  static constexpr std::uint64_t kTermStartEpoch = UINT64_MAX;

  // Uses before `time` may be missing, for the inodes of `slots` whose counter is at most `last_id`.
  struct Gap {
    SlotSet slots;
    MonotonicTime time;
    std::uint64_t last_id = 0;
    std::optional<std::uint64_t> import_epoch;  // Names the import that closes the gap, if any can.
  };
  struct SessionReport {
    ConnectionId connection_id = 0;
    MonotonicTime time;
    bool has_ended = false;
  };

  void add_use(InodeId inode_id, std::uint64_t session_id, ConnectionId connection_id);
  void import_uses(const pb::FileUses& uses, const SlotSet& slots, std::uint64_t epoch);
  void drop_excess_uses();
  void add_gap(SlotSet slots, std::optional<std::uint64_t> import_epoch);
  void merge_excess_gaps();
  // Removes the uses and the gaps of `slots`.
  void erase_slots(const SlotSet& slots);
  // Notes that any use before now may be missing.
  void mark_loss();
  void add_unrecorded_move_gaps();
  Task<> expire_uses();

  LeaderContext& context_;
  Transport& transport_;
  const OverloadDetector& overload_;
  std::uint64_t unknown_session_id_ = context_.loop.generate_random();
  std::deque<FileUse> uses_;
  std::array<FileUse, 512> recent_uses_{};                     // Direct-mapped, to skip repetitions.
  absl::flat_hash_map<std::uint64_t, SessionReport> reports_;  // By session.
  MonotonicTime expired_at_;
  // The age of a record counts from the last time at which a queue may have delayed renewals.
  MonotonicTime overloaded_at_ = MonotonicTime::min();
  std::vector<Gap> gaps_;
  std::map<std::uint64_t, MonotonicTime> unrecorded_since_;  // By the epoch of a finished move to this set.
  // Both are as of the last call of handle_applied_command that found new slots.
  std::optional<SlotMap> slot_map_;  // Absent until the set is initialized.
  Timestamp last_acquired_at_ = 0;
  MoveSourceProber source_prober_{context_};
  TaskScope tasks_;
};

}  // namespace shoal
