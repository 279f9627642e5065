#include "mount/procfs/process_scan.h"

#include <fcntl.h>
#include <glob.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <fstream>
#include <set>

#include "mount/procfs/mount_point.h"
#include "mount/procfs/thread_status.h"
#include "protocol/inode_number.h"

namespace shoal {
namespace {

using std::filesystem::path;

std::vector<path> expand_pattern(const char* pattern) {
  glob_t matches = {};
  ::glob(pattern, GLOB_NOSORT | GLOB_BRACE, nullptr, &matches);
  std::vector<path> paths(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  ::globfree(&matches);
  return paths;
}

// A thread has its own after unshare(CLONE_FS), and a process has none after its main thread's exit.
void add_thread_directories(const path& process_path, dev_t device, std::vector<ino_t>& inode_ids) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process_path / "task", error), end; thread != end;
       thread.increment(error)) {
    if (thread->path().filename() == process_path.filename()) continue;
    const auto [directory_device, inode_id] = get_file_id(AT_FDCWD, thread->path() / "cwd");
    if (directory_device == device) inode_ids.push_back(inode_id);
  }
}

std::vector<path> list_mount_points(const std::map<int, MountRecord>& mounts, dev_t device) {
  std::vector<path> mount_points;
  for (const auto& [mount_id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (parent == mounts.end() || parent->second.device != device) continue;
    const path relative_path = path(mount.mount_point).lexically_relative(parent->second.mount_point);
    mount_points.push_back((parent->second.root / relative_path).lexically_normal().relative_path());
  }
  return mount_points;
}

bool is_mount_namespace_name(std::string_view name) { return name.starts_with("mnt:["); }

// /proc shows the mounts of a namespace only through a thread in it, so the calling thread enters each one
// that is not in `scanned_ids`.
void add_namespace_mount_points(const std::vector<path>& namespace_paths, std::set<FileId> scanned_ids,
                                dev_t device, std::vector<path>& mount_points) {
  if (namespace_paths.empty()) return;
  const FileDescriptor thread_directory(::open("/proc/thread-self", O_PATH | O_CLOEXEC));
  const dev_t namespace_device = get_file_id(thread_directory.get(), "ns/mnt").first;
  std::vector<FileDescriptor> namespaces;
  for (const path& namespace_path : namespace_paths) {
    // The path can lead to any file by now.
    const FileDescriptor file(::open(namespace_path.c_str(), O_PATH | O_CLOEXEC));
    const FileId file_id = get_file_id(file.get(), "");
    if (file_id.first != namespace_device || !scanned_ids.insert(file_id).second) continue;
    const std::string link_name = "fd/" + std::to_string(file.get());
    namespaces.emplace_back(::openat(thread_directory.get(), link_name.c_str(), O_RDONLY | O_CLOEXEC));
  }
  for (const FileDescriptor& mount_namespace : namespaces) {
    if (::unshare(CLONE_FS) != 0 || ::setns(mount_namespace.get(), CLONE_NEWNS) != 0 ||
        ::fchdir(thread_directory.get()) != 0)
      continue;
    std::ifstream text("mountinfo");
    std::ranges::move(parse_mount_points(text, device), std::back_inserter(mount_points));
  }
}

}  // namespace

ProcessUses scan_processes(dev_t device, ScanScope scope) {
  const std::uint64_t init_mount_id = read_cached_status("/proc/1/root").stx_mnt_id;
  ProcessUses uses;
  // A process sees only the mounts of its namespace that are below its root.
  std::set<std::pair<FileId, FileId>> views;
  std::vector<path> namespace_paths;
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    if (std::isdigit(process->path().filename().native().front()) == 0) continue;
    if (scope.includes_threads) add_thread_directories(process->path(), device, uses.thread_directories);
    const struct statx directory = read_cached_status(process->path() / "cwd");
    const dev_t directory_device = makedev(directory.stx_dev_major, directory.stx_dev_minor);
    if (directory_device == device)
      uses.working_directories.push_back(decode_inode_number(directory.stx_ino));
    // A mount belongs to one namespace, so such a process sees no more than process 1.
    if (init_mount_id != 0 && directory.stx_mnt_id == init_mount_id && process->path().filename() != "1")
      continue;
    // The view of a process that the mount may not inspect is unknown, but its mountinfo is readable.
    if (directory_device != 0 && !views
                                      .emplace(get_file_id(AT_FDCWD, process->path() / "ns/mnt"),
                                               get_file_id(AT_FDCWD, process->path() / "root"))
                                      .second)
      continue;
    std::ifstream text(process->path() / "mountinfo");
    const std::map<int, MountRecord> mounts = parse_mount_records(text);
    std::ranges::move(list_mount_points(mounts, device), std::back_inserter(uses.mount_points));
    for (const auto& [mount_id, mount] : mounts) {
      if (mount.device == device)
        uses.own_mounts.try_emplace(mount_id, mount.root, process->path() / ("root" + mount.mount_point));
      if (is_mount_namespace_name(mount.root))
        namespace_paths.push_back(process->path() / ("root" + mount.mount_point));
    }
  }
  if (scope.includes_descriptors) {
    std::ranges::copy_if(list_descriptor_paths(), std::back_inserter(namespace_paths), [&](const path& link) {
      return is_mount_namespace_name(std::filesystem::read_symlink(link, error).native());
    });
  }
  std::set<FileId> scanned_ids;
  for (const auto& [namespace_id, root_id] : views) scanned_ids.insert(namespace_id);
  add_namespace_mount_points(namespace_paths, std::move(scanned_ids), device, uses.mount_points);
  return uses;
}

std::vector<path> list_process_paths(dev_t device) {
  // A namespace's mount points are reached through its first process, and any other can exit meanwhile.
  const std::vector<path> links = expand_pattern("/proc/{self/root,[0-9]*/{root,cwd,fd/*}}");
  std::vector<path> paths;
  std::set<FileId> namespaces;
  for (const path& link : links) {
    if (get_file_id(AT_FDCWD, link).first == device) paths.push_back(link);
    if (link.filename() != "root" ||
        !namespaces.insert(get_file_id(AT_FDCWD, link.parent_path() / "ns/mnt")).second)
      continue;
    std::ifstream text(link.parent_path() / "mountinfo");
    for (const auto& [mount_id, mount] : parse_mount_records(text)) {
      if (mount.device == device) paths.emplace_back(link.string() + mount.mount_point);
    }
  }
  return paths;
}

std::vector<path> list_descriptor_paths() { return expand_pattern("/proc/[0-9]*/fd/*"); }

std::vector<path> list_thread_descriptor_paths(const std::set<pid_t>& thread_ids) {
  std::vector<path> paths;
  for (const pid_t thread_id : thread_ids) {
    std::ranges::move(expand_pattern(make_thread_file_path(thread_id, "fd/*").c_str()),
                      std::back_inserter(paths));
  }
  return paths;
}

std::vector<path> parse_mount_points(std::istream& text, dev_t device) {
  return list_mount_points(parse_mount_records(text), device);
}

bool has_visible_mounts(pid_t thread_id, uid_t uid) {
  static const uid_t kOwnUid = ::geteuid();
  return is_visible_in_proc(thread_id) &&
         (kOwnUid == 0 || kOwnUid == uid ||
          ::access(make_thread_file_path(thread_id, "mountinfo").c_str(), R_OK) == 0);
}

bool are_all_callers_visible(bool allows_other_users) {
  constexpr ino_t kInitialNamespaceId = 0xEFFFFFFC;  // The kernel's PROC_PID_INIT_INO.
  return (::geteuid() == 0 || !allows_other_users) && is_visible_in_proc(::getpid()) &&
         read_cached_status("/proc/self/ns/pid").stx_ino == kInitialNamespaceId;
}

}  // namespace shoal
