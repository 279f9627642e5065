#include "mount/kernel/unmount_lock.h"

#include <fcntl.h>

#include <thread>

#include "base/common/hash.h"
#include "base/runtime/monotonic_clock.h"

namespace shoal {
namespace {

constexpr Duration kWaitTimeout = 10s;
constexpr Duration kPollInterval = 10ms;

FileDescriptor open_parent(const std::filesystem::path& mount_point) {
  return FileDescriptor(::open(mount_point.parent_path().c_str(), O_RDONLY | O_DIRECTORY));
}

struct flock make_lock(const std::filesystem::path& mount_point, decltype(flock::l_type) type) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<std::uint32_t>(hash_bytes(mount_point.filename().native())),
          .l_len = 1};
}

}  // namespace

FileDescriptor acquire_unmount_lock(const std::filesystem::path& mount_point) {
  FileDescriptor parent = open_parent(mount_point);
  const struct flock lock = make_lock(mount_point, F_RDLCK);
  ::fcntl(parent.get(), F_OFD_SETLK, &lock);
  return parent;
}

Status wait_for_unmount_lock(const std::filesystem::path& mount_point) {
  const FileDescriptor parent = open_parent(mount_point);
  for (const MonotonicTime deadline = read_monotonic_clock() + kWaitTimeout;
       read_monotonic_clock() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    struct flock lock = make_lock(mount_point, F_WRLCK);
    if (::fcntl(parent.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  }
  // Any user can take the lock, but fusermount3 refuses that user the unmount of root's mount.
  if (::getuid() == 0) return {};
  return make_error(ErrorCode::kBusy, "the former mount on {} has not finished its unmount within {} s",
                    mount_point.string(), kWaitTimeout / 1s);
}

}  // namespace shoal
