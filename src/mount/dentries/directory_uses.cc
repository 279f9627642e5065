#include "mount/dentries/directory_uses.h"

#include <algorithm>

namespace shoal {
namespace {

using std::filesystem::path;

// The path of a mount point does not resolve while one of its directories is being moved.
constexpr Duration kMountRetention = 2s;

}  // namespace

Task<DirectoryUses> DirectoryUseScanner::scan_uses() {
  const std::uint64_t scan_number = started_count_ + 1;
  while (finished_count_ < scan_number) {
    if (started_count_ == finished_count_) tasks_.spawn(run_scan());
    co_await finished_.wait();
  }
  co_return uses_;
}

Task<DirectoryUses> DirectoryUseScanner::scan_threads() {
  next_scope_.includes_threads = true;
  return scan_uses();
}

Task<DirectoryUses> DirectoryUseScanner::scan_descriptors() {
  next_scope_.includes_descriptors = true;
  return scan_uses();
}

void DirectoryUseScanner::add_with_ancestors(NodeId node_id, absl::flat_hash_set<NodeId>& node_ids) const {
  while ((node_id & kDirectoryBit) != 0 && node_ids.insert(node_id).second)
    node_id = nodes_.get_location(node_id).parent;
}

NodeLocation DirectoryUseScanner::find_last_directory(const path& relative_path) const {
  NodeId node_id = kRootNodeId;
  for (const path& name : relative_path) {
    const std::optional<NodeId> child = nodes_.find_directory({node_id, name.native()});
    if (!child) return {node_id, name.native()};
    node_id = *child;
  }
  return {node_id, {}};
}

Task<> DirectoryUseScanner::run_scan() {
  ++started_count_;
  const ScanScope scope = std::exchange(next_scope_, {});
  const auto found = std::make_shared<ProcessUses>();
  const std::function<int()> scan = [found, device = kernel_.get_mount_point().device, scope] {
    *found = scan_processes(device, scope);
    return 0;
  };
  co_await kernel_.call(scan);
  uses_ = {};
  for (const path& mount_point : found->mount_points) {
    const NodeLocation last = find_last_directory(mount_point);
    mount_times_[last.parent] = loop_.now();
    if (!last.name.empty()) uses_.unresolved_mount_locations.push_back(last);
  }
  for (const auto& [mount_id, paths] : found->own_mounts) {
    if (!find_last_directory(paths.first.relative_path()).name.empty())
      uses_.bind_mount_paths.push_back(paths.second);
  }
  absl::erase_if(mount_times_, [this](const auto& item) {
    const bool is_moving = nodes_.get_inode_id(item.first) != 0 && !nodes_.find_path(item.first);
    return !is_moving && loop_.now() - item.second > kMountRetention;
  });
  for (const auto& [node_id, time] : mount_times_) add_with_ancestors(node_id, uses_.nodes_with_mounts);
  uses_.used_nodes = uses_.nodes_with_mounts;
  if (scope.includes_threads) thread_directories_ = std::move(found->thread_directories);
  std::ranges::copy(thread_directories_, std::back_inserter(found->working_directories));
  for (const InodeId inode_id : found->working_directories)
    add_with_ancestors(nodes_.find_node(inode_id), uses_.used_nodes);
  ++finished_count_;
  finished_.notify_all();
}

}  // namespace shoal
