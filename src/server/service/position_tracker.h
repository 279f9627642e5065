// A leader's part of control/config/loss_checker.h: every position that a request or a reply has shown it is
// logged no later than its next command.
#pragma once

#include "raft/replicated_log.h"
#include "routing/observed_positions.h"
#include "state/namespace/set_state.h"

namespace shoal {

class PositionTracker {
 public:
  // `observed` belongs to the leader's router.
  PositionTracker(const SetState& state, const ReplicatedLog& log, ObservedPositions& observed)
      : state_(state), log_(log), observed_(observed) {}

  // Call at the start of the term, and after each applied command.
  void follow_state();
  // From now on, refuses the positions after `log_ends`, even before a command has logged those.
  void add_log_ends(const SetPositionList& log_ends);
  [[nodiscard]] bool has_dropped_position(const SetPositionList& positions) const;
  void record_request(const SetPositionList& positions);
  void describe_reply(const SetPositionList& request_positions, pb::SetResponse& response) const;

  // Adds the positions that no appended command has.
  void prepare_command(pb::SetCommand& command) const;
  // Call if `command` precedes every later command in the log.
  void record_appended_command(const pb::SetCommand& command);

 private:
  [[nodiscard]] pb::SetPosition get_own_position() const;
  // True if a later handoff would copy the evidence of `position`.
  [[nodiscard]] bool is_logged(const pb::SetPosition& position) const;

  const SetState& state_;
  const ReplicatedLog& log_;
  ObservedPositions& observed_;
  // The replica can learn of a later term before the leader's last reply.
  const std::uint64_t term_ = log_.get_term();
  const std::uint64_t election_term_ = log_.get_uncertain_election_term();
  SetPositions appended_;
};

}  // namespace shoal
