// The leader's part of `shoal clients` and `shoal top`: it accounts for requests, reports what each client
// holds, and refuses evicted clients. tools/admin/client_eviction.h describes the steps of an eviction.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "server/leases/lease_manager.h"
#include "server/leases/lease_proxy.h"
#include "server/leases/page_lease_manager.h"
#include "server/service/activity_tracker.h"
#include "server/service/leader_context.h"

namespace shoal {

class ClientManager {
 public:
  ClientManager(LeaderContext& context, Transport& transport, LeaseManager& leases, LeaseProxy& proxy,
                PageLeaseManager& page_leases)
      : context_(context),
        transport_(transport),
        leases_(leases),
        proxy_(proxy),
        page_leases_(page_leases),
        activity_(context.loop.now(), [this](ConnectionId connection_id) {
          return transport_.describe_connection(connection_id).has_value();
        }) {}

  // Call it before each request. Fails with kEvicted. Clears the fields that the log does not need.
  Status start_request(const Peer& peer, pb::SetRequest& request, std::span<const Bytes> payloads);
  // Makes the reply to a read a refusal if its sender was evicted meanwhile, as a handoff may reveal.
  void finish_request(const Peer& peer, const pb::SetRequest& request, SetReply& reply);

  Task<Status> report_activity(const pb::GetActivity& request, pb::ActivityReport& report);
  void describe_clients(const pb::ClientIdList& clients, pb::SetResponse& response) const;
  // Returns for how long from now an evicted client may answer calls under this set's leases and watches.
  [[nodiscard]] static Duration get_cache_lifetime();
  // Returns true once for each recovery, which has evicted every client, and forgets those.
  bool try_handle_recovery() {
    const pb::VolumeIncarnation& incarnation = context_.state.get_incarnation();
    if (!incarnation.is_fenced() ||
        std::exchange(recovery_version_, incarnation.version()) == incarnation.version())
      return false;
    activity_.forget_clients();
    return true;
  }
  // Serves release_evicted_client.
  Task<Status> release_client(const pb::SetRequest& request);

 private:
  using LockVisitor = std::function<void(std::string_view key, std::uint64_t client_id, int lock_count)>;

  Status record_identity(const Peer& peer, std::uint64_t client_id, const pb::ClientDescription& description,
                         MonotonicTime now);
  Task<Status> add_lease_and_lock_counts(pb::ActivityReport& report);
  Task<Status> visit_locks(LockVisitor visitor);

  LeaderContext& context_;
  Transport& transport_;
  LeaseManager& leases_;
  LeaseProxy& proxy_;
  PageLeaseManager& page_leases_;
  ActivityTracker activity_;
  std::uint64_t recovery_version_ = 0;
};

}  // namespace shoal
