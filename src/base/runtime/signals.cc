#include "base/runtime/signals.h"

#include <pthread.h>

#include <initializer_list>
#include <tuple>

namespace shoal {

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

}  // namespace shoal
