#include "fuse/writeback_probe.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/units.h"
#include "fuse/node_paths.h"

namespace shoal {
namespace {

constexpr std::uint64_t kMaxReadLength = 1024 * kMiB;

// Blocks. Returns an error number or 0.
int read_into_null_buffer(const MountPoint& mount_point, NodeId node_id, const PageRanges& pages) {
  const FileDescriptor node = open_names(mount_point, {make_private_name(node_id)});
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

Task<bool> WritebackProbe::confirm_no_writeback(std::vector<NodeId> node_ids, PageRanges pages) {
  std::erase_if(thread_ids_, [](const auto& thread_id) { return thread_id.expired(); });
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(-1);
  thread_ids_.push_back(thread_id);
  const std::function<int()> probe_nodes = [mount_point = kernel_.get_mount_point(), node_ids, pages,
                                            thread_id] {
    *thread_id = ::gettid();
    for (const NodeId node_id : node_ids) {
      if (const int error_number = read_into_null_buffer(mount_point, node_id, pages)) return error_number;
    }
    return 0;
  };
  const int error_number = co_await kernel_.call(probe_nodes);
  co_return error_number == 0;
}

bool WritebackProbe::is_probing_thread(pid_t thread_id) const {
  return std::ranges::any_of(thread_ids_, [&](const auto& registered) {
    const std::shared_ptr<std::atomic<pid_t>> id = registered.lock();
    return id && *id == thread_id;
  });
}

}  // namespace shoal
