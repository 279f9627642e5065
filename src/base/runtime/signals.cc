#include "base/runtime/signals.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <atomic>
#include <cerrno>
#include <initializer_list>
#include <mutex>
#include <system_error>
#include <tuple>
#include <utility>

namespace shoal {
namespace {

std::mutex termination_mutex;
int termination_observer_count = 0;
std::atomic<int> termination_descriptor = -1;  // Never closed, since a handler may be running.
std::atomic<unsigned> termination_count = 0;

void record_termination(int /*signal_number*/) {
  const int error_number = errno;
  ++termination_count;
  ::eventfd_write(termination_descriptor, 1);
  errno = error_number;
}

void set_termination_action(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  ::sigfillset(&action.sa_mask);
  for (const int signal_number : {SIGTERM, SIGINT}) ::sigaction(signal_number, &action, nullptr);
}

}  // namespace

void ignore_unused_signals() {
  for (const int signal_number : {SIGHUP, SIGQUIT, SIGPIPE, SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF,
                                  SIGXCPU, SIGXFSZ, SIGIO, SIGPWR, SIGSTKFLT})
    std::ignore = std::signal(signal_number, SIG_IGN);
  for (int signal_number = SIGRTMIN; signal_number <= SIGRTMAX; ++signal_number)
    std::ignore = std::signal(signal_number, SIG_IGN);
}

BlockedSignalsScope::BlockedSignalsScope() {
  sigset_t all_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
}

BlockedSignalsScope::~BlockedSignalsScope() { ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

TerminationSignals::TerminationSignals() : previous_count_(termination_count) {
  const std::scoped_lock lock(termination_mutex);
  if (termination_descriptor < 0) termination_descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (termination_descriptor < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  if (termination_observer_count++ == 0) set_termination_action(record_termination);
}

TerminationSignals::~TerminationSignals() {
  const std::scoped_lock lock(termination_mutex);
  if (--termination_observer_count == 0) set_termination_action(SIG_DFL);
}

int TerminationSignals::get_descriptor() { return termination_descriptor; }

unsigned TerminationSignals::take_count() {
  const unsigned count = termination_count;
  return count - std::exchange(previous_count_, count);
}

}  // namespace shoal
