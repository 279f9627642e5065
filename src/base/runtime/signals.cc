#include "base/runtime/signals.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <atomic>
#include <cerrno>
#include <initializer_list>
#include <tuple>

#include "base/common/check.h"

namespace shoal {
namespace {

std::atomic<int> termination_descriptor = -1;
std::atomic<int> termination_count = 0;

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

TerminationSignals::TerminationSignals(int event_descriptor) {
  const int previous_descriptor = termination_descriptor.exchange(event_descriptor);
  SHOAL_CHECK(previous_descriptor == -1, "one event loop handles termination: previous_descriptor={}",
              previous_descriptor);
  termination_count = 0;
  set_termination_action(record_termination);
}

TerminationSignals::~TerminationSignals() {
  set_termination_action(SIG_DFL);
  termination_descriptor = -1;
}

int TerminationSignals::take_count() { return termination_count.exchange(0); }

}  // namespace shoal
