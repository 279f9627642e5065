// The leader's part of leases: it grants and recalls them, and knows their holders and expiry times.
// See state/namespace/lease_marks.h for the logged part. Keys are those of the leased entries and inodes.
//
// A record with a shared mark is leased only to proxies (server/leases/lease_proxy.h), for long terms. Any
// other is leased to clients, for short terms. A new leader or owner recalls the former from every set, and
// the latter from the clients that the mark names.
//
// While a revocation waits for a silent proxy, the elapsed part of the term is logged in the shared mark as
// its silence. No lease is granted under such a mark, so a new leader or owner waits only for the rest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/common/generation_cache.h"
#include "server/gc/file_use_log.h"
#include "server/leases/lease_grantor.h"
#include "server/leases/sharing_detector.h"
#include "server/service/leader_context.h"

namespace shoal {

class LeaseManager {
 public:
  // While one exists, no lease on its key is granted. Keep it until the mark's removal has been applied.
  struct Revocation {};
  using RevocationList = std::vector<std::shared_ptr<Revocation>>;

  LeaseManager(LeaderContext& context, HolderConnections& connections, FileUseLog& file_uses);

  void handle_applied_command();

  // Adds a lease to the response of a read with a lease_request, if its record is marked. Otherwise it may
  // mark the record for the next request. The caller has not suspended since reading. If the result is a key,
  // the caller should call wait_for_mark and read again.
  std::optional<std::string> grant_read_lease(const pb::SetRequest& request, ConnectionId connection_id,
                                              pb::SetResponse& response);
  Task<> wait_for_mark(std::string key);
  // The caller has confirmed the leadership.
  void renew_proxy_session(const pb::SetRequest& request, ConnectionId connection_id,
                           pb::SetResponse& response);
  void acknowledge_recall(std::uint64_t session_id, const pb::ReadRecall& recall) {
    grantor_.acknowledge_recall(session_id, recall);
  }
  // Returns the proxies through which a move of the directory must be announced too.
  std::vector<SetId> list_watching_proxies(InodeId directory_id);
  void queue_access_time(const pb::AccessTimeChange& change) { grantor_.queue_access_time(change); }
  // An applied `expiry` may have raised the data epochs of its files, and a read with an older epoch retries
  // until its lease ends. Nothing waits for the holders: the content is unchanged.
  void invalidate_fenced_files(const pb::ExpireFileLocks& expiry);
  void count_read_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts) const {
    grantor_.count_valid_leases(counts);
  }

  // Recalls or waits out the leases on `key`. A write mark of disk formats 1 to 3 is then gone. For a read
  // mark, it adds to `revocations` and to `command`, which removes the mark.
  Task<Status> revoke(std::string key, pb::SetCommand& command, RevocationList& revocations);
  // Revokes the leases on `keys` and removes their marks.
  Task<Status> remove_marks(std::vector<std::string> keys);
  // As remove_marks, for a change that does not recur. `key` can then be leased again at once.
  Task<> refresh_leases(std::string key);

  // Asks the clients that marks in `slots` name to contact the leader that inherits them.
  void announce_successor(const SlotSet& slots, SetId successor_id);

 private:
  static constexpr std::size_t kMaxMarkCount = 65536;
  static constexpr std::size_t kMaxSharedMarkCount = kMaxMarkCount / 2;
  static constexpr int kMaxMarkedClientCount =
      64;  // Further clients get no lease on that key from its owner.
  // A client asks again for a lease that it still uses, which tells the leader which marks it can remove.
  static constexpr int kTermsPerLifetime = 16;

  struct Holders {
    MonotonicTime last_used;
    std::weak_ptr<Revocation> revocation;
    bool is_marking = false;
    Timestamp recalled_takeover_clock = 0;  // The leases from before that takeover were recalled.
    Timestamp recalled_mark_timestamp = 0;  // All leases under the mark with this marked_at were recalled.
  };

  // The proxies that have read a directory since this leader began the record.
  struct ProxyUses {
    MonotonicTime last_use_time;
    std::set<SetId> set_ids;
    Timestamp takeover_clock = 0;   // Of the record's beginning.
    bool has_earlier_uses = false;  // The directory was already shared then.
  };

  Holders& get_holders(const std::string& key);
  bool was_recently_recalled(const std::string& key);
  void grant_to_client(const LeaseTarget& target, const pb::SetRequest& request, ConnectionId connection_id,
                       pb::SetResponse& response);
  // For a client's request, it only starts to mark the record.
  void grant_to_proxy(const LeaseTarget& target, const pb::SetRequest& request, ConnectionId connection_id,
                      pb::SetResponse& response);
  void add_grant(const LeaseTarget& target, const pb::SetRequest& request, ConnectionId connection_id,
                 Duration term, std::optional<Duration> lifetime, pb::SetResponse& response);
  Duration update_proxy_term();
  Task<> mark_record(std::string key, pb::LeaseMark mark);
  // Notes that unknown clients have just read the inode. Without `proxy_set_id`, through the same proxies as
  // before.
  void record_proxy_use(InodeId inode_id, bool is_directory, SetId proxy_set_id = kNoSet);
  [[nodiscard]] bool is_directory_shared(InodeId directory_id) const;
  // Returns when the leases that a former leader or owner may have granted under `mark` have expired.
  [[nodiscard]] MonotonicTime get_inherited_expiry(const pb::LeaseMark& mark) const;
  void recall_inherited_leases(const std::string& key, const pb::LeaseMark& mark);
  void recall_moved_leases();
  Task<std::shared_ptr<Revocation>> revoke_read_leases(std::string key);
  // Returns the revocation of `key` if it still waits for a proxy, and then adds its silence to `command`.
  std::shared_ptr<Revocation> add_proxy_silence(const std::string& key, pb::SetCommand& command);
  Task<> log_proxy_silences();
  Task<Status> remove_mark_batch(std::span<std::string> keys);
  // Requires more shared marks than one batch.
  std::vector<std::string> list_oldest_shared_marks();
  Task<> remove_unused_marks();

  LeaderContext& context_;
  HolderConnections& connections_;
  FileUseLog& file_uses_;
  // When this leader last took over slots.
  Timestamp takeover_clock_;
  MonotonicTime takeover_time_;
  SlotSet leased_slots_;  // The owned slots, as of the last command.
  LeaseGrantor grantor_;
  SharingDetector sharing_;
  Duration proxy_term_{};
  std::size_t shared_mark_count_ = 0;                     // An estimate.
  GenerationCache<InodeId, ProxyUses> proxy_uses_{4096};  // Of directories.
  Notifier marking_finished_{context_.loop};
  std::map<std::string, Holders> holders_;
  GenerationCache<std::string, MonotonicTime> recall_times_;
  std::set<std::string> revoking_shared_keys_;
  TaskScope silence_task_;
  TaskScope tasks_;
};

}  // namespace shoal
