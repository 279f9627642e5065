// Lets the caches above a session, such as a kernel's, delay the acknowledgement of a read lease's recall.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/runtime/task_scope.h"
#include "protocol/lease_key.h"

namespace shoal {

class RecallHooks {
 public:
  // It finishes once nothing answers from what was read under `key`. It runs for every recall, so also for a
  // key that the session does not hold, and several times at once for one key. It may also run when a lease
  // ends for another reason. The grantor does not wait for it beyond the lease's expiry.
  using Hook = std::function<Task<>(LeaseKey key)>;

  // Runs `hook` for as long as it exists. It must not outlive `hooks`.
  class Subscription {
   public:
    Subscription(RecallHooks& hooks, Hook hook);
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription();

   private:
    friend RecallHooks;

    RecallHooks& hooks_;
    Hook hook_;
    TaskScope tasks_;
  };

  // Starts every hook at once. Calls `acknowledge`, unless it is empty, when all have finished.
  void run_hooks(const LeaseKey& key, std::function<void()> acknowledge);
  // Calls `callback` as soon as no hook is running.
  void call_when_idle(std::function<void()> callback);
  // Then a cache that no hook reaches may answer until the leases expire.
  [[nodiscard]] bool has_ended_subscription() const { return has_ended_subscription_; }

 private:
  struct PendingRecall;
  Task<> wait_for_hook(Task<> hook, std::shared_ptr<PendingRecall> recall);

  bool has_ended_subscription_ = false;
  std::size_t running_count_ = 0;
  std::vector<std::function<void()>> idle_callbacks_;
  std::vector<Subscription*> subscriptions_;
};

}  // namespace shoal
