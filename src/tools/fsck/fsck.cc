#include "tools/fsck/fsck.h"

#include "tools/fsck/damaged_files.h"
#include "tools/fsck/fault_paths.h"
#include "tools/fsck/history_check.h"
#include "tools/fsck/namespace_check.h"
#include "tools/fsck/ownership_check.h"
#include "tools/fsck/replica_check.h"
#include "tools/fsck/usage_check.h"

namespace shoal {
namespace {

Task<bool> is_set_removed(AdminClient& client, SetId set_id) {
  const Result<VolumeLayout> layout = co_await client.fetch_layout();
  co_return layout && layout->is_removed(set_id);
}

std::vector<fsck::ReplicaGroup> list_groups(AdminClient& client, const VolumeLayout& layout) {
  std::vector<fsck::ReplicaGroup> groups{
      {.name = "the configuration store", .addresses = client.get_config_addresses()}};
  for (const auto& [set_id, replica_set] : layout.get_sets()) {
    if (layout.is_removed(set_id)) continue;
    fsck::ReplicaGroup group{.name = fmt::format("replica set {}", set_id),
                             .is_removed = [&client, set_id] { return is_set_removed(client, set_id); }};
    for (const pb::ServerEndpoint& server : replica_set.servers())
      group.addresses.push_back(server.address());
    groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace

Task<Result<FsckReport>> run_fsck(AdminClient& client, FsckOptions options) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await client.fetch_layout());
  Router router(client.get_transport(), layout, {.request_timeout = options.settle_timeout});
  FsckReport report;
  const auto fetch_recorded_layout = [&client] { return client.fetch_layout(); };
  SHOAL_CO_TRY(co_await fsck::check_ownership(router, fetch_recorded_layout, options, report));
  SHOAL_CO_TRY(co_await fsck::check_namespace(router, options, report));
  SHOAL_CO_TRY(co_await fsck::check_project_usage(router, options, report));
  SHOAL_CO_TRY(co_await fsck::check_history(router, report));
  SHOAL_CO_TRY(co_await fsck::add_fault_paths(router, options.page_size, report));
  co_await fsck::check_replicas(client.get_transport(), list_groups(client, layout), options, report);
  SHOAL_CO_TRY(co_await fsck::add_damaged_files(router, options.page_size, report));
  co_return report;
}

}  // namespace shoal
