// The replies to GETXATTR and LISTXATTR, for live mounts and those of snapshots.
#pragma once

#include <string>

#include "base/runtime/task.h"
#include "mount/kernel/request.h"

namespace shoal {

// A `max_size` of 0 asks for the size of `value`.
void reply_value(Request& request, std::string_view value, std::size_t max_size);

// The kernel fails with EINVAL if an ACL has an id that the mount's user namespace does not map. A permission
// check gets an ACL without those entries. A program does not, because it could store that ACL again.
// The kernel must not cache a result that differs from `value`.
Task<std::string> remove_unmapped_entries(EventLoop& loop, const Request& request, std::uint32_t owner_gid,
                                          std::string value);

}  // namespace shoal
