#include "mount/page_cache/writeback_probe.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/common/units.h"
#include "mount/kernel/inode_lock.h"

namespace shoal {
namespace {

constexpr std::uint64_t kMaxReadLength = 1024 * kMiB;
constexpr Duration kPollInterval = 500us;

// Blocks. Returns an error number or 0.
int read_into_null_buffer(const FileDescriptor& file, const PageRanges& pages) {
  for (const PageRange& range : pages) {
    for (std::uint64_t offset = range.lower(); offset < range.upper(); offset += kMaxReadLength) {
      const std::uint64_t length = std::min(range.upper() - offset, kMaxReadLength);
      if (::syscall(SYS_pread64, file.get(), nullptr, length, offset) < 0 && errno != EFAULT) return errno;
    }
  }
  return 0;
}

}  // namespace

Task<std::optional<bool>> WritebackProbe::confirm_no_writeback(PageRanges pages,
                                                               TruncationCheck has_truncation_ended) {
  const auto written_pages = written_pages_.emplace(written_pages_.end());
  const absl::Cleanup stop_recording = [&] { written_pages_.erase(written_pages); };
  const std::function<int(const FileDescriptor&)> read_pages = [pages](const FileDescriptor& file) {
    return read_into_null_buffer(file, pages);
  };
  const bool is_read = co_await call_with_file(read_pages);
  if (is_read) co_return true;
  const bool are_released = co_await wait_for_released_copies(std::move(has_truncation_ended));
  if (!are_released) co_return false;
  co_await kernel_.wait_for_queued_requests(opener_.get_node_id());
  if (intersects(pages, *written_pages)) co_return std::nullopt;
  co_return true;
}

void WritebackProbe::record_writeback(PageRange pages) {
  for (PageRanges& written_pages : written_pages_) written_pages += pages;
}

// Only the holder of the inode's lock holds copies back. A truncation releases them as it applies its reply,
// and then keeps the lock while it waits for pages, whose READs can wait for this probe.
Task<bool> WritebackProbe::wait_for_released_copies(TruncationCheck has_truncation_ended) {
  std::optional<bool> has_acquired_lock;
  const auto acquire_lock = [&]() -> Task<> {
    has_acquired_lock = co_await opener_.call_with_private_node(acquire_and_release_lock);
  };
  TaskScope acquisition;
  acquisition.spawn(acquire_lock());
  while (!has_acquired_lock && !has_truncation_ended()) co_await sleep_for(loop_, kPollInterval);
  co_return has_acquired_lock.value_or(true);
}

Task<bool> WritebackProbe::write_back_pages() {
  return call_with_file([](const FileDescriptor& file) {
    return ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0 ? 0 : errno;
  });
}

Task<bool> WritebackProbe::evict_unreferenced_pages(PageRange pages) {
  return call_with_file([pages](const FileDescriptor& file) {
    return ::posix_fadvise(file.get(), static_cast<off_t>(pages.lower()), static_cast<off_t>(length(pages)),
                           POSIX_FADV_DONTNEED);
  });
}

Task<bool> WritebackProbe::call_with_file(std::function<int(const FileDescriptor&)> function) {
  std::erase_if(thread_ids_, [](const auto& thread_id) { return thread_id.expired(); });
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(-1);
  thread_ids_.push_back(thread_id);
  const auto error_number = std::make_shared<std::atomic<int>>();
  const NodeOpener::NodeFunction probe_node = [function, thread_id,
                                               error_number](const FileDescriptor& node) {
    *thread_id = ::gettid();
    const FileDescriptor file(::open(fmt::format("/proc/thread-self/fd/{}", node.get()).c_str(),
                                     O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    *error_number = file ? function(file) : errno;
    return true;
  };
  const bool is_called = co_await opener_.call_with_private_node(probe_node);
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
