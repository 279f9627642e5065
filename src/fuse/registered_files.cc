#include "fuse/registered_files.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "fuse/thread_status.h"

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

}  // namespace

RegisteredFiles::RegisteredFiles(pid_t thread_id, ino_t ring_id) {
  std::map<std::string, std::filesystem::path> links_by_target;
  std::optional<std::map<int, std::string>> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator link(make_thread_file_path(thread_id, "fd"), error), end;
       link != end; link.increment(error)) {
    const std::string target = std::filesystem::read_symlink(*link, error);
    links_by_target.emplace(target, *link);
    if (!paths && target == kRingMappingName && get_file_id(AT_FDCWD, *link).second == ring_id)
      paths = read_registered_paths(make_thread_file_path(thread_id, "fdinfo") / link->path().filename());
  }
  if (!paths) return;
  std::map<int, FileId>& file_ids = file_ids_.emplace();
  for (const auto& [index, path] : *paths) {
    if (!path.starts_with('/')) continue;  // A pipe or socket.
    const auto link = links_by_target.find(path);
    file_ids[index] = link != links_by_target.end() ? get_file_id(AT_FDCWD, link->second) : FileId();
  }
}

bool RegisteredFiles::may_be_file(int index, FileId file_id) const {
  if (!file_ids_) return true;
  const auto slot = file_ids_->find(index);
  return slot != file_ids_->end() && (slot->second == file_id || slot->second == FileId());
}

}  // namespace shoal
