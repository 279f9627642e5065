// A one-shot channel from a callback to a coroutine on the same event loop.
// The first set_value wins. The waiter resumes from the loop, never inside set_value. Either side may be
// destroyed first; a Future whose value is never set stays suspended until its task is cancelled.
#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "base/runtime/event_loop.h"

namespace shoal {
namespace detail {

template <typename T>
struct FutureState {
  explicit FutureState(EventLoop& event_loop) : loop(event_loop) {}
  EventLoop& loop;
  std::optional<T> value;
  std::coroutine_handle<> waiter;
};

}  // namespace detail

template <typename T>
class [[nodiscard]] Future {
 public:
  explicit Future(std::shared_ptr<detail::FutureState<T>> state) : state_(std::move(state)) {}
  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) = delete;
  ~Future() {
    if (state_) state_->waiter = {};
  }

  [[nodiscard]] bool await_ready() const noexcept { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) noexcept { state_->waiter = waiter; }
  T await_resume() { return *std::move(state_->value); }

 private:
  std::shared_ptr<detail::FutureState<T>> state_;
};

// Copies of a Promise refer to the same Future.
template <typename T>
class Promise {
 public:
  explicit Promise(EventLoop& loop) : state_(std::make_shared<detail::FutureState<T>>(loop)) {}

  // Call at most once.
  Future<T> get_future() const { return Future<T>(state_); }
  [[nodiscard]] bool has_value() const { return state_->value.has_value(); }

  void set_value(T value) const {
    if (has_value()) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    state_->loop.post([state = state_] {
      if (state->waiter) std::exchange(state->waiter, {}).resume();
    });
  }

 private:
  std::shared_ptr<detail::FutureState<T>> state_;
};

}  // namespace shoal
