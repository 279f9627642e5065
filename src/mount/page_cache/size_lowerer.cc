#include "mount/page_cache/size_lowerer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <mutex>
#include <thread>

#include "mount/kernel/thread_start.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 100us;
// The LOOKUP can wait for the lock of the root, whose holder can wait for this file.
constexpr Duration kLookupTimeout = 1s;
// The kernel discards replies during a truncation or an extending cached write, which can wait for a READ.
constexpr Duration kGetattrTimeout = 2s;
// Fewer discarded replies can be coincidences.
constexpr int kMinDiscardedReplyCount = 10;
constexpr Duration kSlowThreadTimeout = 30s;
// An earlier check would often precede the observation of the lowered size.
constexpr Duration kRestartDelay = 20ms;

}  // namespace

struct SizeLowerer::Lowering {
  // Returns true if the kernel's size exceeds `size`. It sends no request.
  bool check_size(int descriptor, const char* path, std::uint64_t size) {
    struct statx status = {};
    if (::statx(descriptor, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return false;
    if (status.stx_size <= size) is_confirmed = true;
    return status.stx_size > size;
  }

  void set_observed_path(std::string path) {
    const std::scoped_lock lock(mutex);
    observed_path = std::move(path);
  }

  // For the loop. The mutex keeps the descriptor open, so the loop never releases the node's last reference.
  void check_observed_path(std::uint64_t size) {
    const std::scoped_lock lock(mutex);
    if (observed_path.empty()) return;
    check_size(AT_FDCWD, observed_path.c_str(), size);
    if (is_confirmed) is_awaited = false;
  }

  // Blocks. A second thread causes the GETATTR, so that this one can observe the size while that one waits.
  void refresh_size(const FileDescriptor& node, std::uint64_t size) {
    const auto needs_getattr = [&] { return check_size(node.get(), "", size); };
    if (!needs_getattr()) return;
    const auto send_getattr = [&] {
      thread_id = ::gettid();
      // The kernel discards the reply if an invalidation or another reply overtakes it.
      for (bool is_needed = true; is_needed;) {
        struct statx status = {};
        const int result = ::statx(node.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status);
        is_needed = (result == 0 || errno == EINTR) && is_awaited && needs_getattr();
        if (is_needed) ++discarded_reply_count;
      }
      has_returned = true;
    };
    const std::jthread thread = try_start_thread(send_getattr);
    // Lowerings that wait for a second thread could occupy all those that the process may have.
    if (!thread.joinable()) {
      std::error_code error;
      const std::string thread_path = std::filesystem::read_symlink("/proc/thread-self", error);
      set_observed_path(fmt::format("/proc/{}/fd/{}", thread_path, node.get()));
      send_getattr();
      set_observed_path({});
    }
    while (!has_returned && is_awaited && needs_getattr()) std::this_thread::sleep_for(kPollInterval);
    is_awaited = false;
  }

  // After a timeout, a short READ can fail. So the short timeouts need evidence that the lowering is blocked,
  // and not merely slow.
  [[nodiscard]] Duration get_timeout() const {
    if (needs_lookup && !has_node) return kLookupTimeout;
    return discarded_reply_count >= kMinDiscardedReplyCount ? kGetattrTimeout : kSlowThreadTimeout;
  }

  std::mutex mutex;
  std::string observed_path;  // Of the node, while there is no second thread.
  std::atomic<pid_t> thread_id = -1;
  std::atomic<bool> has_node = false;
  std::atomic<int> discarded_reply_count = 0;
  std::atomic<bool> is_awaited = true;  // By lower_size.
  std::atomic<bool> has_returned = false;
  std::atomic<bool> is_confirmed = false;
  bool needs_lookup = false;
  bool is_answered = false;
  bool is_lookup_late = false;
};

Task<> SizeLowerer::run_lowering(std::uint64_t size, std::shared_ptr<Lowering> lowering) {
  const NodeOpener::NodeFunction refresh_node = [size, lowering](const FileDescriptor& node) {
    lowering->has_node = true;
    lowering->refresh_size(node, size);
    // Closing the node can sleep, so the result is published first.
    lowering->has_returned = true;
    lowering->is_awaited = false;
    return true;
  };
  const bool is_called =
      co_await opener_.call_with_node(refresh_node, /*detaches_mount=*/true, &lowering->needs_lookup);
  lowering->is_awaited = false;
  std::erase(lowerings_, lowering);
  if (is_called && lowering->is_lookup_late) handle_late_return_();
}

Task<LoweringResult> SizeLowerer::lower_size(std::uint64_t size, std::function<bool()> is_cancelled) {
  const Semaphore::Permit permit = co_await permits_.acquire_permit();
  if (is_cancelled()) co_return LoweringResult::kNotApplied;
  const auto start_lowering = [&] {
    const auto started = std::make_shared<Lowering>();
    lowerings_.push_back(started);
    tasks_.spawn(run_lowering(size, started));
    return started;
  };
  std::shared_ptr<Lowering> lowering = start_lowering();
  const MonotonicTime start_time = loop_.now();
  MonotonicTime restart_time = start_time + kRestartDelay;
  while (lowering->is_awaited && !is_cancelled() && loop_.now() - start_time < lowering->get_timeout()) {
    co_await sleep_for(loop_, kPollInterval);
    lowering->check_observed_path(size);
    if (loop_.now() < restart_time) continue;
    restart_time = loop_.now() + kRestartDelay;
    // A writer can raise the size again while the thread waits for a page whose READ waits for this call.
    // The state of that thread is unknown if /proc belongs to another pid namespace.
    if (lowering->is_answered &&
        (is_uninterruptible(lowering->thread_id) || !is_visible_in_proc(lowering->thread_id)) &&
        lowering->is_awaited.exchange(false))
      lowering = start_lowering();
  }
  lowering->is_lookup_late =
      lowering->is_awaited.exchange(false) && lowering->thread_id < 0 && !is_cancelled();
  if (lowering->is_confirmed) co_return LoweringResult::kConfirmed;
  co_return lowering->thread_id < 0 ? LoweringResult::kUnreachable : LoweringResult::kNotApplied;
}

bool SizeLowerer::is_lowering_thread(pid_t thread_id) const {
  return std::ranges::any_of(lowerings_, [&](const auto& lowering) {
    return lowering->thread_id == thread_id && !lowering->has_returned;
  });
}

void SizeLowerer::record_reply(pid_t thread_id) {
  for (const auto& lowering : lowerings_) lowering->is_answered |= lowering->thread_id == thread_id;
}

std::vector<pid_t> SizeLowerer::list_applying_threads() const {
  std::vector<pid_t> thread_ids;
  for (const auto& lowering : lowerings_) {
    if (lowering->is_answered && !lowering->has_returned) thread_ids.push_back(lowering->thread_id);
  }
  return thread_ids;
}

}  // namespace shoal
