#include "mount/watchdog/append_blocker.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "mount/kernel/inode_lock.h"
#include "mount/procfs/process_scan.h"
#include "mount/procfs/system_call.h"

namespace shoal {
namespace {

constexpr Duration kRetryDelay = 500ms;
// On an overloaded mount, the watches of closed files keep expiring. So a search of all processes that misses
// a file delays the next one by this multiple of its duration.
constexpr int kSearchDelayFactor = 100;
// Each needs a thread of the KernelCaller, and so do the watchdog's other calls.
constexpr std::size_t kMaxOtherFileCount = 256;  // Writable files without a known appender.
constexpr std::size_t kMaxFileCount = 1024 + kMaxOtherFileCount;

bool is_sleeping_in_removexattr(pid_t thread_id) {
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(thread_id));
  return call && call->number == SYS_removexattr;
}

}  // namespace

void AppendBlocker::block_appends(InodeId inode_id, pid_t writer_thread_id, bool has_known_appenders) {
  const std::size_t max_file_count = has_known_appenders ? kMaxFileCount : kMaxOtherFileCount;
  if (const auto entry = attempts_.find(inode_id); entry != attempts_.end()) {
    Attempt& attempt = *entry->second;
    if (!std::exchange(attempt.has_known_appenders, has_known_appenders) && has_known_appenders)
      path_missed_.notify_all();
    attempt.has_slept_in_call = attempt.has_slept_in_call || is_sleeping_in_removexattr(attempt.thread_id);
  } else if (attempts_.size() < max_file_count) {
    attempts_[inode_id] = std::make_shared<Attempt>();
    attempts_[inode_id]->writer_thread_id = writer_thread_id;
    attempts_[inode_id]->has_known_appenders = has_known_appenders;
    if (writer_searcher_.empty()) writer_searcher_.spawn(search_writers());
  }
}

bool AppendBlocker::is_blocking_appends(InodeId inode_id) const {
  const auto entry = attempts_.find(inode_id);
  return entry != attempts_.end() && entry->second->has_slept_in_call && entry->second->thread_id != 0;
}

Task<AppendBlocker::DescriptorPaths> AppendBlocker::find_descriptors(DescriptorPaths paths,
                                                                     PathLister list_paths) {
  const auto found_paths = std::make_shared<DescriptorPaths>(std::move(paths));
  const std::function<int()> search = [device = device_, found_paths, list_paths] {
    for (const std::filesystem::path& link : list_paths()) {
      const auto [found_device, inode_id] = get_file_id(AT_FDCWD, link);
      if (found_device == device && found_paths->contains(inode_id)) (*found_paths)[inode_id] = link;
    }
    return 0;
  };
  co_await kernel_.call(search);
  co_return std::move(*found_paths);
}

Task<> AppendBlocker::search_writers() {
  while (true) {
    // The files that expire together share a search.
    co_await sleep_for(loop_, 0ms);
    DescriptorPaths paths;
    std::set<pid_t> thread_ids;
    for (auto& [inode_id, attempt] : attempts_) {
      if (!std::exchange(attempt->is_queued, false)) continue;
      paths.try_emplace(inode_id);
      thread_ids.insert(attempt->writer_thread_id);
    }
    if (paths.empty()) co_return;
    const PathLister list_paths = std::bind_front(list_thread_descriptor_paths, std::move(thread_ids));
    paths = co_await find_descriptors(std::move(paths), list_paths);
    for (const auto& [inode_id, path] : paths) {
      if (path.empty()) {
        missing_paths_.try_emplace(inode_id);
      } else {
        holders_.spawn(hold_lock(inode_id, path));
      }
    }
    path_missed_.notify_all();
    if (process_searcher_.empty()) process_searcher_.spawn(search_processes());
  }
}

Task<> AppendBlocker::search_processes() {
  const PathLister list_paths = list_descriptor_paths;
  const auto has_known_appenders = [this](const auto& item) {
    return attempts_.at(item.first)->has_known_appenders;
  };
  while (!missing_paths_.empty()) {
    const MonotonicTime start_time = loop_.now();
    if (start_time < next_search_time_ && std::ranges::none_of(missing_paths_, has_known_appenders)) {
      co_await path_missed_.wait_for(next_search_time_ - start_time);
      continue;
    }
    DescriptorPaths paths = std::exchange(missing_paths_, {});
    paths = co_await find_descriptors(std::move(paths), list_paths);
    for (const auto& [inode_id, path] : paths) {
      if (path.empty()) next_search_time_ = loop_.now() + kSearchDelayFactor * (loop_.now() - start_time);
      holders_.spawn(hold_lock(inode_id, path));
    }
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
