// The leader's work as the source of a move: it sends the slots' records, hands the slots off, and removes
// its copy. It resumes from the replicated state and the destination's progress after any failure.
#pragma once

#include "server/directories/directory_time_reporter.h"
#include "server/gc/file_use_log.h"
#include "server/leases/short_lease_manager.h"
#include "server/leases/watch_table.h"
#include "server/migration/move_pacer.h"
#include "server/service/leader_context.h"
#include "state/migration/scan_budget.h"

namespace shoal {

class MoveSender {
 public:
  MoveSender(LeaderContext& context, WatchTable& watches, ShortLeaseManager& short_leases,
             FileUseLog& file_uses, DirectoryTimeReporter& directory_times);

  // Starts the move if it is new, and cancels it if so ordered, and waits briefly for its end.
  Task<Result<pb::MoveStatus>> run_move(const pb::SetRequest& request);
  // Call for every request. If it returns false, await wait_for_write_budget and repeat.
  bool try_reserve_write_budget(const pb::SetRequest& request, const std::vector<Bytes>& payloads);
  Task<> wait_for_write_budget() { return pacer_.wait_for_period(); }

  // Fails with kUnavailable if `request` names a slot, and a revival may have lost the handoff of any slot.
  [[nodiscard]] Status check_ownership_is_known(const pb::SetRequest& request) const;

  // True if the outgoing move has been handed off, and no reply shows that its destination has taken over.
  [[nodiscard]] bool has_undelivered_handoff() const {
    return is_in_phase(pb::MOVE_PHASE_HANDED_OFF) && !transfer_.is_taken_over;
  }
  [[nodiscard]] std::uint64_t get_exported_bytes() const { return exported_bytes_; }

 private:
  // The state of sending one move in this term.
  struct Transfer {
    std::uint64_t move_epoch = 0;
    pb::ImportProgress progress;
    ScanHistory scan_history;
    ScanBudget scan_budget;
    Status last_batch_status;
    bool is_taken_over = false;  // The destination serves the slots, but a voter of it may lack them.
    std::optional<MonotonicTime> handoff_time;  // When this leader last proposed the handoff.
    // The unsent changes after the last batch that did not catch up, and how often they have not decreased.
    std::uint64_t backlog_change_count = UINT64_MAX;
    int backlog_growth_count = 0;
  };

  [[nodiscard]] bool is_transferred(const pb::Move& move) const;
  [[nodiscard]] bool is_paused() const {
    return context_.loop.now() >= copy_deadline_ || context_.is_fenced();
  }
  // True if the change log may take over 1/32 of the capacity. Only the end of the move removes it.
  [[nodiscard]] bool is_change_log_full() const;
  [[nodiscard]] bool is_in_phase(pb::MovePhase phase) const;
  Task<Status> apply_order(const pb::SetRequest& request);
  Task<> run_outgoing_moves();
  // These two have no effect unless the set has been revived.
  Task<Status> adopt_missed_moves();
  // Succeeds once the log records that no other set can own a slot that this set's state has.
  Task<Status> verify_ownership();
  // Asks the destination of `move` whether it has taken over, and if so logs the handoff again.
  Task<Status> recover_lost_handoff(pb::Move move);
  // Keeps the copy of the slots, since a revival of the destination may lose its own.
  Task<Status> repeat_handoff(pb::Move move);
  Task<Status> send_batch();
  // True once a second replica has computed the same MoveChecksum, and for a move without one.
  [[nodiscard]] bool is_checksum_confirmed() const;
  // Adds one page to the MoveChecksum, and confirms it if it is complete.
  Task<Status> extend_checksum();
  // Cancels the move if it is still copying. Otherwise the copy is repeated.
  void handle_failed_verification(Error error);
  // Makes run_outgoing_moves cancel the outgoing move. The status shows `error` as the reason.
  void cancel_move(Error error);
  // `batch_change_id` was the last change id when the last batch was built.
  Task<Status> try_hand_off(SlotSet slots, std::uint64_t batch_change_id);
  // Ends the limits on mutations and leases that lead up to a handoff.
  void remove_client_limits();
  Task<Status> purge_batch();
  Task<Status> advance(pb::MovePhase phase);

  LeaderContext& context_;
  WatchTable& watches_;
  ShortLeaseManager& short_leases_;
  FileUseLog& file_uses_;
  DirectoryTimeReporter& directory_times_;
  Notifier phase_changed_;
  MovePacer pacer_;
  Transfer transfer_;
  // A leader knows neither the pause nor the rate limit without a recent order.
  MonotonicTime copy_deadline_;
  MonotonicTime pause_time_;  // As copy_deadline_, but a new leader first waits for an order.
  bool has_stopped_grants_ = false;
  std::uint64_t min_copying_epoch_ = 0;  // An earlier move is cancelled, unless it has been handed off.
  std::uint64_t confirmed_checksum_epoch_ = 0;
  // The epoch of the last move that this leader cancelled by itself, and the reason.
  std::pair<std::uint64_t, Status> cancellation_;
  std::uint64_t exported_bytes_ = 0;
  std::uint64_t exported_bytes_at_start_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
