// Lets the watchdog revoke attribute timeouts while the mount's process is stopped or dead.
//
// That matters only if a thread has started a timeout late. Each use of a dentry follows a permission check
// of its directory, so no cached name is used either until the mount has answered a GETATTR.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/async.h"

namespace shoal {

// In memory that both processes share. It is zero at first.
struct SharedTimeouts {
  // The watchdog invalidates all nodes once the mount's next check is overdue by this much.
  static constexpr Duration kGracePeriod = 10ms;

  std::atomic<MonotonicTime> check_time;
  std::atomic<MonotonicTime> awaited_check_time;  // For an earlier one, the mount must wake the watchdog.
  std::atomic<std::size_t> slot_count;
  std::array<std::atomic<std::uint64_t>, std::size_t{1} << 20> node_ids;  // 0 in an unused slot.
};

// For the watchdog.
using InvalidateFunction = std::function<void(std::uint64_t node_id)>;
void invalidate_listed_nodes(const SharedTimeouts& shared, const InvalidateFunction& invalidate);
Task<> watch_check_times(EventLoop& loop, SharedTimeouts& shared, Notifier& woken,
                         InvalidateFunction invalidate);

// For the mount.
class TimeoutPublisher {
 public:
  using Registration = std::shared_ptr<std::atomic<std::uint64_t>>;

  TimeoutPublisher(SharedTimeouts& shared, std::function<void()> wake_watchdog)
      : shared_(shared), wake_watchdog_(std::move(wake_watchdog)) {}

  // Lists the node until the result is destroyed, which must precede this object's destruction. Returns null
  // if all slots are in use.
  Registration add_node(std::uint64_t node_id);
  // MonotonicTime::max() means that no check is scheduled.
  void set_check_time(MonotonicTime check_time);

 private:
  SharedTimeouts& shared_;
  std::function<void()> wake_watchdog_;
  std::vector<std::atomic<std::uint64_t>*> free_slots_;
};

}  // namespace shoal
