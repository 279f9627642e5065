#include "mount/kernel/required_features.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <initializer_list>
#include <string_view>
#include <vector>

#include "base/runtime/file_descriptor.h"

namespace shoal {
namespace {

// FOPEN_NOFLUSH has no flag in INIT.
constexpr unsigned kNoFlushProtocolMinor = 35;

struct Feature {
  std::string_view name;
  bool is_available = false;
};

Status check_features(std::string_view subject, std::initializer_list<Feature> features) {
  std::vector<std::string_view> missing_names;
  for (const Feature& feature : features) {
    if (!feature.is_available) missing_names.push_back(feature.name);
  }
  if (missing_names.empty()) return {};
  return make_error(ErrorCode::kUnsupported, "{} {}, which a mount requires", subject,
                    fmt::join(missing_names, ", "));
}

bool has_openat2() {
  const open_how options{.flags = O_PATH | O_CLOEXEC};
  return static_cast<bool>(
      FileDescriptor(static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, "/", &options, sizeof(options)))));
}

bool has_statx_mount_id() {
  struct statx status = {};
  return ::statx(AT_FDCWD, "/", AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) == 0 &&
         (status.stx_mask & STATX_MNT_ID) != 0;
}

}  // namespace

Status check_system_calls() {
  // The ranges of close_range and madvise contain no descriptor and no page.
  return check_features("the kernel lacks, or a seccomp filter denies,",
                        {{"openat2", has_openat2()},
                         {"close_range", ::close_range(~0U, ~0U, 0) == 0},
                         {"STATX_MNT_ID", has_statx_mount_id()},
                         {"MADV_POPULATE_WRITE", ::madvise(nullptr, 0, MADV_POPULATE_WRITE) == 0}});
}

Status check_fuse_features(const FuseFeatures& features) {
  return check_features(fmt::format("the kernel's FUSE protocol 7.{} lacks", features.protocol_minor),
                        {{"FUSE_DONT_MASK", features.has_flag(FUSE_DONT_MASK)},
                         {"FUSE_AUTO_INVAL_DATA", features.has_flag(FUSE_AUTO_INVAL_DATA)},
                         {"FUSE_PARALLEL_DIROPS", features.has_flag(FUSE_PARALLEL_DIROPS)},
                         {"FUSE_POSIX_ACL", features.has_flag(FUSE_POSIX_ACL)},
                         {"FUSE_MAX_PAGES", features.has_flag(FUSE_MAX_PAGES)},
                         {"FUSE_HANDLE_KILLPRIV_V2", features.has_flag(FUSE_HANDLE_KILLPRIV_V2)},
                         {"FUSE_SETXATTR_EXT", features.has_flag(FUSE_SETXATTR_EXT)},
                         {"FOPEN_NOFLUSH", features.protocol_minor >= kNoFlushProtocolMinor}});
}

}  // namespace shoal
