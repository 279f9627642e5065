// Orders the mutations that wait for space, so that later ones cannot take it from them. A mutation keeps its
// position while its client repeats it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "routing/call_age.h"
#include "state/namespace/set_state.h"

namespace shoal {

class SpaceWaitQueue {
 public:
  // Equal in all attempts of one mutation.
  using WaiterId = std::pair<std::uint64_t, std::uint64_t>;
  struct Waiter {
    WaiterId id;
    std::int64_t byte_count = 0;
    std::int64_t earlier_bytes = 0;  // Of the waiters before it. It follows removals within kUpdatePeriod.
    Timestamp start_clock = 0;
    std::uint64_t start_index = 0;  // The commit index at start_time.
    MonotonicTime start_time;
    MonotonicTime renewal_time;
  };

  static constexpr Duration kUpdatePeriod = 10ms;
  // Exceeds a client's pause between two attempts.
  static constexpr Duration kRenewalTimeout = kMaxOverloadDelay + 1s;

  // Appends the waiter unless it is in the queue. It is removed kRenewalTimeout after the last call.
  Waiter renew_waiter(WaiterId id, std::int64_t byte_count, MonotonicTime now, Timestamp clock,
                      std::uint64_t commit_index = 0);
  void remove_waiter(WaiterId id);
  std::int64_t get_total_bytes(MonotonicTime now);
  [[nodiscard]] bool contains(WaiterId id) const { return positions_.contains(id); }

 private:
  void update_waiters(MonotonicTime now);

  std::list<Waiter> waiters_;
  absl::flat_hash_map<WaiterId, std::list<Waiter>::iterator> positions_;
  std::int64_t total_bytes_ = 0;
  MonotonicTime update_time_;
};

}  // namespace shoal
