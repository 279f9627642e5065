#include "admin/fsck.h"

#include "admin/fsck/namespace_check.h"
#include "admin/fsck/ownership_check.h"
#include "admin/fsck/replica_check.h"

namespace shoal {

Task<Result<FsckReport>> run_fsck(AdminClient& client, FsckOptions options) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await client.fetch_layout());
  Router router(client.get_transport(), layout, {.request_timeout = options.settle_timeout});
  FsckReport report;
  const auto fetch_recorded_layout = [&client] { return client.fetch_layout(); };
  SHOAL_CO_TRY(co_await fsck::check_ownership(router, fetch_recorded_layout, options, report));
  SHOAL_CO_TRY(co_await fsck::check_namespace(router, options, report));
  if (!options.compare_replicas) co_return report;

  std::vector<fsck::ReplicaGroup> groups{{"the configuration store", client.get_config_addresses()}};
  for (const auto& [set_id, replica_set] : layout.get_sets()) {
    if (replica_set.servers().empty()) continue;
    fsck::ReplicaGroup& group =
        groups.emplace_back(fsck::ReplicaGroup{fmt::format("replica set {}", set_id), {}});
    for (const pb::ServerEndpoint& server : replica_set.servers())
      group.addresses.push_back(server.address());
  }
  co_await fsck::check_replicas(client.get_transport(), std::move(groups), options, report);
  co_return report;
}

}  // namespace shoal
