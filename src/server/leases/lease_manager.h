// An owner's part of read leases: it grants and recalls them. See state/namespace/lease_marks.h for the
// logged part. Keys are those of the leased entries and inodes.
//
// A mark names the sessions that have their lease from the owner, each with its proxy. A record with a shared
// mark is leased only to proxies (lease_proxy.h). All recalls go to proxies, and leases last while those have
// coverage (coverage_ledger.h). So a failover or a move ends no lease.
//
// While a revocation waits for a silent proxy, the elapsed part of the wait is logged in the mark as its
// silence. No lease is granted under such a mark, so a new leader or owner waits only for the rest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/common/generation_cache.h"
#include "server/gc/file_use_log.h"
#include "server/leases/proxy_recaller.h"
#include "server/leases/sharing_detector.h"
#include "server/service/leader_context.h"

namespace shoal {

class LeaseManager {
 public:
  // While one exists, no lease on its key is granted. Keep it until the mark's removal has been applied.
  struct Revocation {};
  using RevocationList = std::vector<std::shared_ptr<Revocation>>;
  using HoldersByProxy = std::map<SetId, pb::ProxyHolders>;

  LeaseManager(LeaderContext& context, FileUseLog& file_uses);

  void handle_applied_command();

  // Adds a lease to the response of a read with a lease_request, if its record is marked. Otherwise it may
  // mark the record for the next request. The caller has not suspended since reading. If the result is a key,
  // the caller should call wait_for_mark and read again.
  std::optional<std::string> grant_read_lease(const pb::SetRequest& request, pb::SetResponse& response);
  Task<> wait_for_mark(std::string key);
  // The caller has confirmed the leadership.
  Status renew_coverage(SetId proxy_id, pb::Coverage& coverage) {
    return proxies_.renew_coverage(proxy_id, coverage);
  }
  // Returns the proxies through which a move of the directory must be announced too.
  HoldersByProxy list_watching_proxies(InodeId directory_id);
  // Sends the unsent access time of the mark of `key`, if any, to its holders.
  void start_sending_access_time(const std::string& key);
  // An applied `expiry` may have raised the data epochs of its files, and a read with an older epoch retries
  // until its lease ends. Nothing waits for the holders: the content is unchanged.
  void invalidate_fenced_files(const pb::ExpireFileLocks& expiry);
  // Adds the number of marks that name each session of `counts`.
  void count_read_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts) const;

  // Recalls or waits out the leases on `key`. A write mark of disk formats 1 to 3 is then gone. Otherwise
  // it adds to `revocations`, also without a mark, and makes `command` remove the mark.
  Task<Status> revoke(std::string key, pb::SetCommand& command, RevocationList& revocations);
  // Revokes the leases on `keys` and removes their marks.
  Task<Status> remove_marks(std::vector<std::string> keys);
  // As remove_marks, for a change that does not recur. `key` can then be leased again at once.
  Task<> refresh_leases(std::string key);

 private:
  static constexpr std::size_t kMaxMarkCount = 65536;
  static constexpr std::size_t kMaxSharedMarkCount = kMaxMarkCount / 2;
  static constexpr int kMaxNamedHolderCount = 16;  // Further sessions use their proxies.
  // Of an owner's lease on anything but a directory. It bounds what the leader must remember of the sessions
  // that may have opened a file, and lets the marks of files end soon.
  static constexpr Duration kFileLeaseLifetime = 9s;

  // The leases on a key that no recall has been started for.
  struct Grants {
    IntervalSet proxy_ids;
    bool has_named_holders = false;
    MonotonicTime lifetime_end;
  };

  struct MarkState {
    MonotonicTime last_grant_time;
    std::weak_ptr<Revocation> revocation;
    bool is_marking = false;
    bool is_sending_access_time = false;
    Grants grants;
    // While the slot has this epoch, `grants` includes the leases of former leaders and owners.
    std::optional<std::uint64_t> known_slot_epoch;
  };

  // The proxies and the named sessions that have held a directory since this leader began the record.
  struct ProxyUses {
    MonotonicTime last_use_time;
    HoldersByProxy holders;
  };

  MarkState& get_mark_state(const std::string& key);
  // Returns the complete Grants of the key.
  Grants& get_grants(const std::string& key, const pb::LeaseMark& mark);
  // Adds the holders of `key` to `holders`.
  void collect_holders(const std::string& key, HoldersByProxy& holders);
  bool was_recently_recalled(const std::string& key);
  void grant_to_session(const LeaseTarget& target, const pb::SetRequest& request, pb::SetResponse& response);
  // For a client's request, it only starts to mark the record.
  void grant_to_proxy(const LeaseTarget& target, const pb::SetRequest& request, pb::SetResponse& response);
  Grants& add_grant(const std::string& key, const pb::LeaseMark& mark, std::optional<Duration> lifetime,
                    pb::SetResponse& response);
  Task<> mark_record(std::string key, pb::LeaseMark mark);
  // Notes that the holders of `key`, which are unknown if they use a proxy, may just have read the inode.
  void record_holders_as_users(const std::string& key, const pb::LeaseMark& mark);
  void record_proxy_use(InodeId inode_id, bool is_directory, SetId proxy_id);
  void start_recalls(const std::string& key, const pb::LeaseMark& mark);
  // `recall` lacks its key and its holders.
  void send_to_holders(const std::string& key, const pb::LeaseMark& mark, pb::ReadRecall recall);
  Task<> send_access_time(std::string key);
  // Finishes what a former leader or owner has logged in marks.
  void resume_inherited_work();
  Task<std::shared_ptr<Revocation>> revoke_read_leases(std::string key);
  // Returns the revocation of `key` if it still waits for a proxy, and then adds its silence to `command`.
  std::shared_ptr<Revocation> add_proxy_silence(const std::string& key, pb::SetCommand& command);
  Task<> log_proxy_silences();
  Task<Status> remove_mark_batch(std::span<std::string> keys);
  std::vector<std::string> list_unused_marks();
  Task<> remove_unused_marks();

  LeaderContext& context_;
  FileUseLog& file_uses_;
  // When this leader last took over slots.
  Timestamp takeover_clock_;
  MonotonicTime takeover_time_;
  ProxyRecaller proxies_{context_};
  SharingDetector sharing_;
  std::size_t shared_mark_count_ = 0;                     // An estimate.
  GenerationCache<InodeId, ProxyUses> proxy_uses_{4096};  // Of directories.
  Notifier marking_finished_{context_.loop};
  std::map<std::string, MarkState> mark_states_;
  GenerationCache<std::string, MonotonicTime> recall_times_{1024};
  std::set<std::string> revoking_keys_;
  TaskScope silence_task_;
  TaskScope removal_task_;
  TaskScope tasks_;
};

}  // namespace shoal
