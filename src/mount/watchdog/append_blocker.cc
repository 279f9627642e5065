#include "mount/watchdog/append_blocker.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <memory>
#include <utility>

#include "mount/kernel/inode_lock.h"
#include "mount/procfs/process_scan.h"
#include "mount/procfs/system_call.h"

namespace shoal {
namespace {

constexpr Duration kRetryDelay = 500ms;
// Each needs a thread of the KernelCaller, and so do the watchdog's other calls.
constexpr std::size_t kMaxOtherFileCount = 256;  // Writable files without a known appender.
constexpr std::size_t kMaxFileCount = 1024 + kMaxOtherFileCount;

using DescriptorPaths = std::map<InodeId, std::filesystem::path>;

// Blocks. Sets the paths of those files for which it finds a descriptor.
void find_descriptors(dev_t device, DescriptorPaths& paths) {
  for (const std::filesystem::path& link : list_descriptor_paths()) {
    const auto [found_device, inode_id] = get_file_id(AT_FDCWD, link);
    if (found_device == device && paths.contains(inode_id)) paths[inode_id] = link;
  }
}

bool is_sleeping_in_removexattr(pid_t thread_id) {
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(thread_id));
  return call && call->number == SYS_removexattr;
}

}  // namespace

void AppendBlocker::block_appends(InodeId inode_id, bool has_known_appenders) {
  const std::size_t max_file_count = has_known_appenders ? kMaxFileCount : kMaxOtherFileCount;
  if (const auto entry = attempts_.find(inode_id); entry != attempts_.end()) {
    Attempt& attempt = *entry->second;
    attempt.has_slept_in_call = attempt.has_slept_in_call || is_sleeping_in_removexattr(attempt.thread_id);
  } else if (attempts_.size() < max_file_count) {
    attempts_[inode_id] = std::make_shared<Attempt>();
    if (searcher_.empty()) searcher_.spawn(run_searches());
  }
}

bool AppendBlocker::is_blocking_appends(InodeId inode_id) const {
  const auto entry = attempts_.find(inode_id);
  return entry != attempts_.end() && entry->second->has_slept_in_call && entry->second->thread_id != 0;
}

Task<> AppendBlocker::run_searches() {
  while (true) {
    // The files that expire together share a search.
    co_await sleep_for(loop_, 0ms);
    const auto paths = std::make_shared<DescriptorPaths>();
    for (auto& [inode_id, attempt] : attempts_) {
      if (std::exchange(attempt->is_queued, false)) paths->try_emplace(inode_id);
    }
    if (paths->empty()) co_return;
    const std::function<int()> search = [device = device_, paths] {
      find_descriptors(device, *paths);
      return 0;
    };
    co_await kernel_.call(search);
    for (const auto& [inode_id, path] : *paths) holders_.spawn(hold_lock(inode_id, path));
  }
}

Task<> AppendBlocker::hold_lock(InodeId inode_id, std::filesystem::path descriptor_path) {
  const std::function<int()> lock_inode = [descriptor_path, file_id = FileId(device_, inode_id),
                                           attempt = attempts_.at(inode_id)] {
    const FileDescriptor file(::open(descriptor_path.c_str(), O_PATH | O_CLOEXEC));
    if (get_file_id(file.get(), "") != file_id) return 0;
    attempt->thread_id = ::gettid();
    get_attributes_under_lock(file);
    attempt->thread_id = 0;
    return 0;
  };
  co_await kernel_.call_for_node(inode_id, lock_inode);
  co_await sleep_for(loop_, kRetryDelay);
  attempts_.erase(inode_id);
}

}  // namespace shoal
