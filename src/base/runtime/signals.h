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

// While any exists, SIGTERM and SIGINT are counted instead of ending the process.
class TerminationSignals {
 public:
  // Throws std::system_error without a free descriptor.
  TerminationSignals();
  TerminationSignals(const TerminationSignals&) = delete;
  TerminationSignals& operator=(const TerminationSignals&) = delete;
  ~TerminationSignals();

  // An eventfd that each signal writes to. All objects share it, so watch it edge-triggered and never read
  // it.
  [[nodiscard]] static int get_descriptor();
  // Returns the number of signals since the previous call, or since the construction.
  unsigned take_count();

 private:
  unsigned previous_count_;
};

}  // namespace shoal
