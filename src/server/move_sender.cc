#include "server/move_sender.h"

#include <algorithm>

#include "migration/export_batch.h"
#include "migration/missed_moves.h"

namespace shoal {
namespace {

constexpr Duration kReplyDelay = 500ms;
constexpr Duration kRetryDelay = 50ms;
// The slots are unavailable while this many changes are sent.
constexpr std::uint64_t kHandoffBacklog = 1024;
// If small writes outrun the copy for this many batches, the handoff stops them.
constexpr int kMaxStalledBatchCount = 64;

}  // namespace

MoveSender::MoveSender(LeaderContext& context, LeaseManager& leases, ShortLeaseManager& short_leases,
                       FileUseLog& file_uses, DirectoryTimeReporter& directory_times)
    : context_(context),
      leases_(leases),
      short_leases_(short_leases),
      file_uses_(file_uses),
      directory_times_(directory_times),
      phase_changed_(context.loop),
      pacer_(context.loop) {
  tasks_.spawn(run_outgoing_moves());
}

bool MoveSender::is_transferred(const pb::Move& move) const {
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (outgoing && outgoing->move().epoch() == move.epoch())
    return outgoing->phase() == pb::MOVE_PHASE_TRANSFERRED;
  return context_.moves.has_passed(move);
}

Task<Result<pb::MoveStatus>> MoveSender::run_move(const pb::SetRequest& request) {
  const pb::Move& move = request.run_move().move();
  is_paused_ = request.run_move().paused();
  pacer_.set_rate_limit(request.run_move().max_bytes_per_second());
  if (!context_.moves.get_outgoing() && !is_transferred(move)) {
    pb::SetCommand command;
    *command.mutable_request() = request;
    SHOAL_CO_TRY(to_status((co_await context_.propose(command)).outcome()));
    exported_bytes_at_start_ = exported_bytes_;
  }
  phase_changed_.notify_all();
  const MonotonicTime deadline = context_.loop.now() + kReplyDelay;
  while (!is_transferred(move) && context_.loop.now() < deadline) {
    const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
    if (!outgoing) co_return ErrorCode::kConflict;
    co_await phase_changed_.wait_for(deadline - context_.loop.now());
  }
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (!is_transferred(move) && (!outgoing || outgoing->move().epoch() != move.epoch()))
    co_return ErrorCode::kConflict;
  pb::MoveStatus status;
  status.set_transferred(is_transferred(move));
  status.set_copied_bytes(exported_bytes_ - exported_bytes_at_start_);
  co_return status;
}

bool MoveSender::try_reserve_write_budget(const pb::SetRequest& request, const std::vector<Bytes>& payloads) {
  if (!request.has_slot()) return true;
  pacer_.count_request();
  return payloads.empty() || !context_.moves.is_copying(request.slot()) ||
         pacer_.try_reserve_bytes(payloads.front().size());
}

Task<> MoveSender::run_outgoing_moves() {
  Transfer transfer;
  while (true) {
    if (!co_await adopt_missed_moves()) {
      co_await sleep_for(context_.loop, kRetryDelay);
      continue;
    }
    const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
    if (!outgoing || (is_paused_ && outgoing->phase() == pb::MOVE_PHASE_COPYING)) {
      // A move that an earlier request proposed may be applied without waking this task.
      co_await phase_changed_.wait_for(5s);
      continue;
    }
    const bool is_purging = outgoing->phase() == pb::MOVE_PHASE_TRANSFERRED;
    if (is_purging) transfer = {};
    if (const Status status = co_await (is_purging ? purge_batch() : send_batch(transfer)); !status) {
      co_await sleep_for(context_.loop, kRetryDelay);
    }
  }
}

Task<Status> MoveSender::adopt_missed_moves() {
  const std::uint64_t revival_version = context_.log.get_revival_version();
  if (revival_version == 0) co_return {};
  pb::SetCommand command;
  *command.mutable_adopt_moves() = find_missed_moves(context_.state, context_.moves, context_.layout);
  // Any command records the revival in the state, from which the batches take it.
  if (command.adopt_moves().moves().empty() &&
      context_.state.get_counters().revival_version() >= revival_version)
    co_return {};
  co_return to_status((co_await context_.propose(command)).outcome());
}

bool MoveSender::is_ready_for_handoff(Transfer& transfer, std::uint64_t batch_change_id) const {
  if (!transfer.progress.scan_finished()) return false;
  const std::uint64_t last_change_id = context_.moves.get_last_change_id();
  const std::uint64_t backlog = last_change_id - std::min(last_change_id, transfer.progress.change_id());
  transfer.stalled_batch_count = backlog < transfer.smallest_backlog ? 0 : transfer.stalled_batch_count + 1;
  transfer.smallest_backlog = std::min(transfer.smallest_backlog, backlog);
  // A change can be a chunk, so the count alone does not bound the backlog. One period's writes do.
  const bool has_caught_up = transfer.progress.change_id() >= batch_change_id && backlog <= kHandoffBacklog;
  return has_caught_up || transfer.stalled_batch_count >= kMaxStalledBatchCount;
}

Task<Status> MoveSender::send_batch(Transfer& transfer) {
  pacer_.begin_batch();
  const bool is_scanning = !transfer.progress.scan_finished();
  const bool is_handed_off = context_.moves.get_outgoing()->phase() == pb::MOVE_PHASE_HANDED_OFF;
  const std::uint64_t last_change_id = context_.moves.get_last_change_id();
  SHOAL_CO_ASSIGN(
      ExportBatch output,
      build_export_batch(context_.state, context_.moves, transfer.scan_history, transfer.progress,
                         is_handed_off ? MovePacer::kMaxBatchBytes : pacer_.get_batch_bytes(is_scanning)));
  output.batch.mutable_next()->set_batch_id(context_.loop.generate_random());
  transfer.scan_history.begin_batch(output.batch, last_change_id);
  SHOAL_CO_ASSIGN(std::vector<Bytes> payloads,
                  co_await context_.state.store.read_blobs(std::move(output.blobs)));
  const pb::ReplicaSet destination = output.batch.move().destination();
  context_.layout.merge_set(destination);
  pb::SetRequest request;
  if (output.batch.has_handoff()) {
    if (auto uses = file_uses_.export_uses(SlotSet(output.batch.move().slots()), destination.id()))
      *request.mutable_moved_file_uses() = *std::move(uses);
  }
  *request.mutable_import_batch() = std::move(output.batch);
  const SetReply reply =
      co_await context_.router.call_set(destination.id(), std::move(request), std::move(payloads));
  SHOAL_CO_TRY(reply.get_status());
  exported_bytes_ += output.byte_count;

  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (reply.response.move_status().transferred()) {
    if (outgoing && outgoing->phase() == pb::MOVE_PHASE_COPYING) {
      // A revival has lost the handoff.
      pb::SetCommand command;
      *command.mutable_adopt_moves()->add_moves() = outgoing->move();
      co_return to_status((co_await context_.propose(command)).outcome());
    }
    // A set without slots may be removed, and its deferred reports with it.
    if (context_.state.get_owned_slots().empty()) co_await directory_times_.wait_until_reported();
    co_return co_await advance(pb::MOVE_PHASE_TRANSFERRED);
  }
  transfer.progress = reply.response.move_status().progress();
  transfer.scan_history.finish_batch(transfer.progress);
  if (!outgoing || outgoing->phase() != pb::MOVE_PHASE_COPYING) co_return {};
  pacer_.finish_batch(is_scanning);
  // Changes are sent at full speed: a limit below the rate of writes would keep the move from finishing.
  if (is_scanning) {
    co_await pacer_.throttle(output.byte_count);
  } else if (is_ready_for_handoff(transfer, last_change_id)) {
    co_return co_await hand_off(SlotSet(outgoing->move().slots()));
  }
  co_return {};
}

Task<Status> MoveSender::hand_off(SlotSet slots) {
  // The changes that were made during the recalls are sent first.
  const bool had_short_leases = co_await short_leases_.drain(ShortLeaseManager::Transfer::kHandoff, slots);
  if (had_short_leases) co_return {};
  if (co_await leases_.drain(std::move(slots))) co_return {};
  const Status status = co_await advance(pb::MOVE_PHASE_HANDED_OFF);
  leases_.resume_grants();
  short_leases_.resume_grants(ShortLeaseManager::Transfer::kHandoff);
  pacer_.remove_write_limit();
  co_return status;
}

Task<Status> MoveSender::purge_batch() {
  // Until then, the move's record is what tells clients the destination's servers.
  if (!context_.layout.has_recorded(context_.moves.get_outgoing()->move())) co_return ErrorCode::kUnavailable;
  pacer_.begin_batch();
  SHOAL_CO_TRY(co_await advance(pb::MOVE_PHASE_TRANSFERRED));
  co_await pacer_.throttle(0);
  co_return {};
}

Task<Status> MoveSender::advance(pb::MovePhase phase) {
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (!outgoing) co_return {};
  const pb::MovePhase previous_phase = outgoing->phase();
  pb::SetCommand command;
  command.mutable_advance_move()->set_epoch(outgoing->move().epoch());
  command.mutable_advance_move()->set_phase(phase);
  const pb::SetResponse response = co_await context_.propose(command);
  if (!outgoing || outgoing->phase() != previous_phase) phase_changed_.notify_all();
  co_return to_status(response.outcome());
}

}  // namespace shoal
