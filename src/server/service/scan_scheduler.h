// Shares the event loop between the requests that read many records, and the others (journal/fairness.md).
//
// Scans run in short slices, in round-robin order of their connections. While other requests arrive, scans
// get a third of the time. So a heartbeat or a small request waits for at most one slice.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/runtime/async.h"
#include "proto/set_service.pb.h"
#include "rpc/transport.h"
#include "state/namespace/set_state.h"

namespace shoal {

bool is_scan(SetState& state, const pb::SetRequest& request);

class ScanScheduler {
 public:
  explicit ScanScheduler(EventLoop& loop) : loop_(loop) {}

  // The caller's time until it next suspends counts as that of its scan.
  // Lowers the page size of `request` if both other scans and small requests compete with it.
  Task<> wait_for_turn(ConnectionId connection_id, pb::SetRequest& request);
  void record_small_request() { has_small_request_ = true; }

 private:
  Task<> run_slices();
  Promise<bool> take_next_waiter();

  EventLoop& loop_;
  absl::flat_hash_map<ConnectionId, std::deque<Promise<bool>>> waiters_;  // No queue is empty.
  std::deque<ConnectionId> connection_order_;                             // The keys of waiters_.
  std::optional<MonotonicTime> scan_start_time_;
  bool has_small_request_ = false;  // Since the last slice.
  MonotonicTime contention_expiry_ = MonotonicTime::min();
  TaskScope task_;
};

}  // namespace shoal
