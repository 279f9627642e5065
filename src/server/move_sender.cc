#include "server/move_sender.h"

#include <algorithm>

#include "migration/export_batch.h"

namespace shoal {
namespace {

constexpr Duration kReplyDelay = 500ms;
constexpr Duration kRetryDelay = 50ms;
// A batch is one log entry at the destination; its size determines how long it delays other commits.
constexpr std::uint64_t kMaxBatchBytes = kMiB;
// Under a rate limit, batches shrink so that the rate is even.
constexpr std::uint64_t kMinBatchBytes = 4 * kKiB;
constexpr std::uint64_t kLimitedBatchesPerSecond = 10;
// The slots are unavailable while this many changes are sent.
constexpr std::uint64_t kHandoffBacklog = 1024;
// If writes outrun the copy for this many batches, the handoff stops them.
constexpr int kMaxStalledBatchCount = 64;
// A set that serves this many requests during one batch is busy, and rests for as long as the batch took.
// Batches take longer when the sets are loaded, so the rate follows foreground latency.
constexpr std::uint64_t kBusyRequestCount = 8;

}  // namespace

MoveSender::MoveSender(LeaderContext& context, LeaseManager& leases)
    : context_(context), leases_(leases), phase_changed_(context.loop) {
  tasks_.spawn(run_outgoing_moves());
}

bool MoveSender::is_transferred(const pb::Move& move) const {
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (outgoing && outgoing->move().epoch() == move.epoch())
    return outgoing->phase() == pb::MOVE_PHASE_TRANSFERRED;
  return context_.moves.has_passed(move);
}

bool MoveSender::is_recorded(const pb::Move& move) const {
  bool is_recorded = true;
  context_.layout.get_slot_map().visit(
      SlotSet(move.slots()), [&](Interval /*slots*/, const SlotOwner& owner) {
        is_recorded &= owner.epoch > move.epoch() || (owner.epoch == move.epoch() && owner.version != 0);
      });
  return is_recorded;
}

Task<Result<pb::MoveStatus>> MoveSender::run_move(const pb::SetRequest& request) {
  const pb::Move& move = request.run_move().move();
  is_paused_ = request.run_move().paused();
  max_bytes_per_second_ = request.run_move().max_bytes_per_second();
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

Task<> MoveSender::run_outgoing_moves() {
  Transfer transfer;
  while (true) {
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

bool MoveSender::is_ready_for_handoff(Transfer& transfer) const {
  if (!transfer.progress.scan_finished()) return false;
  const std::uint64_t last_change_id = context_.moves.get_last_change_id();
  const std::uint64_t backlog = last_change_id - std::min(last_change_id, transfer.progress.change_id());
  transfer.stalled_batch_count = backlog < transfer.smallest_backlog ? 0 : transfer.stalled_batch_count + 1;
  transfer.smallest_backlog = std::min(transfer.smallest_backlog, backlog);
  return backlog <= kHandoffBacklog || transfer.stalled_batch_count >= kMaxStalledBatchCount;
}

std::uint64_t MoveSender::get_scan_batch_bytes() const {
  if (max_bytes_per_second_ == 0) return kMaxBatchBytes;
  return std::clamp(max_bytes_per_second_ / kLimitedBatchesPerSecond, kMinBatchBytes, kMaxBatchBytes);
}

Task<Status> MoveSender::send_batch(Transfer& transfer) {
  const MonotonicTime start_time = context_.loop.now();
  const std::uint64_t start_request_count = request_count_;
  const bool is_scanning = !transfer.progress.scan_finished();
  ExportBatch output =
      build_export_batch(context_.state, context_.moves, transfer.scan_history, transfer.progress,
                         is_scanning ? get_scan_batch_bytes() : kMaxBatchBytes);
  output.batch.mutable_next()->set_batch_id(context_.loop.generate_random());
  transfer.scan_history.begin_batch(output.batch, context_.moves.get_last_change_id());
  SHOAL_CO_ASSIGN(std::vector<Bytes> payloads,
                  co_await context_.state.store.read_blobs(std::move(output.blobs)));
  const pb::ReplicaSet destination = output.batch.move().destination();
  context_.layout.merge_set(destination);
  pb::SetRequest request;
  *request.mutable_import_batch() = std::move(output.batch);
  const SetReply reply =
      co_await context_.router.call_set(destination.id(), std::move(request), std::move(payloads));
  SHOAL_CO_TRY(reply.get_status());
  exported_bytes_ += output.byte_count;

  if (reply.response.move_status().transferred()) co_return co_await advance(pb::MOVE_PHASE_TRANSFERRED);
  transfer.progress = reply.response.move_status().progress();
  transfer.scan_history.finish_batch(transfer.progress);
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (!outgoing || outgoing->phase() != pb::MOVE_PHASE_COPYING) co_return {};
  // Changes are sent at full speed: a limit below the rate of writes would keep the move from finishing.
  if (is_scanning) {
    co_await throttle(start_time, start_request_count, output.byte_count);
  } else if (is_ready_for_handoff(transfer)) {
    co_return co_await hand_off(SlotSet(outgoing->move().slots()));
  }
  co_return {};
}

Task<Status> MoveSender::hand_off(SlotSet slots) {
  // The changes that were made during the recalls are sent first.
  if (co_await leases_.drain(std::move(slots))) co_return {};
  const Status status = co_await advance(pb::MOVE_PHASE_HANDED_OFF);
  leases_.resume_grants();
  co_return status;
}

Task<Status> MoveSender::purge_batch() {
  // Until then, the move's record is what tells clients the destination's servers.
  if (!is_recorded(context_.moves.get_outgoing()->move())) co_return ErrorCode::kUnavailable;
  const MonotonicTime start_time = context_.loop.now();
  const std::uint64_t start_request_count = request_count_;
  SHOAL_CO_TRY(co_await advance(pb::MOVE_PHASE_TRANSFERRED));
  co_await throttle(start_time, start_request_count, 0);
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

Task<> MoveSender::throttle(MonotonicTime start_time, std::uint64_t start_request_count,
                            std::uint64_t byte_count) {
  EventLoop& loop = context_.loop;
  if (request_count_ - start_request_count >= kBusyRequestCount) {
    co_await sleep_for(loop, std::min<Duration>(loop.now() - start_time, 100ms));
  }
  // Each request of the controller ends the wait, because it may carry another limit.
  while (max_bytes_per_second_ != 0) {
    const Duration delay =
        start_time + Duration(Duration(1s).count() * byte_count / max_bytes_per_second_) - loop.now();
    if (delay <= 0s) break;
    co_await phase_changed_.wait_for(delay);
  }
}

}  // namespace shoal
