#include "rpc/socket_thread_pool.h"

#include <algorithm>
#include <system_error>

#include "rpc/socket_thread.h"

namespace shoal {
namespace {

// Connections return to the loop below this fraction of the thresholds in SocketThreadOptions.
constexpr double kHysteresisFactor = 0.9;

}  // namespace

SocketThreadPool::SocketThreadPool(EpollEventLoop& loop, const SocketThreadOptions& options,
                                   IoScheduler& client_scheduler)
    : loop_(loop), options_(options), client_group_{.scheduler = &client_scheduler} {}

SocketThreadPool::~SocketThreadPool() = default;

SocketThread* SocketThreadPool::select_thread(bool is_client) {
  if (options_.thread_count == 0) return nullptr;
  if (!is_active_ && loop_.now() - sample_time_ >= options_.sample_interval) sample_load();
  if (!is_active_) return nullptr;
  ThreadGroup& group = is_client ? client_group_ : server_group_;
  try {
    if (group.threads.size() < options_.thread_count && !has_failed_to_start_thread_)
      group.threads.push_back(std::make_unique<SocketThread>(loop_, group.scheduler));
  } catch (const std::system_error&) {
    has_failed_to_start_thread_ = true;
  }
  if (group.threads.empty()) return nullptr;
  return group.threads[group.selection_count++ % group.threads.size()].get();
}

// It counts CPU time, because more threads do not help a loop that waits for a core or a disk.
void SocketThreadPool::sample_load() {
  has_failed_to_start_thread_ = false;
  const LoopUsage previous_usage = std::exchange(loop_usage_, sample_loop_usage(loop_));
  const MonotonicTime previous_time = std::exchange(sample_time_, loop_.now());
  const Duration previous_thread_cpu_time = std::exchange(thread_cpu_time_, 0s);
  for (const ThreadGroup* group : {&client_group_, &server_group_}) {
    for (const auto& thread : group->threads) thread_cpu_time_ += thread->get_cpu_time();
  }
  const Duration elapsed_time = sample_time_ - previous_time;
  // A loop that spins uses CPU time while it waits.
  const Duration busy_time =
      std::max<Duration>(elapsed_time - (loop_usage_.wait_time - previous_usage.wait_time), 0s);
  const Duration work_time = std::min(loop_usage_.cpu_time - previous_usage.cpu_time, busy_time) +
                             (thread_cpu_time_ - previous_thread_cpu_time);
  const double elapsed_seconds = elapsed_time / 1.0s;
  const auto reaches_threshold = [this](auto value, auto threshold) {
    return static_cast<double>(value) >=
           static_cast<double>(threshold) * (is_active_ ? kHysteresisFactor : 1);
  };
  is_active_ = reaches_threshold(work_time / 1.0s, options_.min_core_usage * elapsed_seconds) &&
               reaches_threshold(connection_count_, options_.min_connection_count);
  connection_count_ = 0;
  ++sample_number_;
  if (is_active_) sample_timer_.start(options_.sample_interval, [this] { sample_load(); });
}

}  // namespace shoal
