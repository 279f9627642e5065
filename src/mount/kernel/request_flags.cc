#include "mount/kernel/request_flags.h"

#include <linux/fuse.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace shoal {
namespace {

constexpr auto kEntryChanges =
    std::to_array<std::uint32_t>({FUSE_CREATE, FUSE_MKNOD, FUSE_MKDIR, FUSE_SYMLINK, FUSE_LINK, FUSE_UNLINK,
                                  FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2});

void remove_setxattr_extension(fuse_buf& request) {
  constexpr std::size_t kBegin = sizeof(fuse_in_header) + FUSE_COMPAT_SETXATTR_IN_SIZE;
  constexpr std::size_t kEnd = sizeof(fuse_in_header) + sizeof(fuse_setxattr_in);
  char* const bytes = static_cast<char*>(request.mem);
  std::memmove(bytes + kBegin, bytes + kEnd, request.size - kEnd);
  request.size -= kEnd - kBegin;
  static_cast<fuse_in_header*>(request.mem)->len = request.size;
}

void convert_syncfs_to_fsync(fuse_buf& request) {
  auto* header = static_cast<fuse_in_header*>(request.mem);
  const fuse_fsync_in body{.fh = kAllHandlesId};
  std::memcpy(header + 1, &body, sizeof(body));
  request.size = sizeof(*header) + sizeof(body);
  header->len = request.size;
  header->opcode = FUSE_FSYNC;
}

std::uint64_t get_resolved_node(const fuse_in_header* header) {
  const void* body = header + 1;
  switch (header->opcode) {
    case FUSE_GETATTR:
      return (static_cast<const fuse_getattr_in*>(body)->getattr_flags & FUSE_GETATTR_FH) == 0
                 ? header->nodeid
                 : 0;
    case FUSE_SETATTR:
      return (static_cast<const fuse_setattr_in*>(body)->valid & FATTR_FH) == 0 ? header->nodeid : 0;
    case FUSE_LINK:
      return static_cast<const fuse_link_in*>(body)->oldnodeid;
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_STATFS:
      return header->nodeid;
    default:
      return 0;
  }
}

}  // namespace

RequestFlags extract_request_flags(fuse_buf& request) {
  const auto* header = static_cast<const fuse_in_header*>(request.mem);
  const void* body = header + 1;
  RequestFlags flags{.node_id = header->nodeid,
                     .is_lookup = header->opcode == FUSE_LOOKUP,
                     .is_flush = header->opcode == FUSE_FLUSH,
                     .may_be_check = header->opcode == FUSE_GETATTR || header->opcode == FUSE_GETXATTR,
                     .holds_directory_lock = std::ranges::count(kEntryChanges, header->opcode) != 0,
                     .may_be_asynchronous = header->opcode == FUSE_READ || header->opcode == FUSE_WRITE ||
                                            header->opcode == FUSE_RELEASE ||
                                            header->opcode == FUSE_RELEASEDIR};
  flags.resolved_node_id = get_resolved_node(header);
  if (header->opcode == FUSE_WRITE) {
    const auto* write = static_cast<const fuse_write_in*>(body);
    flags.keeps_privilege_bits = (write->write_flags & FUSE_WRITE_KILL_SUIDGID) == 0;
    if ((write->write_flags & FUSE_WRITE_CACHE) == 0) flags.written_node_id = header->nodeid;
  } else if (header->opcode == FUSE_SETATTR) {
    const std::uint32_t fields = static_cast<const fuse_setattr_in*>(body)->valid;
    if ((fields & FATTR_SIZE) != 0) flags.keeps_privilege_bits = (fields & FATTR_KILL_SUIDGID) == 0;
  } else if (header->opcode == FUSE_SETXATTR) {
    const auto* set = static_cast<const fuse_setxattr_in*>(body);
    flags.keeps_privilege_bits = (set->setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) == 0;
    remove_setxattr_extension(request);
  } else if (header->opcode == FUSE_SYNCFS) {
    convert_syncfs_to_fsync(request);
  }
  return flags;
}

}  // namespace shoal
