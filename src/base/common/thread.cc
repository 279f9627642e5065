#include "base/common/thread.h"

#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <new>
#include <string>
#include <system_error>

#include "base/common/check.h"

namespace shoal {
namespace {

thread_local FatalErrorHandler* current_handler = nullptr;
thread_local std::atomic<Thread::State>* current_state = nullptr;
thread_local int unwinding_scope_count = 0;
std::atomic<std::new_handler> previous_new_handler = nullptr;
constexpr FatalError kOutOfMemory{ENOMEM, "out of memory"};

void handle_allocation_failure() {
  if (unwinding_scope_count == 0) contain_fatal_error(kOutOfMemory);
  if (const std::new_handler handler = previous_new_handler) return handler();
  throw std::bad_alloc();
}

void set_current_state(Thread::State state) {
  *current_state = state;
  current_state->notify_all();
}

void run_body(absl::AnyInvocable<void()>& body) {
  if (current_handler == nullptr) return body();  // A core dump then shows where the exception was thrown.
  try {
    body();
  } catch (...) {
    contain_fatal_error(describe_current_exception());
  }
}

}  // namespace

FatalErrorHandler* get_fatal_error_handler() { return current_handler; }

FatalError describe_current_exception() noexcept {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    return kOutOfMemory;
  } catch (const std::system_error& error) {
    return {error.code().value() > 0 ? error.code().value() : EIO, error.what()};
  } catch (const std::exception& error) {
    return {EIO, error.what()};
  } catch (...) {
    return {EIO, "unknown exception"};
  }
}

void contain_fatal_error(FatalError error) noexcept {
  if (current_handler == nullptr) return;
  current_handler->handle_fatal_error(error);
  set_current_state(Thread::State::kFailed);
  while (true) ::pause();
}

void contain_allocation_failures() {
  static std::once_flag is_installed;
  std::call_once(is_installed,
                 [] { previous_new_handler = std::set_new_handler(handle_allocation_failure); });
}

UnwindingScope::UnwindingScope() { ++unwinding_scope_count; }

UnwindingScope::~UnwindingScope() { --unwinding_scope_count; }

Thread::Thread(const char* name, absl::AnyInvocable<void()> body, FatalErrorHandler* handler)
    : state_(std::make_unique<std::atomic<State>>(State::kRunning)),
      thread_([name = std::string(name), body = std::move(body), handler, state = state_.get()]() mutable {
        current_handler = handler;
        current_state = state;
        // After dlopen, the first use of the exception state allocates it, and glibc aborts if that fails.
        static_cast<void>(std::current_exception());
        ::pthread_setname_np(::pthread_self(), name.c_str());
        run_body(body);
        set_current_state(State::kFinished);
      }) {}

void Thread::join() {
  if (!thread_.joinable()) return;
  wait_until_stopped();
  SHOAL_CHECK(*state_ == State::kFinished);
  thread_.join();
}

}  // namespace shoal
