// The user and group ids that user namespaces map. All ids are those of the mount's own namespace.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "posix/id_map.h"

namespace shoal {

struct NodeState;

bool is_mapped_uid(std::uint32_t uid);
bool is_mapped_gid(std::uint32_t gid);
// True if the kernel ignores the owning group of `node`, which can be null.
bool has_unmapped_group(const NodeState* node);
// True if the thread's capabilities override the permissions of an inode with the owner `uid` and the group
// `gid`. The thread's namespace must map both.
bool has_capabilities_over(pid_t thread_id, std::uint32_t uid, std::uint32_t gid);

}  // namespace shoal
