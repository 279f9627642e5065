#include "tools/cli/snapshots/history_warning.h"

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "client/snapshots/snapshot_catalogs.h"
#include "tools/admin/directory_paths.h"
#include "tools/admin/layout_discovery.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

// The status must not wait long for a set that is down.
constexpr Duration kSurveyTimeout = 2s;
constexpr std::size_t kMaxConcurrentProjectCount = 32;
constexpr std::size_t kNamedProjectCount = 3;

// Twice the share below which a server is near full, because the reserve is part of it.
constexpr std::uint64_t kWarningAvailablePercent = 20;

bool is_short_of_space(const pb::ServerStatus& server) {
  return server.is_alive() && server.state() == pb::ServerStatus::MEMBER &&
         server.available_bytes() < server.server().capacity_bytes() / 100 * kWarningAvailablePercent;
}

using ProjectsBySize = std::multimap<std::uint64_t, InodeId, std::greater<>>;

// Every owner of slots keeps the history of the same projects.
Task<Result<ProjectsBySize>> fetch_history_sizes(Router& router) {
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = co_await router.call_set(router.find_owner(0), std::move(request));
  const auto& project_ids = reply.response.description().history_project_ids();
  std::vector<Task<Result<std::uint64_t>>> calls;
  for (const InodeId project_id : project_ids) calls.push_back(fetch_history_size(router, project_id));
  ProjectsBySize projects;
  int index = 0;
  for (const auto& size :
       co_await await_all(router.get_loop(), std::move(calls), kMaxConcurrentProjectCount)) {
    SHOAL_CO_TRY(size);
    if (*size != 0) projects.emplace(*size, project_ids[index]);
    ++index;
  }
  co_return projects;
}

}  // namespace

Task<> add_history_warning(const AdminContext& context, pb::ClusterStatus& status) {
  if (std::ranges::none_of(status.servers(), is_short_of_space)) co_return;
  Result<VolumeLayout> layout =
      co_await discover_layout(context.client, context.settings.servers, kSurveyTimeout);
  if (!layout) co_return;
  Router router(context.client.get_transport(), *layout, {context.settings.servers, kSurveyTimeout});
  const Result<ProjectsBySize> projects = co_await fetch_history_sizes(router);
  if (!projects || projects->empty()) co_return;
  std::vector<InodeId> named_ids;
  std::uint64_t total_size = 0;
  for (const auto& [size, project_id] : *projects) {
    total_size += size;
    if (named_ids.size() < kNamedProjectCount) named_ids.push_back(std::max(project_id, kRootInodeId));
  }
  DirectoryPathFinder finder(router);
  const std::map<InodeId, std::string> paths = co_await finder.find_paths(std::move(named_ids), {});
  std::vector<std::string> items;
  for (const auto& [size, project_id] : *projects) {
    const auto path = paths.find(std::max(project_id, kRootInodeId));
    items.push_back(fmt::format(
        "{} {}", path != paths.end() ? escape_name(path->second) : fmt::format("project {}", project_id),
        format_rounded_size(size)));
  }
  status.add_warnings(
      fmt::format("snapshots hold {} of removed or overwritten data ({}). To free it, run `shoal snapshot "
                  "remove` or shorten "
                  "the undo window",
                  format_rounded_size(total_size), format_short_list(items, kNamedProjectCount)));
  auto& warnings = *status.mutable_warnings();
  std::rotate(warnings.pointer_begin(), warnings.pointer_end() - 1, warnings.pointer_end());
}

}  // namespace shoal
