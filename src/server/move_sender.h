// The leader's work as the source of a move: it sends the slots' records, hands the slots off, and removes
// its copy. It resumes from the replicated state and the destination's progress after any failure.
#pragma once

#include "migration/scan_history.h"
#include "server/leader_context.h"
#include "server/lease_manager.h"

namespace shoal {

class MoveSender {
 public:
  MoveSender(LeaderContext& context, LeaseManager& leases);

  // Starts the move if it is new, and waits briefly for its transfer.
  Task<Result<pb::MoveStatus>> run_move(const pb::SetRequest& request);
  // Counts foreground requests; a busy set gives migration a smaller share of its time.
  void count_request() { ++request_count_; }

  [[nodiscard]] std::uint64_t get_exported_bytes() const { return exported_bytes_; }

 private:
  // The state of sending one move in this term.
  struct Transfer {
    pb::ImportProgress progress;
    ScanHistory scan_history;
    std::uint64_t smallest_backlog = UINT64_MAX;
    int stalled_batch_count = 0;
  };

  [[nodiscard]] bool is_transferred(const pb::Move& move) const;
  [[nodiscard]] bool is_recorded(const pb::Move& move) const;
  [[nodiscard]] std::uint64_t get_scan_batch_bytes() const;
  Task<> run_outgoing_moves();
  Task<Status> send_batch(Transfer& transfer);
  bool is_ready_for_handoff(Transfer& transfer) const;
  Task<Status> hand_off(SlotSet slots);
  Task<Status> purge_batch();
  Task<Status> advance(pb::MovePhase phase);
  // Sleeps after a batch that started at `start_time`, to keep to the rate limit and the share of time.
  Task<> throttle(MonotonicTime start_time, std::uint64_t start_request_count, std::uint64_t byte_count);

  LeaderContext& context_;
  LeaseManager& leases_;
  Notifier phase_changed_;
  bool is_paused_ = false;
  std::uint64_t max_bytes_per_second_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t exported_bytes_ = 0;
  std::uint64_t exported_bytes_at_start_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
