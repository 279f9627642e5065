// The leader's part of leases: it grants and recalls them, and knows their holders and expiry times.
// See namespace/lease_marks.h for the logged part. Keys are those of the leased entries and inodes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/generation_cache.h"
#include "server/leader_context.h"
#include "server/lease_sessions.h"

namespace shoal {

class LeaseManager {
 public:
  // While one exists, no lease on its key is granted. Keep it until the mark's removal has been applied.
  struct Revocation;
  using RevocationList = std::vector<std::shared_ptr<Revocation>>;

  // No read lease is valid for longer after its holder's last renewal.
  static constexpr Duration kMaxReadLeaseTerm = 2400ms;

  LeaseManager(LeaderContext& context, Transport& transport);

  void handle_applied_command();

  // Adds a lease to the response of a successful read, if the request asks for one and its record is
  // marked. Otherwise it may mark the record for the next request. The caller has not suspended since
  // reading.
  void grant_read_lease(const pb::SetRequest& request, ConnectionId connection_id, pb::SetResponse& response);
  void acknowledge_recall(const pb::SetRequest& request);
  // Makes the holders read a wide directory's times again. Nothing waits for them: those times may lag.
  void invalidate_directory_times(InodeId directory_id);
  // Returns the number of valid read leases, by session id.
  [[nodiscard]] absl::flat_hash_map<std::uint64_t, std::uint32_t> count_read_leases() const;

  // False if the file was recently in use by several clients.
  bool may_grant_write_lease(InodeId inode_id);
  // Fails with kWouldBlock if the lease is being recalled, and with kIo if it has ended.
  Status renew_write_lease(const pb::WriteLease& lease, ConnectionId connection_id);

  // Recalls or waits out the leases on `key`. A write mark is then gone. For a read mark, it adds to
  // `revocations` and to `command`, which removes the mark.
  Task<Status> revoke(std::string key, pb::SetCommand& command, RevocationList& revocations);
  // Revokes the leases on `keys` and removes their marks.
  Task<Status> remove_marks(std::vector<std::string> keys);

  // Grants no read lease in `slots` until resume_grants, and removes their read marks. The next leader or
  // owner then has no leases to wait out. Returns false if there were none.
  Task<bool> drain(SlotSet slots);
  void resume_grants() { drained_slots_ = {}; }

 private:
  struct Holder {
    ConnectionId connection_id = 0;  // Of a writer.
    Duration term{};                 // Of a reader, as is `lifetime_end`.
    MonotonicTime lifetime_end;
  };

  struct Holders {
    std::map<std::uint64_t, Holder> by_session;
    MonotonicTime last_used;
    std::weak_ptr<Revocation> revocation;
    bool is_marking = false;
    bool has_quiet_grants = false;     // Of a wide directory's attributes, since the last invalidation.
    std::uint64_t write_lease_id = 0;  // That to which by_session belongs, if any.
    std::optional<MonotonicTime> write_recall_time;
    std::uint64_t slot_epoch = 0;
    Duration earlier_silence{};  // The writer's, before `last_used`.
    MonotonicTime next_silence_log_time;
    bool is_fencing = false;
  };

  Holders& get_holders(const std::string& key);
  Holders& get_writer(const std::string& key, const pb::LeaseMark& mark);
  bool was_recently_recalled(const std::string& key);
  Task<> mark_record(std::string key, Duration term, bool covers_permissions_only);
  // Returns when the leases that a former leader or owner may have granted under `mark` have expired.
  [[nodiscard]] MonotonicTime get_inherited_expiry(const pb::LeaseMark& mark) const;
  void push_write_recall(const std::string& key, const Holders& holders);
  std::shared_ptr<Revocation> start_revocation(const std::string& key, Holders& holders);
  Task<std::shared_ptr<Revocation>> revoke_read_leases(std::string key);
  void detect_pause();
  Task<Status> revoke_write_lease(std::string key, std::uint64_t lease_id, bool holds_budget);
  Task<Status> remove_mark_batch(std::span<std::string> keys);
  Task<> remove_unused_marks();

  LeaderContext& context_;
  Transport& transport_;
  // When this leader last took over slots whose holders it does not know.
  Timestamp takeover_clock_;
  MonotonicTime takeover_time_;
  MonotonicTime last_active_time_ = takeover_time_;
  // A paused leader receives no renewals, so a writer's silence counts from the end of the last pause.
  MonotonicTime resume_time_;
  SlotSet drained_slots_;
  SlotSet leased_slots_;  // The slots that the set has owned throughout the sessions' present epochs.
  LeaseSessions sessions_{transport_};
  std::map<std::string, Holders> holders_;
  GenerationCache<std::string, MonotonicTime> recall_times_;
  TaskScope tasks_;
};

}  // namespace shoal
