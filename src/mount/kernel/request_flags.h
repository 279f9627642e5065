// The fields of a kernel request that libfuse 3.14 does not pass on.
#pragma once

#include <cstdint>
#include <optional>

#include "mount/kernel/libfuse.h"

namespace shoal {

// No handle has this id.
constexpr std::uint64_t kAllHandlesId = 0;

struct RequestFlags {
  std::uint64_t node_id = 0;
  bool is_lookup = false;
  bool is_flush = false;
  bool may_be_check = false;          // A permission check sends GETATTR and GETXATTR.
  bool is_own = false;                // See Request::is_own.
  bool is_repeated = false;           // See Request::is_repeated.
  bool holds_directory_lock = false;  // Of `node_id`, to change an entry.
  // The request's thread may already be in a later system call.
  bool may_be_asynchronous = false;
  // The node of a WRITE from a system call, or 0.
  std::uint64_t written_node_id = 0;
  // The node whose path the caller may have just resolved, if no other request for it has to precede this
  // one, or 0.
  std::uint64_t resolved_node_id = 0;
  // Present in the requests that can clear setuid or setgid. See Caller.
  std::optional<bool> keeps_privilege_bits;
};

// Also converts a SETXATTR from the format of FUSE_SETXATTR_EXT to the one that libfuse reads, and a SYNCFS,
// which libfuse does not know, to an FSYNC of kAllHandlesId.
RequestFlags extract_request_flags(fuse_buf& request);

}  // namespace shoal
