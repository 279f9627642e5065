#include "c_api/loop_thread.h"

#include <cerrno>
#include <cstdio>

// The linker redirects the library's calls of std::terminate here (cmake/library.cmake). Those include an
// exception that leaves a coroutine, a destructor or a noexcept function.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the names are the linker's.
extern "C" [[noreturn]] void __real__ZSt9terminatev() noexcept;
extern "C" [[noreturn]] void __wrap__ZSt9terminatev() noexcept {
  shoal::contain_fatal_error(std::current_exception() ? shoal::describe_current_exception()
                                                      : shoal::FatalError{EIO, "std::terminate was called"});
  __real__ZSt9terminatev();
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace shoal::c_api {

void LoopThread::Waiter::wake_once() {
  // The waiting thread may destroy this object before set_value returns.
  if (!is_woken.test_and_set()) std::promise<void>(std::move(wakeup)).set_value();
}

void LoopThread::post_and_wait(Callback callback, Waiter& waiter) {
  const std::future<void> wakeup = waiter.wakeup.get_future();
  throw_if_failed();
  get_loop().post_from_other_thread(std::move(callback));
  std::unique_lock lock(mutex_);
  if (!has_failed_) {
    waiters_.push_back(waiter);
    lock.unlock();
    wakeup.wait();
    lock.lock();
    waiters_.erase(waiters_.iterator_to(waiter));
  }
  lock.unlock();
  // Until then the task may use the caller's memory.
  if (has_failed_) thread_.wait_until_stopped();
}

Status LoopThread::post_callback(Callback callback) {
  SHOAL_TRY(check_process());
  throw_if_failed();
  get_loop().post_from_other_thread(std::move(callback));
  return {};
}

void LoopThread::throw_if_failed() const {
  if (has_failed_) throw ClientFailure(failure_);
}

Status LoopThread::check_process() const {
  if (::getpid() == process_id_) return {};
  return make_error(ErrorCode::kBadHandle, "the handle belongs to parent process {}", process_id_);
}

bool LoopThread::stop_loop() {
  get_loop().interrupt();
  thread_.wait_until_stopped();
  return !has_failed_;
}

void LoopThread::handle_fatal_error(FatalError error) noexcept {
  const std::scoped_lock lock(mutex_);
  if (has_failed_) return;
  failure_.error_number = error.error_number == ENOMEM ? ENOMEM : EIO;
  static_cast<void>(std::snprintf(failure_.message.data(), failure_.message.size(),
                                  "the client has failed permanently: %s", error.message));
  has_failed_ = true;
  get_loop().interrupt();
  for (Waiter& waiter : waiters_) waiter.wake_once();
}

}  // namespace shoal::c_api
