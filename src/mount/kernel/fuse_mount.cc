#include "mount/kernel/fuse_mount.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/mount.h>

#include <cerrno>

#include "mount/kernel/unmount_lock.h"

namespace shoal {

Status mount_fuse_session(const std::filesystem::path& mount_point, const std::vector<std::string>& options,
                          const fuse_lowlevel_ops& operations, void* user_data, fuse_session*& session) {
  fuse_args arguments = {};
  fuse_opt_add_arg(&arguments, "shoal");
  for (const std::string& option : options) fuse_opt_add_arg(&arguments, ("-o" + option).c_str());
  session = fuse_session_new(&arguments, &operations, sizeof(operations), user_data);
  fuse_opt_free_args(&arguments);
  if (session == nullptr)
    return make_error(ErrorCode::kInvalidArgument, "libfuse refused the options {}", fmt::join(options, ","));
  if (fuse_session_mount(session, mount_point.c_str()) == 0) return {};
  return make_error(ErrorCode::kIo, "cannot mount on {}: it takes /dev/fuse, and root or fusermount3",
                    mount_point.string());
}

void unmount_fuse_session(fuse_session* session, const MountPoint& mount_point, int flags) {
  const auto is_connected = [session] {
    pollfd device = {.fd = fuse_session_fd(session)};
    return ::poll(&device, 1, 0) == 0;
  };
  // After an unmount, a lookup of the path could trigger an automount.
  if (!is_connected()) return;
  const auto open_root = [&] {
    FileDescriptor root(::open(mount_point.initial_path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    // Once the connection has ended, another file system may have the same device number.
    if (get_file_id(root.get(), "").first != mount_point.device || !is_connected()) root = {};
    return root;
  };
  const FileDescriptor root = open_root();
  // Unlike the path, the descriptor cannot lead to a later mount.
  if (!root || ::umount2(fmt::format("/proc/self/fd/{}", root.get()).c_str(), MNT_DETACH | flags) == 0 ||
      errno != EPERM)
    return;
  // A process without CAP_SYS_ADMIN needs fusermount3, which libfuse runs with the path.
  const FileDescriptor lock = acquire_unmount_lock(mount_point.initial_path);
  if (open_root()) fuse_session_unmount(session);
}

}  // namespace shoal
