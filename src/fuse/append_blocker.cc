#include "fuse/append_blocker.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <glob.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <span>

namespace shoal {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kRetryDelay = 500ms;
// Each needs a thread of the KernelCaller, and so do the watchdog's other calls.
constexpr std::size_t kMaxFileCount = 1024;

using DescriptorPaths = std::map<InodeId, std::filesystem::path>;

// Blocks. Sets the paths of those files for which it finds a descriptor.
void find_descriptors(dev_t device, DescriptorPaths& paths) {
  glob_t matches = {};
  ::glob("/proc/[0-9]*/fd/*", GLOB_NOSORT, nullptr, &matches);
  for (const char* match : std::span(matches.gl_pathv, matches.gl_pathc)) {
    const auto [found_device, inode_id] = get_file_id(AT_FDCWD, match);
    if (found_device == device && paths.contains(inode_id)) paths[inode_id] = match;
  }
  ::globfree(&matches);
}

}  // namespace

bool AppendBlocker::try_block_appends(InodeId inode_id) {
  if (const auto state = states_.find(inode_id); state != states_.end())
    return state->second == State::kBlocked;
  if (states_.size() == kMaxFileCount) return false;
  states_[inode_id] = State::kQueued;
  if (searcher_.empty()) searcher_.spawn(run_searches());
  return false;
}

Task<> AppendBlocker::run_searches() {
  while (true) {
    // The files that expire together share a search.
    co_await sleep_for(loop_, 0ms);
    const auto paths = std::make_shared<DescriptorPaths>();
    for (auto& [inode_id, state] : states_) {
      if (state != State::kQueued) continue;
      state = State::kAttempted;
      paths->try_emplace(inode_id);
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
  const auto is_in_call = std::make_shared<std::atomic<bool>>();
  const std::function<int()> lock_inode = [descriptor_path, file_id = FileId(device_, inode_id), is_in_call] {
    const FileDescriptor file(::open(descriptor_path.c_str(), O_PATH | O_CLOEXEC));
    if (get_file_id(file.get(), "") != file_id) return 0;
    const std::string own_path = fmt::format("/proc/thread-self/fd/{}", file.get());
    *is_in_call = true;
    // Under the lock, the kernel checks the permissions. No file has an attribute in this namespace.
    ::removexattr(own_path.c_str(), "shoal.none");
    *is_in_call = false;
    return 0;
  };
  const std::function<bool()> has_taken_effect = [&] { return is_in_call->load(); };
  co_await kernel_.call_until_blocked(lock_inode, has_taken_effect);
  states_[inode_id] = State::kBlocked;
  while (*is_in_call) co_await sleep_for(loop_, kPollInterval);
  states_[inode_id] = State::kAttempted;
  co_await sleep_for(loop_, kRetryDelay);
  states_.erase(inode_id);
}

}  // namespace shoal
