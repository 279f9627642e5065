#include "mount/procfs/registered_files.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

#include "mount/procfs/descriptor_table.h"
#include "mount/procfs/system_call.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// The kernel omits the table while another thread holds the ring's lock.
constexpr int kMaxReadAttemptCount = 20;
constexpr std::chrono::milliseconds kReadRetryDelay{1};

// Returns the paths in a ring's fdinfo file, by index.
std::optional<std::map<int, std::string>> read_registered_paths(const std::filesystem::path& info_path) {
  for (int attempt_index = 0; attempt_index < kMaxReadAttemptCount; ++attempt_index) {
    if (attempt_index != 0) std::this_thread::sleep_for(kReadRetryDelay);
    std::ifstream text(info_path);
    std::string line;
    while (text && !line.starts_with("UserFiles:")) std::getline(text, line);
    std::map<int, std::string> paths;
    int index = 0;
    char separator = 0;
    for (std::string path; text >> index >> separator >> path;) absl::CUnescape(path, &paths[index]);
    if (!paths.empty() || line == "UserFiles:\t0") return paths;
  }
  return std::nullopt;
}

// A path in /proc is relative to the reader's root, or to that of the thread's mount namespace.
std::set<std::string> list_mount_points(pid_t thread_id, dev_t device) {
  std::set<std::string> mount_points;
  for (const std::string& table_path :
       {std::string("/proc/self/mountinfo"), make_thread_file_path(thread_id, "mountinfo")}) {
    std::ifstream text(table_path);
    for (const auto& [mount_id, mount] : parse_mount_records(text)) {
      if (mount.device == device) mount_points.insert(mount.mount_point);
    }
  }
  return mount_points;
}

bool is_at_or_below(const std::string& path, const std::string& mount_point) {
  return mount_point == "/" || (path + "/").starts_with(mount_point + "/");
}

}  // namespace

RegisteredFiles::RegisteredFiles(pid_t thread_id, ino_t ring_id, FileId file_id) {
  std::map<std::string, int> descriptors_by_target;
  std::optional<std::map<int, std::string>> paths;
  for (const auto& [descriptor, target] : list_descriptor_targets(thread_id)) {
    descriptors_by_target.emplace(target, descriptor);
    if (!paths && target == kRingMappingName &&
        get_descriptor_file_id(thread_id, descriptor).second == ring_id)
      paths = read_registered_paths(make_thread_file_path(thread_id, "fdinfo/" + std::to_string(descriptor)));
  }
  if (!paths) return;
  const std::set<std::string> mount_points = list_mount_points(thread_id, file_id.first);
  std::set<int>& indexes = indexes_.emplace();
  for (const auto& [index, path] : *paths) {
    if (!path.starts_with('/')) continue;  // A pipe or socket.
    const auto descriptor = descriptors_by_target.find(path);
    const bool may_match = descriptor != descriptors_by_target.end()
                               ? get_descriptor_file_id(thread_id, descriptor->second) == file_id
                               : std::ranges::any_of(mount_points, std::bind_front(is_at_or_below, path));
    if (may_match) indexes.insert(index);
  }
}

}  // namespace shoal
