// A callback that runs once for any number of requests, and not at all after its owner is destroyed.
#pragma once

#include <memory>
#include <utility>

#include "base/runtime/event_loop.h"

namespace shoal::raft {

class ScheduledCall {
 public:
  // `callback` may destroy this object.
  ScheduledCall(EventLoop& loop, Callback callback)
      : loop_(loop), state_(std::make_shared<State>(State{std::move(callback)})) {}
  ScheduledCall(const ScheduledCall&) = delete;
  ScheduledCall& operator=(const ScheduledCall&) = delete;
  ~ScheduledCall() { state_->is_scheduled = false; }

  // Runs the callback once the input that is already available has been handled.
  void schedule() {
    if (std::exchange(state_->is_scheduled, true)) return;
    loop_.defer([state = state_] {
      if (std::exchange(state->is_scheduled, false)) state->callback();
    });
  }

 private:
  struct State {
    Callback callback;
    bool is_scheduled = false;
  };

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

}  // namespace shoal::raft
