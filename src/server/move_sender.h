// The leader's work as the source of a move: it sends the slots' records, hands the slots off, and removes
// its copy. It resumes from the replicated state and the destination's progress after any failure.
#pragma once

#include "migration/scan_history.h"
#include "server/directory_time_reporter.h"
#include "server/file_use_log.h"
#include "server/leader_context.h"
#include "server/lease_manager.h"
#include "server/move_pacer.h"
#include "server/short_lease_manager.h"

namespace shoal {

class MoveSender {
 public:
  MoveSender(LeaderContext& context, LeaseManager& leases, ShortLeaseManager& short_leases,
             FileUseLog& file_uses, DirectoryTimeReporter& directory_times);

  // Starts the move if it is new, and waits briefly for its transfer.
  Task<Result<pb::MoveStatus>> run_move(const pb::SetRequest& request);
  // Call for every request. If it returns false, await wait_for_write_budget and repeat.
  bool try_reserve_write_budget(const pb::SetRequest& request, const std::vector<Bytes>& payloads);
  Task<> wait_for_write_budget() { return pacer_.wait_for_period(); }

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
  Task<> run_outgoing_moves();
  // Has no effect unless the set has been revived.
  Task<Status> adopt_missed_moves();
  Task<Status> send_batch(Transfer& transfer);
  // `batch_change_id` was the last change id when the last batch was built.
  bool is_ready_for_handoff(Transfer& transfer, std::uint64_t batch_change_id) const;
  Task<Status> hand_off(SlotSet slots);
  Task<Status> purge_batch();
  Task<Status> advance(pb::MovePhase phase);

  LeaderContext& context_;
  LeaseManager& leases_;
  ShortLeaseManager& short_leases_;
  FileUseLog& file_uses_;
  DirectoryTimeReporter& directory_times_;
  Notifier phase_changed_;
  MovePacer pacer_;
  bool is_paused_ = false;
  std::uint64_t exported_bytes_ = 0;
  std::uint64_t exported_bytes_at_start_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
