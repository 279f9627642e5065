// Runs the steps of one namespace operation atomically, on one set or on several.
// The client drives the transaction but holds no state that recovery needs: servers finish or abort it.
// An intent keeps its locks until the deciding set answers, so no step is prepared while that set is down.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/session.h"

namespace shoal {

class Transaction {
 public:
  using Plan = absl::FunctionRef<Task<Status>(Transaction&)>;

  // Runs `plan`, and runs it again with a new transaction for as long as it returns kConflict,
  // kDirectoryIsWide or kNeedsTransaction. A plan ends with commit, or with an error.
  static Task<Status> run(Session& session, Plan plan);

  // Call it before the first prepare. The committed step must be in this slot.
  void set_decision_slot(Slot slot) { identity_.set_decision_slot(slot); }
  // Lets a set refuse a new inode with kSlotImbalance or kSetImbalance.
  void offer_placement_alternative() { has_placement_alternative_ = true; }

  // Checks `step` and locks what it concerns. It may follow a refused commit.
  Task<Status> prepare(pb::Step step, std::vector<Bytes> payloads = {});
  // As prepare, for at least one step. The plan must end after a failure.
  Task<Result<std::vector<pb::Outcome>>> prepare_concurrently(std::vector<pb::Step> steps);
  // Runs `steps`, which are on one set, and with them every prepared step.
  Task<Status> commit(std::vector<pb::Step> steps, std::vector<Bytes> payloads = {});

  // True in the first attempt, if the slots are on different sets.
  [[nodiscard]] bool may_commit_in_parallel(Slot left, Slot right) const;
  // Runs two steps with the latency of one commit, instead of prepare and commit. If either is refused, the
  // result is kNeedsTransaction, since the two checks did not see one state. The outcome is that of `first`.
  Task<Status> commit_in_parallel(pb::Step first, pb::Step second);

  // That of the latest prepare or commit, successful or not.
  [[nodiscard]] const pb::Outcome& get_outcome() const { return outcome_; }
  [[nodiscard]] Session& get_session() const { return session_; }

 private:
  enum class Phase : std::uint8_t { kPreparing, kCommitted, kRefused, kUnknown };

  Transaction(Session& session, MonotonicTime call_start_time, Timestamp priority,
              std::uint32_t attempt_index, bool is_first_attempt);

  Task<pb::Outcome> send_mutation(Slot slot, pb::SetRequest request, std::vector<Bytes> payloads);
  Task<pb::Outcome> send_prepare(pb::Transaction identity, pb::Step step, std::size_t step_index,
                                 std::vector<Bytes> payloads = {});
  void record_steps(std::span<const pb::Step> steps);
  void finish_directory_changes();
  // Tells the participants the decision. Returns the operation's result.
  Task<Status> finish(Status status);

  Session& session_;
  MonotonicTime call_start_time_;
  pb::Transaction identity_;
  bool is_first_attempt_;
  bool has_placement_alternative_ = false;
  Phase phase_ = Phase::kPreparing;
  std::vector<Slot> participant_slots_;
  std::vector<InodeId> changed_wide_directories_;
  pb::Outcome outcome_;
};

}  // namespace shoal
