#include "mount/procfs/access_call.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "mount/procfs/caller_memory.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

int get_open_access(std::uint64_t flags) {
  return ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) | ((flags & O_ACCMODE) != O_RDONLY ? W_OK : 0);
}

// True if each GETATTR of a directory in `call` checks for search permission. These calls can end without
// another request that could be refused: on older kernels, the LOOKUP of a cached name has to succeed.
bool only_searches_directories(const SystemCall& call, bool skips_empty_statx) {
  if (const std::optional<AccessCall> status = parse_stat_call(call)) {
    const bool requests_fields =
        call.number != SYS_statx || (call.arguments[3] & (STATX_BASIC_STATS | STATX_BTIME)) != 0;
    return (status->flags & AT_STATX_SYNC_TYPE) == AT_STATX_DONT_SYNC ||
           (skips_empty_statx && !requests_fields);
  }
  switch (call.number) {
#ifdef SYS_open
    case SYS_open:
      return (call.arguments[1] & (O_PATH | O_CREAT)) != 0;
    case SYS_creat:
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_symlink:
    case SYS_readlink:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlinkat:
    case SYS_readlinkat:
    case SYS_open_tree:
    case SYS_chdir:
    case SYS_fchdir:
    case SYS_chroot:
      return true;
    case SYS_openat:
      return (call.arguments[2] & (O_PATH | O_CREAT)) != 0;
    default:
      return false;
  }
}

// The mount id distinguishes two mount namespaces on one directory.
bool has_same_root(pid_t thread_id) {
  const struct statx own_root = read_cached_status("/");
  const struct statx caller_root = read_cached_status(make_thread_file_path(thread_id, "root"));
  return own_root.stx_mnt_id == caller_root.stx_mnt_id && own_root.stx_ino == caller_root.stx_ino;
}

FileDescriptor open_start_directory(pid_t thread_id, int directory_descriptor,
                                    const std::filesystem::path& path) {
  std::string name = directory_descriptor == AT_FDCWD ? "cwd" : "fd/" + std::to_string(directory_descriptor);
  if (path.is_absolute()) name = "root";
  return FileDescriptor(::open(make_thread_file_path(thread_id, name).c_str(), O_PATH | O_CLOEXEC));
}

FileDescriptor open_path(const FileDescriptor& start, const std::filesystem::path& path, int flags,
                         std::uint64_t resolve_flags) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = resolve_flags};
  if ((flags & AT_SYMLINK_NOFOLLOW) != 0) how.flags |= O_NOFOLLOW;
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat2, start.get(), path.c_str(), &how, sizeof(how))));
}

// Applies the leading ".." components of `path` to `start`, and removes them. Returns false if one of them
// fails, crosses a mount point or starts at a root directory, where its result depends on the process.
bool resolve_leading_parents(pid_t thread_id, FileDescriptor& start, std::filesystem::path& path) {
  std::filesystem::path remaining_path;
  for (const std::filesystem::path& component : path) {
    if (component != ".." || !remaining_path.empty()) {
      remaining_path /= component;
      continue;
    }
    const FileId start_id = get_file_id(start.get(), "");
    const FileId caller_root_id = get_file_id(open_start_directory(thread_id, AT_FDCWD, "/").get(), "");
    if (caller_root_id == FileId() || start_id == caller_root_id || start_id == get_file_id(AT_FDCWD, "/"))
      return false;
    start = open_path(start, component, /*flags=*/0, RESOLVE_NO_XDEV);
    if (start.get() < 0) return false;
  }
  path = remaining_path;
  return true;
}

FileId resolve_caller_path(pid_t thread_id, int directory_descriptor, const std::filesystem::path& path,
                           int flags, std::uint64_t resolve_flags = 0) {
  const FileDescriptor start = open_start_directory(thread_id, directory_descriptor, path);
  if (path.empty()) return get_file_id(start.get(), "");
  if (path.is_absolute()) resolve_flags |= RESOLVE_IN_ROOT;
  FileDescriptor target = open_path(start, path, flags, resolve_flags);
  // RESOLVE_IN_ROOT refuses ".." during any rename on the host, so repeating it might never succeed. Without
  // it, the result differs only for a caller with another root directory.
  if (target.get() < 0 && errno == EAGAIN) target = open_path(start, path.relative_path(), flags, 0);
  return get_file_id(target.get(), "");
}

}  // namespace

std::optional<AccessCall> parse_access_call(const SystemCall& call) {
  const auto get_integer = [&](std::size_t index) { return static_cast<int>(call.arguments.at(index)); };
#ifdef SYS_access
  if (call.number == SYS_access) return AccessCall{AT_FDCWD, call.arguments[0], get_integer(1)};
#endif
  if (call.number != SYS_faccessat && call.number != SYS_faccessat2) return std::nullopt;
  return AccessCall{get_integer(0), call.arguments[1], get_integer(2),
                    call.number == SYS_faccessat2 ? get_integer(3) : 0};
}

std::optional<AccessCall> parse_stat_call(const SystemCall& call) {
  if (call.is_io_uring_worker) return std::nullopt;
  const auto get_integer = [&](std::size_t index) { return static_cast<int>(call.arguments.at(index)); };
  switch (call.number) {
#ifdef SYS_stat
    case SYS_stat:
      return AccessCall{AT_FDCWD, call.arguments[0]};
    case SYS_lstat:
      return AccessCall{AT_FDCWD, call.arguments[0], 0, AT_SYMLINK_NOFOLLOW};
#endif
    case SYS_fstat:
      return AccessCall{get_integer(0)};
    case SYS_newfstatat:
      return AccessCall{get_integer(0), call.arguments[1], 0, get_integer(3)};
    case SYS_statx:
      return AccessCall{get_integer(0), call.arguments[1], 0, get_integer(2)};
    default:
      return std::nullopt;
  }
}

std::optional<FileId> resolve_exact_caller_path(pid_t thread_id, int directory_descriptor,
                                                const std::filesystem::path& path, int flags) {
  FileDescriptor start = open_start_directory(thread_id, directory_descriptor, path);
  std::filesystem::path remaining_path = path;
  std::uint64_t resolve_flags = RESOLVE_NO_MAGICLINKS;
  if (!path.empty() && !has_same_root(thread_id)) {
    resolve_flags |= path.is_absolute() ? RESOLVE_IN_ROOT : RESOLVE_BENEATH;
    if (!resolve_leading_parents(thread_id, start, remaining_path)) return std::nullopt;
  }
  if (remaining_path.empty()) return get_file_id(start.get(), "");
  const FileDescriptor target = open_path(start, remaining_path, flags, resolve_flags);
  if (target.get() < 0 && (errno == EXDEV || errno == ELOOP || errno == EAGAIN)) return std::nullopt;
  return get_file_id(target.get(), "");
}

FileId find_access_target(pid_t thread_id, const AccessCall& call) {
  const std::optional<std::filesystem::path> path = read_caller_path(thread_id, call.path_address);
  if (!path) return {};
  return resolve_caller_path(thread_id, call.directory_descriptor, *path, call.flags);
}

bool has_lookup_after_each_search(pid_t thread_id, const AccessCall& call) {
  if (call.path_address == 0) return true;
  const std::optional<std::filesystem::path> path = read_caller_path(thread_id, call.path_address);
  return path && get_last_name(*path) != "." && std::ranges::count(*path, "..") == 0 &&
         resolve_caller_path(thread_id, call.directory_descriptor, *path, call.flags, RESOLVE_NO_SYMLINKS) !=
             FileId();
}

bool adds_watch(const SystemCall& call) {
  return call.number == SYS_inotify_add_watch || call.number == SYS_fanotify_mark;
}

bool uses_io_uring(const SystemCall& call) {
  return call.is_io_uring_worker || call.number == SYS_io_uring_enter;
}

int get_required_access(const SystemCall& call, std::uint32_t mode, bool skips_empty_statx) {
  if (S_ISDIR(mode)) return only_searches_directories(call, skips_empty_statx) ? X_OK : 0;
  const int max_access = get_max_unrequested_access(mode);
  switch (call.number) {
#ifdef SYS_open
    case SYS_open:
      return max_access & get_open_access(call.arguments[1]);
    case SYS_creat:
      return max_access & W_OK;
#endif
    case SYS_openat:
      return max_access & get_open_access(call.arguments[2]);
    case SYS_openat2:  // Another thread can have changed its flags, which are in memory.
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return max_access;
    default:
      return 0;
  }
}

int get_max_unrequested_access(std::uint32_t mode) {
  if (S_ISSOCK(mode)) return W_OK;
  return S_ISFIFO(mode) || S_ISCHR(mode) || S_ISBLK(mode) ? R_OK | W_OK : 0;
}

}  // namespace shoal
