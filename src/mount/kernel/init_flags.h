// The flags of the kernel's INIT request, of which libfuse 3.14 knows only a part.
#pragma once

#include <linux/fuse.h>

#include <cstdint>

namespace shoal {

// FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6: shared mappings of files that use direct I/O.
constexpr std::uint64_t kAllowMmapWithDirectIo = std::uint64_t{1} << 36;
// FUSE_NO_EXPORT_SUPPORT of Linux 6.9. A file handle holds a node id, which does not outlast the kernel's
// inode.
constexpr std::uint64_t kRefuseFileHandles = std::uint64_t{1} << 38;
// FUSE_HAS_SYNCFS of protocol 7.47. The kernel offers it only to a mount with CAP_SYS_ADMIN.
constexpr std::uint64_t kReceiveSyncfs = std::uint64_t{1} << 44;
constexpr int kSecondFlagsShift = 32;

struct FuseFeatures {
  unsigned protocol_minor = 0;
  std::uint64_t flags = 0;

  [[nodiscard]] bool has_flag(std::uint64_t flag) const { return (flags & flag) != 0; }
};

// The body of the INIT request follows `header`.
inline FuseFeatures get_offered_features(const fuse_in_header* header) {
  const auto* init = reinterpret_cast<const fuse_init_in*>(header + 1);
  const std::uint64_t second_flags = (init->flags & FUSE_INIT_EXT) != 0 ? init->flags2 : 0;
  return {.protocol_minor = init->minor, .flags = init->flags | second_flags << kSecondFlagsShift};
}

}  // namespace shoal
