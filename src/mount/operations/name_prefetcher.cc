#include "mount/operations/name_prefetcher.h"

#include "mount/procfs/changed_names.h"

namespace shoal {

void NamePrefetcher::record_permission_check(NodeId directory, pid_t thread_id) {
  ThreadIds& thread_ids = candidates_[directory];
  if (thread_id != 0 && thread_ids.size() < kMaxThreadCount) thread_ids.insert(thread_id);
}

void NamePrefetcher::start_prefetch(NodeId directory, pid_t holder_id) {
  ThreadIds* thread_ids = candidates_.find(directory);
  if (thread_ids == nullptr) return;
  thread_ids->erase(holder_id);
  // A read of a caller's memory can block, so at most one thread of the pool is used.
  if (!thread_ids->empty() && tasks_.empty())
    tasks_.spawn(prefetch_names(directory, std::exchange(*thread_ids, {})));
}

Task<> NamePrefetcher::prefetch_names(NodeId directory, ThreadIds thread_ids) {
  const InodeId directory_id = nodes_.get_inode_id(directory);
  const std::string directory_name = nodes_.get_location(directory).name;
  if (directory_name.empty()) co_return;
  const auto names = std::make_shared<std::vector<std::string>>();
  const std::function<int()> read_names = [names, directory_name, thread_ids = std::move(thread_ids)] {
    for (const pid_t thread_id : thread_ids) {
      // The thread may only pass through the directory, or may have begun another call.
      for (const std::filesystem::path& path : list_changed_paths(thread_id)) {
        if (path.parent_path().filename() == directory_name) names->push_back(path.filename());
      }
    }
    return 0;
  };
  const int error_number = co_await kernel_.call_on_shared_thread(read_names);
  if (error_number != 0) co_return;
  for (std::string& name : *names) client_.prefetch_entry({directory_id, std::move(name)});
}

}  // namespace shoal
