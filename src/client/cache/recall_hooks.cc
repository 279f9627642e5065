#include "client/cache/recall_hooks.h"

namespace shoal {

struct RecallHooks::PendingRecall {
  void finish_hook() {
    if (--pending_count == 0 && acknowledge) acknowledge();
  }

  std::size_t pending_count = 0;
  std::function<void()> acknowledge;
};

Task<> RecallHooks::wait_for_hook(Task<> hook, std::shared_ptr<PendingRecall> recall) {
  ++running_count_;
  co_await hook;
  recall->finish_hook();
  if (--running_count_ != 0) co_return;
  for (const std::function<void()>& callback : std::exchange(idle_callbacks_, {})) callback();
}

void RecallHooks::call_when_idle(std::function<void()> callback) {
  if (running_count_ == 0) return callback();
  idle_callbacks_.push_back(std::move(callback));
}

RecallHooks::Subscription::Subscription(RecallHooks& hooks, Hook hook)
    : hooks_(hooks), hook_(std::move(hook)) {
  hooks_.subscriptions_.push_back(this);
}

RecallHooks::Subscription::~Subscription() {
  std::erase(hooks_.subscriptions_, this);
  hooks_.has_ended_subscription_ = true;
}

void RecallHooks::run_hooks(const LeaseKey& key, std::function<void()> acknowledge) {
  const auto recall =
      std::make_shared<PendingRecall>(PendingRecall{subscriptions_.size() + 1, std::move(acknowledge)});
  for (Subscription* subscription : subscriptions_)
    subscription->tasks_.spawn(wait_for_hook(subscription->hook_(key), recall));
  recall->finish_hook();
}

}  // namespace shoal
