// The leader's part of page leases: it recalls the pages that a request needs, and has silent holders fenced.
// See state/namespace/page_leases.h for the logged part, which alone decides safety.
#pragma once

#include <map>
#include <set>

#include "protocol/page_ranges.h"
#include "server/admission/mutation_proposer.h"
#include "server/leases/set_prober.h"
#include "server/service/overload_detector.h"

namespace shoal {

class PageLeaseManager {
 public:
  PageLeaseManager(LeaderContext& context, Transport& transport, MutationProposer& proposer,
                   const OverloadDetector& overload);

  // Proposes a ChangePageLease once no live lease conflicts with it, or after a timeout.
  Task<> change_lease(ConnectionId connection_id, pb::SetRequest& request, pb::SetResponse& response);
  // Call them at the arrival of a renewal and at its reply. Its holder misses no renewal while the set delays
  // or refuses that one.
  void start_renewal(std::uint64_t lease_id);
  void finish_renewal(std::uint64_t lease_id) { renewing_ids_.erase(renewing_ids_.find(lease_id)); }
  // Fails with kLockExpired if the lease has been fenced.
  Status renew_lease(ConnectionId connection_id, const pb::SetRequest& request, pb::Outcome& outcome);
  // Call it before each request of a read-only client. Fails with kLockExpired if the request would keep a
  // lease that has blocked other clients for too long. That lease then falls silent, and is fenced.
  [[nodiscard]] Status check_read_only_request(const pb::SetRequest& request) const;
  // Returns the number of leases that cannot be fenced yet, by session id.
  [[nodiscard]] std::map<std::uint64_t, std::uint32_t> count_leases() const;
  // The session's leases are fenced as soon as another client uses their files.
  void expire_leases(std::uint64_t session_id);

 private:
  struct Holder {
    void record_renewal() {
      missed_renewal_count = excused_renewal_count = 0;
      max_live_silence = {};
    }

    std::uint64_t session_id = 0;
    ConnectionId connection_id = 0;
    int missed_renewal_count = 0;   // A count of periods, so that a pause of the leader adds at most 1.
    int excused_renewal_count = 0;  // Further ones, which an overload explains.
    Duration max_live_silence{};    // The greatest of OverloadDetector since the last renewal.
    PageRanges awaited_pages;       // Those of the oldest request that the lease still blocks.
    int blocking_period_count = 0;  // Since that request.
    bool has_blocked_in_period = false;
    // It cannot release its recalled pages, and cannot reach a set that answers this leader.
    bool is_partitioned = false;
    int partitioned_period_count = 0;
  };

  // What a waiting request has recalled: the version of each lease, by its id.
  using RecalledVersions = std::map<std::uint64_t, std::uint64_t>;

  void record_contact(std::uint64_t lease_id, std::uint64_t session_id, ConnectionId connection_id);
  void record_release(const pb::ChangePageLease& change);
  // Returns false if a live lease conflicts. Otherwise `request` names the silent ones.
  bool recall_conflicts(pb::ChangePageLease& request, RecalledVersions& recalled);
  Task<> wait_for_conflicts(pb::SetRequest& request);
  Task<> count_missed_renewals();

  LeaderContext& context_;
  Transport& transport_;
  MutationProposer& proposer_;
  const OverloadDetector& overload_;
  std::map<std::uint64_t, Holder> holders_;  // By lease id.
  std::multiset<InodeId> proposed_grants_;   // Other requests for these files wait, and so keep their order.
  std::multiset<std::uint64_t> renewing_ids_;
  SetProber prober_{context_};
  Notifier lease_changed_;
  TaskScope tasks_;
};

}  // namespace shoal
