#include "migration/move_state.h"

#include "common/safety_rule.h"
#include "migration/slot_scan.h"
#include "namespace/inodes.h"
#include "namespace/records.h"
#include "namespace/retry_records.h"

namespace shoal {
namespace {

constexpr std::size_t kPurgeBatchKeyCount = 512;

// A scan that stops between two tables returns the start of the second. Disk format 2 lacks these two.
std::string skip_tables_of_format_3(const std::string& cursor) {
  if (cursor == make_key(Table::kBlockRange)) return make_key(Table::kChunk);
  return cursor == make_key(Table::kRemovedNarrowEntry) ? make_key(Table::kNarrowEntry) : cursor;
}

// The new root is wide, so that the entries which other sets hold stay reachable.
Status restore_root_directory(SetState& state) {
  if (!state.owns(get_slot(kRootInodeId))) return {};
  SHOAL_ASSIGN(const std::optional<pb::Inode> root, find_inode(state, kRootInodeId));
  if (root) return {};
  create_root_directory(state, /*counts_subdirectories=*/false);
  return update_inode(state, kRootInodeId, [](pb::Inode& inode) {
    inode.mutable_attributes()->mutable_directory()->set_spread(pb::SPREAD_WIDE);
  });
}

}  // namespace

Status MoveState::load() {
  SHOAL_ASSIGN(outgoing_, get_record<pb::OutgoingMove>(store_, make_key(Table::kOutgoingMove)));
  const bool is_copying = outgoing_ && outgoing_->phase() == pb::MOVE_PHASE_COPYING;
  return store_.set_logged_slots(is_copying ? SlotSet(outgoing_->move().slots()) : SlotSet());
}

Status MoveState::save() {
  if (outgoing_) {
    put_record(store_, make_key(Table::kOutgoingMove), *outgoing_);
  } else {
    store_.remove(make_key(Table::kOutgoingMove));
  }
  return load();
}

bool MoveState::has_passed(const pb::Move& move) const {
  return state_.get_slot_map().get_max_epoch(SlotSet(move.slots())) >= move.epoch();
}

Status MoveState::begin(const pb::Move& move) {
  if (has_passed(move) || (outgoing_ && outgoing_->move().epoch() == move.epoch())) return {};
  if (outgoing_ || move.epoch() < state_.get_counters().min_move_epoch()) return ErrorCode::kConflict;
  if (!state_.get_owned_slots().contains(SlotSet(move.slots()))) {
    return make_error(ErrorCode::kInvalidArgument, "replica set {} does not own the slots of move {}",
                      state_.get_set_id(), move.epoch());
  }
  *outgoing_.emplace().mutable_move() = move;
  SHOAL_TRY(save());
  return {};
}

Status MoveState::advance(const pb::AdvanceMove& request) {
  if (!outgoing_ || outgoing_->move().epoch() != request.epoch()) return {};
  const pb::Move& move = outgoing_->move();
  if (outgoing_->phase() == pb::MOVE_PHASE_TRANSFERRED) {
    if (request.phase() == pb::MOVE_PHASE_TRANSFERRED) SHOAL_TRY(purge_batch());
  } else if (request.phase() == outgoing_->phase() + 1) {
    outgoing_->set_phase(request.phase());
    const pb::MovePhase last_serving_phase = is_enforced(SafetyRule::kStopServingAtHandoff)
                                                 ? pb::MOVE_PHASE_HANDED_OFF
                                                 : pb::MOVE_PHASE_TRANSFERRED;
    if (request.phase() == last_serving_phase) {
      SHOAL_TRY(state_.change_owner(SlotSet(move.slots()), move.destination().id(), move.epoch()));
    }
    if (request.phase() == pb::MOVE_PHASE_TRANSFERRED) state_.pins.retain_slots(state_.get_owned_slots());
  }
  return save();
}

Status MoveState::adopt_moves(const pb::AdoptMoves& request) {
  const SlotSet previous_slots = state_.get_owned_slots();
  const pb::Move* departure = nullptr;
  for (const pb::Move& move : request.moves()) {
    SHOAL_TRY(state_.change_owner(SlotSet(move.slots()), move.destination().id(), move.epoch()));
    if (move.destination().id() != state_.get_set_id()) departure = &move;
  }
  SHOAL_TRY(restore_root_directory(state_));
  // No later move can have left this set before the outgoing one.
  if (outgoing_ && outgoing_->phase() != pb::MOVE_PHASE_TRANSFERRED && departure == nullptr) return {};
  SlotSet candidate_slots = previous_slots;
  if (outgoing_) candidate_slots.add(SlotSet(outgoing_->move().slots()));
  SlotSet purged_slots;
  for (const auto& [owner_id, slots] : state_.get_slot_map().group_by_owner(candidate_slots)) {
    if (owner_id != state_.get_set_id()) purged_slots.add(slots);
  }
  if (departure != nullptr) *outgoing_.emplace().mutable_move() = *departure;
  if (!outgoing_) return {};
  outgoing_->set_phase(pb::MOVE_PHASE_TRANSFERRED);
  *outgoing_->mutable_move()->mutable_slots() = purged_slots.to_slot_list();
  state_.pins.retain_slots(state_.get_owned_slots());
  return save();
}

Result<std::optional<std::string>> MoveState::remove_records(const SlotSet& slots,
                                                             const std::string& cursor) {
  SHOAL_CHECK(state_.get_owned_slots().intersect(slots).empty(),
              "a set never removes the records of slots that it owns: set_id={}", state_.get_set_id());
  Store& store = store_.get_unlogged_store();
  std::vector<std::string> keys;
  const auto collect_key = [&keys](std::string_view key, std::string_view /*value*/) {
    // A retry record also refuses its channel's earlier requests, which may concern slots that stay.
    if (get_table(key) != Table::kRetry) keys.emplace_back(key);
    return keys.size() < kPurgeBatchKeyCount;
  };
  SHOAL_ASSIGN(std::optional<std::string> next_cursor,
               scan_slots(store, slots, cursor, 4 * kPurgeBatchKeyCount, collect_key));
  for (const std::string& key : keys) store.remove(key);
  return next_cursor;
}

Status MoveState::purge_batch() {
  Store& store = store_.get_unlogged_store();
  // The change log goes first, from its last record down, so that no scan steps over removed keys.
  if (const std::uint64_t last_id = store_.get_last_change_id(); last_id != 0) {
    const std::uint64_t remaining_count = last_id - std::min<std::uint64_t>(last_id, 4 * kPurgeBatchKeyCount);
    for (std::uint64_t id = last_id; id > remaining_count; --id)
      store.remove(make_key(Table::kChangeLog, id));
    store.put(make_key(Table::kChangeLog), encode_integer(remaining_count));
    return {};
  }
  SHOAL_ASSIGN(const std::optional<std::string> cursor,
               remove_records(SlotSet(outgoing_->move().slots()), outgoing_->purge_cursor()));
  if (cursor) {
    outgoing_->set_purge_cursor(state_.command_version == 0 ? skip_tables_of_format_3(*cursor) : *cursor);
  } else {
    outgoing_.reset();
  }
  return {};
}

Result<pb::MoveStatus> MoveState::import_batch(const pb::ImportBatch& batch) {
  const pb::Move& move = batch.move();
  const bool is_guarded = is_enforced(SafetyRule::kRefuseDuplicateImport);
  pb::MoveStatus status;
  status.set_transferred(has_passed(move));
  if (status.transferred()) {
    if (!is_guarded) SHOAL_TRY(import_records(batch));
    return status;
  }
  // The slots may be coming back while their former copy is still being removed.
  if (outgoing_ && !SlotSet(outgoing_->move().slots()).intersect(SlotSet(move.slots())).empty()) {
    return ErrorCode::kConflict;
  }
  const std::string key = make_key(Table::kImport, move.epoch(), move.source_set_id());
  SHOAL_ASSIGN(const std::optional<std::string> stored_progress, store_.get(key));
  auto progress = parse_record<pb::ImportProgress>(stored_progress.value_or(""));
  const std::uint64_t revival_version = batch.source_revival_version();
  // This set may hold records of an abandoned import, or of a history that the source has lost.
  if (batch.has_source_revival_version() &&
      (!stored_progress || progress.source_revival_version() < revival_version)) {
    progress.Clear();
    progress.set_source_revival_version(revival_version);
    progress.set_discard_cursor("");
  }
  bool is_next = progress.SerializeAsString() == batch.previous().SerializeAsString();
  if (revival_version < progress.source_revival_version()) {
    is_next = false;
  } else if (progress.has_discard_cursor()) {
    if (!state_.get_owned_slots().intersect(SlotSet(move.slots())).empty()) return ErrorCode::kConflict;
    SHOAL_ASSIGN(const auto cursor, remove_records(SlotSet(move.slots()), progress.discard_cursor()));
    progress.clear_discard_cursor();
    if (cursor) progress.set_discard_cursor(*cursor);
    put_record(store_, key, progress);
    is_next = !cursor && batch.previous().ByteSizeLong() == 0;
  }
  if (!is_next) {
    if (!is_guarded) SHOAL_TRY(import_records(batch));
    *status.mutable_progress() = std::move(progress);
    return status;
  }
  SHOAL_TRY(import_records(batch));
  (*status.mutable_progress() = batch.next()).set_source_revival_version(revival_version);
  if (batch.has_handoff()) {
    store_.remove(key);
    SHOAL_TRY(take_ownership(move, batch.handoff()));
    status.set_transferred(true);
  } else {
    put_record(store_, key, status.progress());
  }
  return status;
}

Status MoveState::import_records(const pb::ImportBatch& batch) {
  Store& store = store_.get_unlogged_store();
  std::size_t payload_index = 0;
  for (const pb::Record& record : batch.records()) {
    if (!record.has_value()) {
      store.remove(record.key());
    } else if (is_blob_key(record.key())) {
      store.put_blob(record.key(), payload_index++);
    } else if (get_table(record.key()) == Table::kRetry) {
      SHOAL_TRY(import_retry_record(state_, record.key(), record.value()));
    } else {
      store.put(record.key(), record.value());
    }
  }
  return {};
}

Status MoveState::take_ownership(const pb::Move& move, const pb::ImportBatch::Handoff& handoff) {
  state_.raise_counters(handoff.counters());
  for (const pb::ListingPin& pin : handoff.pins()) state_.pins.add(pin);
  if (is_enforced(SafetyRule::kMoveEvictions)) {
    for (const std::uint64_t client_id : handoff.evicted_client_ids())
      state_.evicted_clients.add_client(client_id);
  }
  return state_.change_owner(SlotSet(move.slots()), state_.get_set_id(), move.epoch());
}

}  // namespace shoal
