#include "mount/kernel/deadline_writer.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <vector>

#include "base/common/check.h"
#include "base/runtime/monotonic_clock.h"

namespace shoal {
namespace {

std::atomic<std::vector<iovec>*>& get_pending_parts() {
  static thread_local constinit std::atomic<std::vector<iovec>*> parts = nullptr;
  return parts;
}

void cancel_pending_write(int /*signal_number*/) {
  if (std::vector<iovec>* parts = get_pending_parts().exchange(nullptr)) {
    for (iovec& part : *parts) part.iov_len = 0;
  }
}

}  // namespace

DeadlineWriter::DeadlineWriter(WriteFunction write_function) : write_function_(write_function) {
  struct sigaction action = {};
  action.sa_handler = cancel_pending_write;
  action.sa_flags = SA_RESTART;
  sigaddset(&action.sa_mask, SIGRTMIN);
  sigevent event = {};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event._sigev_un._tid = ::gettid();
  SHOAL_CHECK(::sigaction(SIGRTMIN, &action, nullptr) == 0 &&
              ::pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr) == 0 &&
              ::timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0);
}

DeadlineWriter::~DeadlineWriter() { ::timer_delete(timer_); }

std::optional<ssize_t> DeadlineWriter::write_before(MonotonicTime deadline, int descriptor,
                                                    std::span<const iovec> parts) {
  std::vector<iovec> pending_parts(parts.begin(), parts.end());
  const std::chrono::nanoseconds time = deadline.time_since_epoch();
  const itimerspec armed = {.it_value = {time / 1s, (time % 1s).count()}};
  const itimerspec disarmed = {};
  get_pending_parts() = &pending_parts;
  ::timer_settime(timer_, TIMER_ABSTIME, &armed, nullptr);
  // The signal for a past deadline is not immediate.
  if (read_monotonic_clock() >= deadline) cancel_pending_write(SIGRTMIN);
  const ssize_t size = write_function_(descriptor, pending_parts.data(), static_cast<int>(parts.size()));
  const bool is_cancelled = get_pending_parts().exchange(nullptr) == nullptr;
  ::timer_settime(timer_, 0, &disarmed, nullptr);
  return is_cancelled && size <= 0 ? std::nullopt : std::optional(size);
}

}  // namespace shoal
