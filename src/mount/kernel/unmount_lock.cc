#include "mount/kernel/unmount_lock.h"

#include <fcntl.h>

#include <thread>

#include "base/common/hash.h"
#include "base/runtime/monotonic_clock.h"

namespace shoal {
namespace {

constexpr Duration kWaitTimeout = 10s;
constexpr Duration kPollInterval = 10ms;

struct LockTarget {
  FileDescriptor directory;
  struct flock lock;
};

LockTarget open_lock_target(const std::filesystem::path& mount_point, decltype(flock::l_type) type) {
  std::filesystem::path ancestor = mount_point;
  FileDescriptor directory;
  while (!directory && ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    directory = FileDescriptor(::open(ancestor.c_str(), O_RDONLY | O_DIRECTORY));
  }
  const auto offset =
      static_cast<std::uint32_t>(hash_bytes(mount_point.lexically_relative(ancestor).native()));
  return {std::move(directory), {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1}};
}

}  // namespace

FileDescriptor acquire_unmount_lock(const std::filesystem::path& mount_point) {
  LockTarget target = open_lock_target(mount_point, F_RDLCK);
  ::fcntl(target.directory.get(), F_OFD_SETLK, &target.lock);
  return std::move(target.directory);
}

Status wait_for_unmount_lock(const std::filesystem::path& mount_point) {
  const LockTarget target = open_lock_target(mount_point, F_WRLCK);
  for (const MonotonicTime deadline = read_monotonic_clock() + kWaitTimeout;
       read_monotonic_clock() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    struct flock lock = target.lock;
    if (::fcntl(target.directory.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  }
  // Any user can take the lock, but fusermount3 refuses that user the unmount of root's mount.
  if (::getuid() == 0) return {};
  return make_error(ErrorCode::kBusy, "the former mount on {} has not finished its unmount within {} s",
                    mount_point.string(), kWaitTimeout / 1s);
}

}  // namespace shoal
