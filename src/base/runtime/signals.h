// Signal masks and dispositions of processes that run until they are told to stop.
#pragma once

#include <csignal>

namespace shoal {

// Ignores each signal whose default action ends the process, except SIGTERM, SIGINT and those that report a
// crash, such as SIGSEGV and SIGABRT. Call it before any handler is installed.
void ignore_unused_signals();

// While one exists, its thread blocks every signal. A new thread or process inherits that mask.
class BlockedSignalsScope {
 public:
  BlockedSignalsScope();
  BlockedSignalsScope(const BlockedSignalsScope&) = delete;
  BlockedSignalsScope& operator=(const BlockedSignalsScope&) = delete;
  ~BlockedSignalsScope();

 private:
  sigset_t previous_mask_{};
};

// While it exists, SIGTERM and SIGINT are counted, and each writes to an eventfd. A process has at most one.
class TerminationSignals {
 public:
  explicit TerminationSignals(int event_descriptor);
  TerminationSignals(const TerminationSignals&) = delete;
  TerminationSignals& operator=(const TerminationSignals&) = delete;
  ~TerminationSignals();

  // Returns the number of signals since the previous call.
  static int take_count();
};

}  // namespace shoal
