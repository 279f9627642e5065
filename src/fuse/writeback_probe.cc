#include "fuse/writeback_probe.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/units.h"

namespace shoal {
namespace {

constexpr std::uint64_t kMaxReadLength = 1024 * kMiB;

// Blocks. Returns an error number or 0.
int read_into_null_buffer(const FileDescriptor& node, const PageRanges& pages) {
  const FileDescriptor file(
      ::open(fmt::format("/proc/thread-self/fd/{}", node.get()).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return errno;
  for (const PageRange& range : pages) {
    for (std::uint64_t offset = range.lower(); offset < range.upper(); offset += kMaxReadLength) {
      const std::uint64_t length = std::min(range.upper() - offset, kMaxReadLength);
      if (::syscall(SYS_pread64, file.get(), nullptr, length, offset) < 0 && errno != EFAULT) return errno;
    }
  }
  return 0;
}

}  // namespace

Task<bool> WritebackProbe::confirm_no_writeback(PageRanges pages) {
  std::erase_if(thread_ids_, [](const auto& thread_id) { return thread_id.expired(); });
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(-1);
  thread_ids_.push_back(thread_id);
  const auto error_number = std::make_shared<std::atomic<int>>();
  const NodeOpener::NodeFunction probe_node = [pages, thread_id, error_number](const FileDescriptor& node) {
    *thread_id = ::gettid();
    *error_number = read_into_null_buffer(node, pages);
    return true;
  };
  const bool is_called = co_await opener_.call_with_node(probe_node);
  if (!is_called) co_return false;
  co_return error_number->load() == 0;
}

bool WritebackProbe::is_probing_thread(pid_t thread_id) const {
  return std::ranges::any_of(thread_ids_, [&](const auto& registered) {
    const std::shared_ptr<std::atomic<pid_t>> id = registered.lock();
    return id && *id == thread_id;
  });
}

}  // namespace shoal
