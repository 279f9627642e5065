// The replicated state of slot moves on one set, as their source and as their destination.
//
// The source logs the move, copies while it serves, logs the handoff and sends the last changes. The
// destination takes ownership with that last batch. No step is ever undone, each may be repeated, and
// none needs the configuration store. A slot has at most one owner, and none only between the last two steps.
// Instead of the handoff, the source may log a cancellation, after which the destination discards its copy.
#pragma once

#include <optional>

#include "base/common/units.h"
#include "state/migration/change_log.h"
#include "state/namespace/set_state.h"

namespace shoal {

// The most that remains to be sent after a handoff. It fits in the reserve of a full destination.
constexpr std::uint64_t kMaxHandoffBacklogBytes = 128 * kKiB;

// Names the epoch of the last cancelled move from `source_id`, on that set and on the move's destination.
std::string make_cancelled_epoch_key(SetId source_id);

class MoveState {
 public:
  // `store` is the Store of `state`.
  MoveState(SetState& state, ChangeLoggingStore& store) : state_(state), store_(store) {}

  Status load();

  [[nodiscard]] const std::optional<pb::OutgoingMove>& get_outgoing() const { return outgoing_; }
  [[nodiscard]] std::uint64_t get_last_change_id() const { return store_.get_last_change_id(); }
  [[nodiscard]] const std::optional<pb::MoveChecksum>& get_checksum() const {
    return store_.get_checksum().get_state();
  }
  [[nodiscard]] bool is_copying(Slot slot) const { return store_.is_logged(slot); }
  // True if this set has seen `move`, or a later move of its slots, change their owner.
  [[nodiscard]] bool has_passed(const pb::Move& move) const;
  [[nodiscard]] Result<bool> is_cancelled(const pb::Move& move) const;
  // True if the records that changed after `sent_change_id` have at most `max_bytes`.
  [[nodiscard]] Result<bool> is_backlog_within(std::uint64_t sent_change_id, std::uint64_t max_bytes) const;

  // Fails with kConflict while another outgoing move is unfinished, and for an epoch below min_move_epoch.
  Status begin(const pb::Move& move);
  Status advance(const pb::AdvanceMove& request);
  // Gives up and then purges the slots that went to other sets. Acquires the others with whatever records
  // this set has of them.
  Status adopt_moves(const pb::AdoptMoves& request);

  // Returns the destination's progress, whether or not the batch applied. Fails with kCorruption, and starts
  // to discard the copy, if that lacks the batch's expected_checksum.
  Result<pb::MoveStatus> import_batch(const pb::ImportBatch& batch);

 private:
  Status save();
  Status purge_batch();
  // Removes one batch of the destination's copy of a cancelled move.
  Result<pb::MoveStatus> discard_import(const pb::Move& move);
  Status discard_records(const pb::Move& move, pb::ImportProgress& progress);
  // Removes one batch of the records of `slots`. Returns the next cursor, or no value at the end.
  Result<std::optional<std::string>> remove_records(const SlotSet& slots, const std::string& cursor);
  // Returns the checksum that the copy has after `batch`, given the one before.
  Result<std::uint64_t> compute_import_checksum(const pb::ImportBatch& batch, std::uint64_t checksum);
  Status import_records(const pb::ImportBatch& batch);
  Status take_ownership(const pb::Move& move, const pb::ImportBatch::Handoff& handoff);

  SetState& state_;
  ChangeLoggingStore& store_;
  std::optional<pb::OutgoingMove> outgoing_;
};

}  // namespace shoal
