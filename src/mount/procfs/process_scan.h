// Finds the descriptors, working directories and mounts of the processes that /proc shows. A scan blocks.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <iosfwd>
#include <map>
#include <set>
#include <vector>

namespace shoal {

struct ProcessUses {
  std::vector<ino_t> working_directories;
  std::vector<ino_t> thread_directories;
  std::vector<std::filesystem::path> mount_points;
  // By mount id, the root and a path that leads to it.
  std::map<int, std::pair<std::filesystem::path, std::filesystem::path>> own_mounts;
};

struct ScanScope {
  bool includes_threads = false;
  bool includes_descriptors = false;  // They can hold mount namespaces without a process.
};

// The calling thread must end afterwards, because it can be left in another mount namespace.
ProcessUses scan_processes(dev_t device, ScanScope scope);
// Returns the paths in /proc that may lead to `device`.
std::vector<std::filesystem::path> list_process_paths(dev_t device);
// Returns the path in /proc of every descriptor.
std::vector<std::filesystem::path> list_descriptor_paths();
std::vector<std::filesystem::path> list_thread_descriptor_paths(const std::set<pid_t>& thread_ids);

// `text` is the content of /proc/ID/mountinfo. Returns the mount points on `device`, relative to its root.
std::vector<std::filesystem::path> parse_mount_points(std::istream& text, dev_t device);

// False if a scan cannot read the mounts of a request's caller.
bool has_visible_mounts(pid_t thread_id, uid_t uid);
// True if that holds for every possible caller: the mount runs in the first PID namespace, and as root if it
// serves other users.
bool are_all_callers_visible(bool allows_other_users);

}  // namespace shoal
