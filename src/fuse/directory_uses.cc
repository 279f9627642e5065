#include "fuse/directory_uses.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cctype>
#include <fstream>
#include <map>
#include <sstream>

namespace shoal {
namespace {

using std::filesystem::path;
using FileId = std::pair<dev_t, ino_t>;

// The path of a mount point does not resolve while one of its directories is being moved.
constexpr Duration kMountRetention = 2s;

struct MountRecord {
  int parent_id = 0;
  std::string device;
  std::string root;
  std::string mount_point;
};

struct ProcessUses {
  std::vector<InodeId> working_directories;
  std::vector<path> mount_points;
};

// Sends no request to any file system. Returns a device of 0 on failure.
FileId get_file_id(const path& file_path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, file_path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return {};
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

ProcessUses scan_processes(const path& mount_point) {
  ProcessUses uses;
  const dev_t device = get_file_id(mount_point).first;
  // A process sees only the mounts of its namespace that are below its root.
  absl::flat_hash_set<std::pair<FileId, FileId>> views;
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    if (std::isdigit(process->path().filename().native().front()) == 0) continue;
    const auto [directory_device, inode_id] = get_file_id(process->path() / "cwd");
    if (directory_device == 0) continue;
    if (directory_device == device) uses.working_directories.push_back(inode_id);
    if (!views.emplace(get_file_id(process->path() / "ns/mnt"), get_file_id(process->path() / "root")).second)
      continue;
    std::ifstream mounts(process->path() / "mountinfo");
    std::ranges::move(parse_mount_points(mounts, device), std::back_inserter(uses.mount_points));
  }
  return uses;
}

}  // namespace

std::vector<path> parse_mount_points(std::istream& text, dev_t device) {
  std::map<int, MountRecord> mounts;
  for (std::string line; std::getline(text, line);) {
    std::istringstream fields(line);
    int mount_id = 0;
    MountRecord mount;
    std::string root;
    std::string mount_point;
    if (fields >> mount_id >> mount.parent_id >> mount.device >> root >> mount_point &&
        absl::CUnescape(root, &mount.root) && absl::CUnescape(mount_point, &mount.mount_point)) {
      mounts.emplace(mount_id, std::move(mount));
    }
  }
  const std::string device_text = fmt::format("{}:{}", major(device), minor(device));
  std::vector<path> mount_points;
  for (const auto& [mount_id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->second.device != device_text) continue;
    const path relative_path = path(mount.mount_point).lexically_relative(parent->second.mount_point);
    mount_points.push_back((parent->second.root / relative_path).lexically_normal().relative_path());
  }
  return mount_points;
}

Task<DirectoryUses> DirectoryUseScanner::scan_uses() {
  const std::uint64_t scan_number = started_count_ + 1;
  while (finished_count_ < scan_number) {
    if (started_count_ == finished_count_) tasks_.spawn(run_scan());
    co_await finished_.wait();
  }
  co_return uses_;
}

void DirectoryUseScanner::add_with_ancestors(NodeId node_id, absl::flat_hash_set<NodeId>& node_ids) const {
  while ((node_id & kDirectoryBit) != 0 && node_ids.insert(node_id).second)
    node_id = nodes_.get_location(node_id).parent;
}

Task<> DirectoryUseScanner::run_scan() {
  ++started_count_;
  const auto found = std::make_shared<ProcessUses>();
  const std::function<int()> scan = [found, mount_point = kernel_.get_mount_point()] {
    *found = scan_processes(mount_point);
    return 0;
  };
  co_await kernel_.call(scan);
  uses_ = {};
  for (const path& mount_point : found->mount_points) {
    NodeId node_id = kRootNodeId;
    for (const path& name : mount_point) {
      const std::optional<NodeId> child = nodes_.find_directory({node_id, name.native()});
      if (!child) break;
      node_id = *child;
    }
    mount_times_[node_id] = loop_.now();
  }
  absl::erase_if(mount_times_,
                 [this](const auto& item) { return loop_.now() - item.second > kMountRetention; });
  for (const auto& [node_id, time] : mount_times_) add_with_ancestors(node_id, uses_.nodes_with_mounts);
  uses_.used_nodes = uses_.nodes_with_mounts;
  for (const InodeId inode_id : found->working_directories)
    add_with_ancestors(nodes_.find_node(inode_id), uses_.used_nodes);
  ++finished_count_;
  finished_.notify_all();
}

}  // namespace shoal
