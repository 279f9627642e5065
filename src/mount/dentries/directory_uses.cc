#include "mount/dentries/directory_uses.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cctype>
#include <fstream>
#include <map>

#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

using std::filesystem::path;

// The path of a mount point does not resolve while one of its directories is being moved.
constexpr Duration kMountRetention = 2s;

struct ProcessUses {
  std::vector<InodeId> working_directories;
  std::vector<InodeId> thread_directories;
  std::vector<path> mount_points;
  std::map<int, std::pair<path, path>> own_mounts;  // By mount id, the root and a path that leads to it.
};

// Sends no request to a file system. Returns zeros on failure.
struct statx read_cached_status(const path& file_path) {
  struct statx status = {};
  ::statx(AT_FDCWD, file_path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID, &status);
  return status;
}

// A thread has its own after unshare(CLONE_FS), and a process has none after its main thread's exit.
void add_thread_directories(const path& process_path, dev_t device, std::vector<InodeId>& inode_ids) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process_path / "task", error), end; thread != end;
       thread.increment(error)) {
    if (thread->path().filename() == process_path.filename()) continue;
    const auto [directory_device, inode_id] = get_file_id(AT_FDCWD, thread->path() / "cwd");
    if (directory_device == device) inode_ids.push_back(inode_id);
  }
}

std::vector<path> list_mount_points(const std::map<int, MountRecord>& mounts, dev_t device) {
  std::vector<path> mount_points;
  for (const auto& [mount_id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->second.device != device) continue;
    const path relative_path = path(mount.mount_point).lexically_relative(parent->second.mount_point);
    mount_points.push_back((parent->second.root / relative_path).lexically_normal().relative_path());
  }
  return mount_points;
}

ProcessUses scan_processes(dev_t device, bool includes_threads) {
  const std::uint64_t init_mount_id = read_cached_status("/proc/1/root").stx_mnt_id;
  ProcessUses uses;
  // A process sees only the mounts of its namespace that are below its root.
  absl::flat_hash_set<std::pair<FileId, FileId>> views;
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    if (std::isdigit(process->path().filename().native().front()) == 0) continue;
    if (includes_threads) add_thread_directories(process->path(), device, uses.thread_directories);
    const struct statx directory = read_cached_status(process->path() / "cwd");
    const dev_t directory_device = makedev(directory.stx_dev_major, directory.stx_dev_minor);
    if (directory_device == device) uses.working_directories.push_back(directory.stx_ino);
    // A mount belongs to one namespace, so such a process sees no more than process 1.
    if (init_mount_id != 0 && directory.stx_mnt_id == init_mount_id && process->path().filename() != "1")
      continue;
    // The view of a process that the mount may not inspect is unknown, but its mountinfo is readable.
    if (directory_device != 0 && !views
                                      .emplace(get_file_id(AT_FDCWD, process->path() / "ns/mnt"),
                                               get_file_id(AT_FDCWD, process->path() / "root"))
                                      .second)
      continue;
    std::ifstream text(process->path() / "mountinfo");
    const std::map<int, MountRecord> mounts = parse_mount_records(text);
    std::ranges::move(list_mount_points(mounts, device), std::back_inserter(uses.mount_points));
    for (const auto& [mount_id, mount] : mounts) {
      if (mount.device == device)
        uses.own_mounts.try_emplace(mount_id, mount.root, process->path() / ("root" + mount.mount_point));
    }
  }
  return uses;
}

}  // namespace

std::vector<path> parse_mount_points(std::istream& text, dev_t device) {
  return list_mount_points(parse_mount_records(text), device);
}

bool has_visible_mounts(pid_t thread_id, uid_t uid) {
  static const uid_t kOwnUid = ::geteuid();
  return is_visible_in_proc(thread_id) &&
         (kOwnUid == 0 || kOwnUid == uid ||
          ::access(make_thread_file_path(thread_id, "mountinfo").c_str(), R_OK) == 0);
}

Task<DirectoryUses> DirectoryUseScanner::scan_uses() {
  const std::uint64_t scan_number = started_count_ + 1;
  while (finished_count_ < scan_number) {
    if (started_count_ == finished_count_) tasks_.spawn(run_scan());
    co_await finished_.wait();
  }
  co_return uses_;
}

Task<DirectoryUses> DirectoryUseScanner::scan_threads() {
  needs_thread_scan_ = true;
  return scan_uses();
}

void DirectoryUseScanner::add_with_ancestors(NodeId node_id, absl::flat_hash_set<NodeId>& node_ids) const {
  while ((node_id & kDirectoryBit) != 0 && node_ids.insert(node_id).second)
    node_id = nodes_.get_location(node_id).parent;
}

std::pair<NodeId, bool> DirectoryUseScanner::find_last_directory(const path& relative_path) const {
  NodeId node_id = kRootNodeId;
  for (const path& name : relative_path) {
    const std::optional<NodeId> child = nodes_.find_directory({node_id, name.native()});
    if (!child) return {node_id, false};
    node_id = *child;
  }
  return {node_id, true};
}

Task<> DirectoryUseScanner::run_scan() {
  ++started_count_;
  const bool includes_threads = std::exchange(needs_thread_scan_, false);
  const auto found = std::make_shared<ProcessUses>();
  const std::function<int()> scan = [found, device = kernel_.get_mount_point().device, includes_threads] {
    *found = scan_processes(device, includes_threads);
    return 0;
  };
  co_await kernel_.call(scan);
  uses_ = {};
  for (const path& mount_point : found->mount_points) {
    mount_times_[find_last_directory(mount_point).first] = loop_.now();
  }
  for (const auto& [mount_id, paths] : found->own_mounts) {
    if (!find_last_directory(paths.first.relative_path()).second)
      uses_.bind_mount_paths.push_back(paths.second);
  }
  absl::erase_if(mount_times_, [this](const auto& item) {
    const bool is_moving = nodes_.get_inode_id(item.first) != 0 && !nodes_.find_path(item.first);
    return !is_moving && loop_.now() - item.second > kMountRetention;
  });
  for (const auto& [node_id, time] : mount_times_) add_with_ancestors(node_id, uses_.nodes_with_mounts);
  uses_.used_nodes = uses_.nodes_with_mounts;
  if (includes_threads) thread_directories_ = std::move(found->thread_directories);
  std::ranges::copy(thread_directories_, std::back_inserter(found->working_directories));
  for (const InodeId inode_id : found->working_directories)
    add_with_ancestors(nodes_.find_node(inode_id), uses_.used_nodes);
  ++finished_count_;
  finished_.notify_all();
}

}  // namespace shoal
