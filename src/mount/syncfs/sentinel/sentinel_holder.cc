#include "mount/syncfs/sentinel/sentinel_holder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <vector>

#include "mount/kernel/node_paths.h"
#include "mount/syncfs/sentinel/sentinel_inode.h"

namespace shoal {
namespace {

constexpr std::size_t kChildStackSize = std::size_t{64} << 10;

bool is_in_mount_table(const FileDescriptor& directory) {
  struct statx status = {};
  return ::statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) != 0 ||
         read_mount_table().contains(static_cast<int>(status.stx_mnt_id));
}

bool is_device_mounted(dev_t device) {
  return std::ranges::any_of(read_mount_table(),
                             [device](const auto& entry) { return entry.second.device == device; });
}

// False on a read-only mount point. A bind mount of the same file system can be writable.
bool is_writable(const FileDescriptor& directory) {
  return ::faccessat(directory.get(), "", W_OK, AT_EMPTY_PATH | AT_EACCESS) == 0 || errno != EROFS;
}

// Moves `directory` to a detached copy of its mount, without CAP_SYS_ADMIN: a child process reopens it in a
// new mount namespace, and exits. Returns false if user namespaces are not permitted.
bool try_detach_directory(const FileDescriptor& directory) {
  const auto reopen_directory = [](void* argument) {
    const int descriptor = *static_cast<const int*>(argument);
    if (::fchdir(descriptor) != 0 || ::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return EXIT_FAILURE;
    const FileDescriptor copy(::open(".", O_PATH | O_CLOEXEC));
    return ::dup3(copy.get(), descriptor, O_CLOEXEC) < 0 ? EXIT_FAILURE : EXIT_SUCCESS;
  };
  std::vector<char> stack(kChildStackSize);
  int descriptor = directory.get();
  const pid_t child_id = ::clone(reopen_directory, stack.data() + stack.size(),
                                 CLONE_VM | CLONE_VFORK | CLONE_FILES, &descriptor);
  int exit_status = 0;
  return child_id > 0 && ::waitpid(child_id, &exit_status, __WALL) == child_id && exit_status == 0;
}

}  // namespace

int close_device_in_thread(int device) {
  return ::close_range(device, device, CLOSE_RANGE_UNSHARE) == 0 ? 0 : errno;
}

SentinelHolder::SentinelHolder(NodeId page_node_id) : page_node_id_(page_node_id) {
  // Without the pipe, hold_sentinel fails.
  std::array pipe_ends{-1, -1};
  std::ignore = ::pipe2(pipe_ends.data(), O_CLOEXEC);
  pipe_read_end_ = FileDescriptor(pipe_ends[0]);
  pipe_write_end_ = FileDescriptor(pipe_ends[1]);
}

FileDescriptor SentinelHolder::open_directory(const MountPoint& mount_point) {
  if (FileDescriptor directory = open_held_directory(mount_point); directory && is_writable(directory))
    return directory;
  return open_private_name(mount_point, kSentinelDirectoryId, /*inode_id=*/std::nullopt, is_writable);
}

int SentinelHolder::hold_sentinel(const MountPoint& mount_point, NodeId node_id, bool skips_fsync) {
  const FileDescriptor close_requests(
      ::open(fmt::format("/proc/self/fd/{}", pipe_read_end_.get()).c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor mount_table = open_mount_table();
  if (!close_requests || !mount_table) return errno;
  const FileDescriptor directory = open_directory(mount_point);
  if (!directory) return errno;
  // With `skips_fsync` the inode is bad, so closing it while it is dirty makes the next syncfs fail.
  const auto may_be_unmounted = [&] { return !skips_fsync || !is_device_mounted(mount_point.device); };
  has_mount_table_changed_ = !open_mount_root(mount_point) && may_be_unmounted();
  blocks_unmount_ = is_in_mount_table(directory) && !try_detach_directory(directory);
  std::error_code error;
  directory_path_ =
      std::filesystem::canonical("/proc/thread-self/fd", error) / std::to_string(directory.get());
  if (error) return error.value();

  if (page_node_id_ != 0) {
    if (const int error_number = SentinelFile(directory, page_node_id_).start_page_writeback())
      return error_number;
  }
  SentinelFile sentinel(directory, node_id);
  if (const int error_number = sentinel.make_dirty(skips_fsync)) return error_number;
  is_dirty_ = true;
  std::array<pollfd, 2> events{{{close_requests.get(), POLLIN, 0}, {mount_table.get(), POLLPRI, 0}}};
  while (events[0].revents == 0) {
    struct statx status = {};
    ::statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MODE, &status);
    ::poll(events.data(), has_mount_table_changed_ ? 1 : events.size(), -1);
    if (events[1].revents != 0 && may_be_unmounted()) has_mount_table_changed_ = true;
  }
  return 0;
}

void SentinelHolder::request_close() const { std::ignore = ::write(pipe_write_end_.get(), "", 1); }

}  // namespace shoal
