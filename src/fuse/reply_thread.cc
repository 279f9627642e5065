#include "fuse/reply_thread.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <utility>

#include "fuse/thread_status.h"

namespace shoal {
namespace {

// Looking up the caller's CPU takes as long as a few replies, so it is done in a pause if there is one.
constexpr Duration kCpuLookupDelay = 150us;
constexpr int kMaxRepliesPerCpuLookup = 32;
constexpr Duration kRetryDelay = 10ms;

MonotonicTime get_time() { return std::chrono::steady_clock::now(); }

// Restores the affinity, so that the scheduler can move the thread away from a CPU that becomes busy.
bool migrate_to_cpu(unsigned cpu_index) {
  cpu_set_t allowed_cpus = {};
  if (std::cmp_equal(cpu_index, ::sched_getcpu())) return true;
  if (::sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0 ||
      !CPU_ISSET(cpu_index, &allowed_cpus))
    return false;
  cpu_set_t cpus = {};
  CPU_SET(cpu_index, &cpus);
  return ::sched_setaffinity(0, sizeof(cpus), &cpus) == 0 &&
         ::sched_setaffinity(0, sizeof(allowed_cpus), &allowed_cpus) == 0;
}

}  // namespace

ReplyThread::~ReplyThread() {
  stop_polling();
  is_exiting_ = true;
  wake_thread();
  thread_.join();
}

void ReplyThread::start_polling(pid_t caller_id, Duration timeout) {
  caller_id_ = caller_id;
  deadline_ = get_time() + timeout;
  wake_thread();
}

void ReplyThread::stop_polling() {
  cancel_reply();
  deadline_ = MonotonicTime();
  while (is_polling_) std::this_thread::sleep_for(1ms);
}

std::unique_ptr<std::string> ReplyThread::exchange_reply(std::unique_ptr<std::string> reply) {
  return std::unique_ptr<std::string>(submitted_reply_.exchange(reply.release()));
}

void ReplyThread::wake_thread() {
  if (!is_awake_.exchange(true)) is_awake_.notify_one();
}

void ReplyThread::run_thread() {
  pthread_setname_np(pthread_self(), "reply");
  const sched_param parameters = {};
  if (::sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) return;
  while (!is_exiting_) {
    is_awake_.wait(false);
    while (get_time() < deadline_.load()) {
      const std::optional<unsigned> cpu_index = find_last_cpu(caller_id_);
      if (cpu_index && migrate_to_cpu(*cpu_index)) {
        poll_for_replies();
      } else {
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
    is_awake_ = false;
  }
}

void ReplyThread::poll_for_replies() {
  is_polling_ = true;
  MonotonicTime lookup_time = MonotonicTime::max();
  for (int reply_count = 0; reply_count < kMaxRepliesPerCpuLookup;) {
    if (const std::unique_ptr<std::string> reply = exchange_reply(nullptr)) {
      std::ignore = ::write(descriptor_, reply->data(), reply->size());
      lookup_time = get_time() + kCpuLookupDelay;
      ++reply_count;
    } else if (get_time() >= std::min(lookup_time, deadline_.load())) {
      break;
    }
    // A caller in another control group does not always preempt this thread.
    std::this_thread::yield();
  }
  is_polling_ = false;
}

}  // namespace shoal
