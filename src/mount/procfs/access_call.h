// The system calls for which the kernel sends no request after the GETATTR of its permission check.
#pragma once

#include <optional>

#include "mount/procfs/mount_point.h"
#include "mount/procfs/system_call.h"

namespace shoal {

// The arguments of access, stat and their variants.
struct AccessCall {
  int directory_descriptor = 0;
  std::uint64_t path_address = 0;
  int access_mask = 0;
  int flags = 0;
};

std::optional<AccessCall> parse_access_call(const SystemCall& call);
// `path_address` is 0 for fstat.
std::optional<AccessCall> parse_stat_call(const SystemCall& call);
// Blocks. Resolves `path` as the caller does, and returns zeros if that fails. Returns no value if the path
// may lead elsewhere for the caller: through a magic link, or through a root directory that is not this one.
std::optional<FileId> resolve_exact_caller_path(pid_t thread_id, int directory_descriptor,
                                                const std::filesystem::path& path, int flags);
// Blocks. Returns zeros on failure. A relative path that reaches the root directory continues in this one.
FileId find_access_target(pid_t thread_id, const AccessCall& call);
// Blocks. True if the call's path resolves, and has no symbolic link, no ".." and no final ".".
bool has_lookup_after_each_search(pid_t thread_id, const AccessCall& call);

// True for inotify_add_watch and fanotify_mark, which need read permission.
bool adds_watch(const SystemCall& call);
// Such a call can perform any operation.
bool uses_io_uring(const SystemCall& call);
// Returns the permissions that `call` needs on every inode of the type in `mode` that it checks.
int get_required_access(const SystemCall& call, std::uint32_t mode, bool skips_empty_statx);
// Returns all permissions that a call can use on such an inode without a further request.
int get_max_unrequested_access(std::uint32_t mode);

}  // namespace shoal
