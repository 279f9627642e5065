// A thread whose fatal errors (an unhandled exception or a failed check) can be kept from ending the process.
// A thread that has a FatalErrorHandler calls it and then blocks forever. It unwinds no further, because its
// objects may be inconsistent, so they must never be used or destroyed again.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <memory>
#include <thread>

namespace shoal {

struct FatalError {
  int error_number = 0;
  const char* message = "";
};

class FatalErrorHandler {
 public:
  virtual ~FatalErrorHandler() = default;
  // Runs on the failed thread, and must not allocate memory.
  virtual void handle_fatal_error(FatalError error) noexcept = 0;
};

// Returns the calling thread's handler, or null.
FatalErrorHandler* get_fatal_error_handler();
// Requires that an exception is being handled, which owns the message.
FatalError describe_current_exception() noexcept;
// Returns only if the calling thread has no handler.
void contain_fatal_error(FatalError error) noexcept;

// Makes a failed operator new a fatal error at once, since the generated Protocol Buffers code does not
// survive unwinding. Threads without a handler keep the previous new-handler. Idempotent and thread-safe.
void contain_allocation_failures();

// While one exists, a failed allocation of this thread throws, so that a lock which other threads need is
// released. The code in its scope must be exception-safe.
class UnwindingScope {
 public:
  UnwindingScope();
  UnwindingScope(const UnwindingScope&) = delete;
  UnwindingScope& operator=(const UnwindingScope&) = delete;
  ~UnwindingScope();
};

class Thread {
 public:
  enum class State : int { kRunning, kFinished, kFailed };  // NOLINT(performance-enum-size): a futex word.

  Thread() = default;
  // `name` has at most 15 characters. Throws std::system_error if no thread can be started.
  Thread(const char* name, absl::AnyInvocable<void()> body,
         FatalErrorHandler* handler = get_fatal_error_handler());

  [[nodiscard]] bool is_running() const { return state_ && *state_ == State::kRunning; }
  // Returns once the thread has finished or failed. Thread-safe.
  void wait_until_stopped() const { state_->wait(State::kRunning); }
  // Has no effect without a thread. The failure of the thread is a fatal error of the caller too.
  void join();

 private:
  std::unique_ptr<std::atomic<State>> state_;
  std::thread thread_;
};

}  // namespace shoal
