#include "server/migration/move_sender.h"

#include <algorithm>

#include "state/migration/export_blobs.h"
#include "state/migration/missed_moves.h"

namespace shoal {
namespace {

constexpr Duration kReplyDelay = 500ms;
// The controller repeats its order after each reply. One that cannot reach this set may have been paused.
constexpr Duration kOrderLifetime = 3s;
constexpr Duration kRetryDelay = 50ms;
// These change far fewer records than a batch carries. The records can still exceed its bytes, so the count
// is halved, down to 1, whenever the backlog does not shrink.
constexpr int kMaxHalvingCount = 6;
constexpr std::uint64_t kMaxMutationCountPerBatch = std::uint64_t{1} << kMaxHalvingCount;
// Handles cannot be renewed here after the handoff, so the recorded uses of files soon become incomplete.
constexpr Duration kMaxFileUseDelay = 2s;
// A change takes up to about 256 bytes, and typically 30.
constexpr std::uint64_t kCapacityBytesPerChange = std::uint64_t{32} * 256;

}  // namespace

MoveSender::MoveSender(LeaderContext& context, WatchTable& watches, ShortLeaseManager& short_leases,
                       FileUseLog& file_uses, DirectoryTimeReporter& directory_times)
    : context_(context),
      watches_(watches),
      short_leases_(short_leases),
      file_uses_(file_uses),
      directory_times_(directory_times),
      phase_changed_(context.loop),
      pacer_(context.loop),
      pause_time_(context.loop.now() + 2 * kOrderLifetime) {
  tasks_.spawn(run_outgoing_moves());
}

bool MoveSender::is_transferred(const pb::Move& move) const {
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (outgoing && outgoing->move().epoch() == move.epoch())
    return outgoing->phase() == pb::MOVE_PHASE_TRANSFERRED;
  return context_.moves.has_passed(move);
}

bool MoveSender::is_change_log_full() const {
  return context_.moves.get_last_change_id() > context_.log.get_space().total_bytes / kCapacityBytesPerChange;
}

bool MoveSender::is_in_phase(pb::MovePhase phase) const {
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  return outgoing && outgoing->phase() == phase;
}

Task<Status> MoveSender::apply_order(const pb::SetRequest& request) {
  const pb::Move& move = request.run_move().move();
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  // A source has one recorded move at a time. An earlier one still copies only if a revival has lost its end.
  if (move.epoch() >= context_.state.get_counters().min_move_epoch())
    min_copying_epoch_ = std::max(min_copying_epoch_, move.epoch());
  if (move.has_cancellation()) min_copying_epoch_ = std::max(min_copying_epoch_, move.epoch() + 1);
  SHOAL_CO_ASSIGN(const bool is_cancelled, context_.moves.is_cancelled(move));
  if (!outgoing && !is_transferred(move) && !is_cancelled) {
    pb::SetCommand command;
    *command.mutable_request() = request;
    SHOAL_CO_TRY(to_status((co_await context_.propose(command)).outcome()));
    exported_bytes_at_start_ = exported_bytes_;
  }
  co_return {};
}

Task<Result<pb::MoveStatus>> MoveSender::run_move(const pb::SetRequest& request) {
  const pb::Move& move = request.run_move().move();
  copy_deadline_ = context_.loop.now() + (request.run_move().paused() ? Duration::zero() : kOrderLifetime);
  pause_time_ = copy_deadline_;
  pacer_.set_rate_limit(is_change_log_full() ? 0 : request.run_move().max_bytes_per_second());
  SHOAL_CO_TRY(co_await apply_order(request));
  phase_changed_.notify_all();
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  pb::MoveStatus status;
  SHOAL_CO_ASSIGN(const bool is_cancelled, context_.moves.is_cancelled(move));
  status.set_is_cancelled(is_cancelled && !is_transferred(move));
  if (status.is_cancelled()) {
    if (cancellation_.first == move.epoch())
      set_status(*status.mutable_last_batch_outcome(), cancellation_.second);
    co_return status;
  }
  const MonotonicTime deadline = context_.loop.now() + kReplyDelay;
  while (!is_transferred(move) && outgoing && context_.loop.now() < deadline)
    co_await phase_changed_.wait_for(deadline - context_.loop.now());
  if (!is_transferred(move) && (!outgoing || outgoing->move().epoch() != move.epoch()))
    co_return ErrorCode::kConflict;
  status.set_transferred(is_transferred(move));
  status.set_is_handed_off(has_undelivered_handoff());
  status.set_copied_bytes(exported_bytes_ - exported_bytes_at_start_);
  set_status(*status.mutable_last_batch_outcome(), transfer_.last_batch_status);
  co_return status;
}

bool MoveSender::try_reserve_write_budget(const pb::SetRequest& request, const std::vector<Bytes>& payloads) {
  if (!request.has_slot()) return true;
  pacer_.count_request();
  const bool is_mutation = !payloads.empty() || request.has_retry_id();
  // Extended attributes, ACLs and symbolic links are fields of `request`, not payloads.
  return !is_mutation || !context_.moves.is_copying(request.slot()) ||
         pacer_.try_reserve_mutation(request.ByteSizeLong() +
                                     (payloads.empty() ? 0 : payloads.front().size()));
}

// A request can read slots that it does not name, as a path resolution does.
Status MoveSender::check_ownership_is_known(const pb::SetRequest& request) const {
  if (context_.is_ownership_verified() || get_request_slots(request).empty()) return {};
  return make_error(ErrorCode::kUnavailable, "replica set {} was revived, and may have handed off slots",
                    context_.state.get_set_id());
}

Task<Status> MoveSender::verify_ownership() {
  if (context_.is_ownership_verified()) co_return {};
  const std::uint64_t revival_version = context_.log.get_revival_version();
  // An earlier layout may lack moves. A restored store publishes none before it has asked every set.
  const pb::ReplicaSet* set = context_.layout.find_set(context_.state.get_set_id());
  if (context_.layout.get_version() < revival_version || set == nullptr) co_return ErrorCode::kUnavailable;
  const pb::Move move_at_revival = set->move_at_revival();
  SHOAL_CO_TRY(co_await adopt_missed_moves());
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (is_in_phase(pb::MOVE_PHASE_COPYING) && outgoing->move().epoch() < revival_version)
    SHOAL_CO_TRY(co_await recover_lost_handoff(outgoing->move()));
  if (move_at_revival.epoch() != 0) SHOAL_CO_TRY(co_await recover_lost_handoff(move_at_revival));
  transfer_.last_batch_status = {};
  pb::SetCommand command;
  command.mutable_adopt_moves();
  co_return to_status((co_await context_.propose(command)).outcome());
}

Task<Status> MoveSender::recover_lost_handoff(pb::Move move) {
  SHOAL_CO_ASSIGN(const bool is_cancelled, context_.moves.is_cancelled(move));
  if (is_cancelled || context_.moves.has_passed(move)) co_return {};
  context_.layout.merge_set(move.destination());
  // A layout that has the removal also has every finished move to that set.
  if (context_.layout.is_removed(move.destination().id()) && !context_.layout.has_recorded(move)) {
    const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
    if (!outgoing || outgoing->move().epoch() != move.epoch()) co_return {};
    co_return co_await advance(pb::MOVE_PHASE_CANCELLED);
  }
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = co_await context_.router.call_set(move.destination().id(), std::move(request));
  transfer_.last_batch_status = reply.get_status();
  SHOAL_CO_TRY(reply.get_status());
  if (!has_taken_over(reply.response.description().identity().assignments(), move)) co_return {};
  co_return co_await repeat_handoff(std::move(move));
}

Task<Status> MoveSender::repeat_handoff(pb::Move move) {
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  while (outgoing && outgoing->move().epoch() != move.epoch()) {
    if (is_in_phase(pb::MOVE_PHASE_COPYING)) SHOAL_CO_TRY(co_await advance(pb::MOVE_PHASE_CANCELLED));
    SHOAL_CO_TRY(co_await purge_batch());
  }
  pb::SetCommand command;
  *command.mutable_request()->mutable_run_move()->mutable_move() = move;
  SHOAL_CO_TRY(to_status((co_await context_.propose(command)).outcome()));
  command.Clear();
  command.mutable_advance_move()->set_epoch(move.epoch());
  command.mutable_advance_move()->set_phase(pb::MOVE_PHASE_HANDED_OFF);
  co_return to_status((co_await context_.propose(command)).outcome());
}

Task<> MoveSender::run_outgoing_moves() {
  while (true) {
    Status status = co_await verify_ownership();
    if (status) status = co_await adopt_missed_moves();
    // The fence stops the batches, whose reply would show a handoff that the election has dropped.
    if (status && context_.state.get_identity().has_uncertain_after() && is_in_phase(pb::MOVE_PHASE_COPYING))
      status = co_await recover_lost_handoff(context_.moves.get_outgoing()->move());
    if (!status) {
      co_await sleep_for(context_.loop, kRetryDelay);
      continue;
    }
    const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
    const bool is_copying = is_in_phase(pb::MOVE_PHASE_COPYING);
    if (!is_copying || is_paused() || !transfer_.last_batch_status) remove_client_limits();
    if (is_copying && !context_.moves.get_checksum()) {
      cancel_move(
          make_error(ErrorCode::kConflict, "it began before the upgrade, so its copy cannot be verified"));
    }
    if (is_copying && context_.loop.now() >= pause_time_ && !context_.is_fenced() && is_change_log_full()) {
      cancel_move(make_error(ErrorCode::kNoSpace,
                             "its log of changes grew too long during a pause: change_count={}",
                             context_.moves.get_last_change_id()));
    }
    const bool must_cancel = is_copying && outgoing->move().epoch() < min_copying_epoch_;
    if (!outgoing || (is_paused() && is_copying && !must_cancel)) {
      transfer_.last_batch_status = {};
      // A move that an earlier request proposed may be applied without waking this task.
      co_await phase_changed_.wait_for(5s);
      continue;
    }
    if (must_cancel) {
      status = co_await advance(pb::MOVE_PHASE_CANCELLED);
    } else if (outgoing->phase() >= pb::MOVE_PHASE_TRANSFERRED) {
      transfer_ = {};
      status = co_await purge_batch();
    } else {
      status = co_await send_batch();
      transfer_.last_batch_status = status;
      if (status.code() == ErrorCode::kCorruption) handle_failed_verification(status.error());
    }
    if (!status) co_await sleep_for(context_.loop, kRetryDelay);
  }
}

Task<Status> MoveSender::adopt_missed_moves() {
  if (context_.log.get_revival_version() == 0 && context_.log.get_uncertain_election_term() == 0)
    co_return {};
  pb::SetCommand command;
  *command.mutable_adopt_moves() = find_missed_moves(context_.state, context_.moves, context_.layout);
  if (command.adopt_moves().moves().empty()) co_return {};
  co_return to_status((co_await context_.propose(command)).outcome());
}

bool MoveSender::is_checksum_confirmed() const {
  return !context_.moves.get_checksum() ||
         context_.moves.get_outgoing()->move().epoch() == confirmed_checksum_epoch_;
}

Task<Status> MoveSender::extend_checksum() {
  const std::uint64_t epoch = context_.moves.get_outgoing()->move().epoch();
  const std::uint64_t previous_index = context_.log.get_commit_index();
  pb::SetCommand command;
  command.mutable_advance_move()->set_epoch(epoch);
  command.mutable_advance_move()->set_extends_checksum(true);
  SHOAL_CO_TRY(to_status((co_await context_.propose(command)).outcome()));
  const std::optional<pb::MoveChecksum>& checksum = context_.moves.get_checksum();
  if (!checksum) co_return ErrorCode::kConflict;
  if (!checksum->is_complete()) co_return {};
  // After the handoff nobody serves the slots, so one voter that is down must not block the move.
  const WriteQuorum quorum =
      is_in_phase(pb::MOVE_PHASE_COPYING) ? WriteQuorum::kIndependent : WriteQuorum::kAnyTwo;
  SHOAL_CO_TRY(co_await context_.log.confirm_writes(previous_index, quorum));
  confirmed_checksum_epoch_ = epoch;
  co_return {};
}

void MoveSender::handle_failed_verification(Error error) {
  context_.log.report_inconsistency(error);
  if (is_in_phase(pb::MOVE_PHASE_COPYING)) cancel_move(std::move(error));
}

void MoveSender::cancel_move(Error error) {
  const std::uint64_t epoch = context_.moves.get_outgoing()->move().epoch();
  cancellation_ = {epoch, std::move(error)};
  min_copying_epoch_ = std::max(min_copying_epoch_, epoch + 1);
}

Task<Status> MoveSender::send_batch() {
  if (const std::uint64_t epoch = context_.moves.get_outgoing()->move().epoch();
      transfer_.move_epoch != epoch)
    transfer_ = {.move_epoch = epoch};
  if (!is_checksum_confirmed()) SHOAL_CO_TRY(co_await extend_checksum());
  // The destination would take over without a verification.
  if (!is_checksum_confirmed() && !is_in_phase(pb::MOVE_PHASE_COPYING)) co_return {};
  pacer_.begin_batch();
  const bool is_scanning = !transfer_.progress.scan_finished();
  const bool is_handed_off = context_.moves.get_outgoing()->phase() == pb::MOVE_PHASE_HANDED_OFF;
  const std::uint64_t last_change_id = context_.moves.get_last_change_id();
  const bool is_limited = is_scanning && !is_handed_off && pacer_.has_rate_limit();
  ScanBudget& budget = transfer_.scan_budget;
  if (is_limited) {
    SHOAL_CO_TRY(budget.update(context_.state, SlotSet(context_.moves.get_outgoing()->move().slots()),
                               transfer_.progress.scan_cursor(), transfer_.scan_history));
  }
  SHOAL_CO_ASSIGN(
      ExportBatch output,
      build_export_batch(context_.state, context_.moves, transfer_.scan_history, transfer_.progress,
                         is_handed_off ? MovePacer::kMaxBatchBytes : pacer_.get_batch_bytes(is_scanning),
                         is_limited ? budget.get_max_exempt_count(last_change_id) : 0));
  if (is_limited) budget.record_batch(context_.state.store, output);
  const std::uint64_t batch_id = context_.loop.generate_random();
  output.batch.mutable_next()->set_batch_id(batch_id);
  transfer_.scan_history.begin_batch(output.batch, last_change_id);
  SHOAL_CO_ASSIGN(std::vector<Bytes> payloads, co_await read_export_blobs(context_.state.store, output));
  const pb::ReplicaSet destination = output.batch.move().destination();
  context_.layout.merge_set(destination);
  pb::SetRequest request;
  // Without the uses, the destination assumes that every moved file may be open.
  if (output.batch.has_handoff() && transfer_.handoff_time &&
      context_.loop.now() - *transfer_.handoff_time < kMaxFileUseDelay) {
    if (auto uses = file_uses_.export_uses(SlotSet(output.batch.move().slots()), destination.id())) {
      watches_.export_watches(SlotSet(output.batch.move().slots()), destination.id(), *uses);
      *request.mutable_moved_file_uses() = *std::move(uses);
    }
  }
  // The batch has the clock of the handoff, which its retry floor may have passed since.
  if (output.batch.has_handoff()) context_.router.observe_clock(context_.state.get_clock());
  *request.mutable_import_batch() = std::move(output.batch);
  const SetReply reply =
      co_await context_.router.call_set(destination.id(), std::move(request), std::move(payloads));
  transfer_.is_taken_over = reply.response.move_status().transferred();
  // Makes the next batch empty. It repeats the question, and a revived destination answers with its progress.
  if (transfer_.is_taken_over) transfer_.progress.set_discard_cursor("");
  SHOAL_CO_TRY(reply.get_status());
  exported_bytes_ += output.byte_count;

  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  if (reply.response.move_status().transferred()) {
    if (is_in_phase(pb::MOVE_PHASE_COPYING)) {
      // A revival has lost the handoff.
      co_return co_await repeat_handoff(outgoing->move());
    }
    // A set without slots may be removed, and its deferred reports with it.
    if (context_.state.get_owned_slots().empty()) co_await directory_times_.wait_until_reported();
    co_return co_await advance(pb::MOVE_PHASE_TRANSFERRED);
  }
  // A revival has lost the cancellation.
  if (reply.response.move_status().is_cancelled() && is_in_phase(pb::MOVE_PHASE_COPYING))
    co_return co_await advance(pb::MOVE_PHASE_CANCELLED);
  transfer_.progress = reply.response.move_status().progress();
  transfer_.scan_history.finish_batch(transfer_.progress);
  if (!is_in_phase(pb::MOVE_PHASE_COPYING)) co_return {};
  pacer_.finish_batch(is_scanning);
  // The handoff follows a batch whose expected_checksum the destination has accepted.
  if (!is_scanning && (!is_checksum_confirmed() || transfer_.progress.batch_id() != batch_id)) co_return {};
  // Changes are sent at full speed: a limit below the rate of writes would keep the move from finishing.
  if (!is_scanning) co_return co_await try_hand_off(SlotSet(outgoing->move().slots()), last_change_id);
  co_await pacer_.throttle(output.byte_count - output.exempt_byte_count);
  co_return {};
}

Task<Status> MoveSender::try_hand_off(SlotSet slots, std::uint64_t batch_change_id) {
  if (!transfer_.progress.scan_finished()) co_return {};
  const std::uint64_t sent_change_id = transfer_.progress.change_id();
  if (sent_change_id < batch_change_id) {
    const std::uint64_t change_count = context_.moves.get_last_change_id() - sent_change_id;
    if (change_count >= std::exchange(transfer_.backlog_change_count, change_count))
      ++transfer_.backlog_growth_count;
    const int halving_count = std::min(transfer_.backlog_growth_count, kMaxHalvingCount);
    pacer_.limit_mutations(kMaxMutationCountPerBatch >> halving_count);
    co_return {};
  }
  // The changes that were made during the recalls are sent first.
  has_stopped_grants_ = true;
  const bool had_short_leases = co_await short_leases_.drain(ShortLeaseManager::Transfer::kHandoff, slots);
  if (had_short_leases) co_return {};
  // If the state machine finds the backlog too large, the next batch sends it while no mutation is admitted.
  pacer_.limit_mutations(0);
  transfer_.handoff_time = context_.loop.now();
  co_return co_await advance(pb::MOVE_PHASE_HANDED_OFF);
}

void MoveSender::remove_client_limits() {
  pacer_.remove_write_limit();
  if (!std::exchange(has_stopped_grants_, false)) return;
  short_leases_.resume_grants(ShortLeaseManager::Transfer::kHandoff);
}

Task<Status> MoveSender::purge_batch() {
  const pb::OutgoingMove& outgoing = *context_.moves.get_outgoing();
  // Until then, the move's record is what tells clients the destination's servers.
  if (outgoing.phase() == pb::MOVE_PHASE_TRANSFERRED && !context_.layout.has_recorded(outgoing.move()))
    co_return ErrorCode::kUnavailable;
  pacer_.begin_batch();
  SHOAL_CO_TRY(co_await advance(outgoing.phase()));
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
  if (phase == pb::MOVE_PHASE_HANDED_OFF) {
    command.mutable_advance_move()->set_sent_change_id(transfer_.progress.change_id());
    command.mutable_advance_move()->set_max_backlog_bytes(kMaxHandoffBacklogBytes);
  }
  const pb::SetResponse response = co_await context_.propose(command);
  if (!outgoing || outgoing->phase() != previous_phase) phase_changed_.notify_all();
  co_return to_status(response.outcome());
}

}  // namespace shoal
