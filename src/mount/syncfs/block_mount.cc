#include "mount/syncfs/block_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <array>
#include <cerrno>

#include "base/runtime/file_descriptor.h"
#include "mount/kernel/thread_start.h"

namespace shoal {
namespace {

// The protocol of Linux 6.18. No flag in INIT says that fuseblk receives SYNCFS.
constexpr unsigned kMinProtocolMinor = 45;
// An attempt fails when a concurrent mount takes the same free device.
constexpr int kMaxAttachAttemptCount = 10'000;

struct LoopDevice {
  std::string path;
  FileDescriptor descriptor;
};

Status check_result(int result, std::string_view context) {
  return result < 0 ? make_system_error(errno, context) : Status();
}

Result<LoopDevice> attach_loop_device() {
  const FileDescriptor control(::open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  SHOAL_TRY(check_result(control.get(), "opening /dev/loop-control"));
  const FileDescriptor backing_file(::memfd_create("shoal", MFD_CLOEXEC));
  SHOAL_TRY(check_result(backing_file.get(), "memfd_create"));
  const loop_config config{.fd = static_cast<std::uint32_t>(backing_file.get()),
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (int attempt_count = 1;; ++attempt_count) {
    const int index = ::ioctl(control.get(), LOOP_CTL_GET_FREE);
    SHOAL_TRY(check_result(index, "LOOP_CTL_GET_FREE"));
    const std::string path = fmt::format("/dev/loop{}", index);
    FileDescriptor device(::open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (device && ::ioctl(device.get(), LOOP_CONFIGURE, &config) == 0)
      return LoopDevice{path, std::move(device)};
    if ((errno != EBUSY && errno != ENXIO) || attempt_count == kMaxAttachAttemptCount)
      return make_system_error(errno, path);
  }
}

// Changes the calling thread's mount namespace. Returns a detached copy of the mount.
Result<FileDescriptor> mount_in_new_namespace(const LoopDevice& device, const std::filesystem::path& source,
                                              const std::filesystem::path& mount_point,
                                              const std::function<Status()>& mount_device) {
  SHOAL_TRY(check_result(::unshare(CLONE_NEWNS), "creating a mount namespace"));
  SHOAL_TRY(
      check_result(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "disabling propagation"));
  SHOAL_TRY(check_result(::mount(device.path.c_str(), source.c_str(), nullptr, MS_BIND, nullptr),
                         "bind-mounting the loop device"));
  SHOAL_TRY(mount_device());
  FileDescriptor copy(::open_tree(AT_FDCWD, mount_point.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  SHOAL_TRY(check_result(copy.get(), "open_tree"));
  return copy;
}

int create_superblock(const FileDescriptor& context) {
  return ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
}

}  // namespace

Status check_block_mount_support(const FuseFeatures& features) {
  // The kernel checks the capability before it finds that the source is missing.
  const FileDescriptor context(::fsopen("fuseblk", FSOPEN_CLOEXEC));
  if (!context || create_superblock(context) == 0 || errno == EPERM)
    return make_system_error(errno, "fuseblk, which requires CAP_SYS_ADMIN in the initial user namespace");
  if (features.protocol_minor >= kMinProtocolMinor) return {};
  return make_error(ErrorCode::kUnsupported,
                    "SYNCFS for fuseblk requires FUSE protocol 7.{}, and the kernel has 7.{}",
                    kMinProtocolMinor, features.protocol_minor);
}

// Reads the INIT request of a file system that is never attached.
FuseFeatures probe_fuse_features() {
  const FileDescriptor context(::fsopen("fuse", FSOPEN_CLOEXEC));
  const FileDescriptor device(::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const auto set_option = [&](const char* name, const std::string& value) {
    return ::fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), 0) == 0;
  };
  alignas(fuse_in_header) std::array<char, FUSE_MIN_READ_BUFFER> request{};
  const bool has_request = set_option("fd", std::to_string(device.get())) &&
                           set_option("rootmode", "40000") && set_option("user_id", "0") &&
                           set_option("group_id", "0") && create_superblock(context) == 0 &&
                           ::read(device.get(), request.data(), request.size()) > 0;
  if (!has_request) return {};
  return get_offered_features(reinterpret_cast<const fuse_in_header*>(request.data()));
}

Status mount_on_loop_device(const std::filesystem::path& source, const std::filesystem::path& mount_point,
                            const std::function<Status()>& mount_device) {
  SHOAL_ASSIGN(const LoopDevice device, attach_loop_device());
  Result<FileDescriptor> copy = make_system_error(EAGAIN, "starting a thread");
  // The destructor of the result joins the thread.
  try_start_thread([&] { copy = mount_in_new_namespace(device, source, mount_point, mount_device); });
  SHOAL_TRY(copy);
  return check_result(::move_mount(copy->get(), "", AT_FDCWD, mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH),
                      "move_mount");
}

}  // namespace shoal
