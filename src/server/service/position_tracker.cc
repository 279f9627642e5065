#include "server/service/position_tracker.h"

#include <algorithm>

namespace shoal {

void PositionTracker::follow_state() {
  observed_.unlogged.remove_if([this](const pb::SetPosition& position) { return is_logged(position); });
  observed_.unlogged.raise_position(get_own_position());
  if (state_.get_incarnation().is_fenced()) observed_.log_ends = {};
  for (const pb::SetPosition& log_end : state_.witnessed_positions.get_log_ends().get_all())
    observed_.log_ends.raise_position(log_end);
}

void PositionTracker::add_log_ends(const SetPositionList& log_ends) {
  for (const pb::SetPosition& log_end : log_ends) observed_.log_ends.raise_position(log_end);
}

bool PositionTracker::has_dropped_position(const SetPositionList& positions) const {
  return std::ranges::any_of(positions, [this](const pb::SetPosition& position) {
    return observed_.log_ends.has_dropped(position);
  });
}

void PositionTracker::record_request(const SetPositionList& positions) {
  for (const pb::SetPosition& position : positions) {
    if (position.set_id() != state_.get_set_id() && !is_logged(position))
      observed_.unlogged.raise_position(position);
  }
}

void PositionTracker::describe_reply(const SetPositionList& request_positions,
                                     pb::SetResponse& response) const {
  *response.mutable_position() = get_own_position();
  response.set_has_logged_positions(
      std::ranges::all_of(request_positions, [this](const pb::SetPosition& position) {
        return position.set_id() == state_.get_set_id() || is_logged(position);
      }));
}

void PositionTracker::prepare_command(pb::SetCommand& command) const {
  command.clear_positions();
  for (const pb::SetPosition& position : observed_.unlogged.get_all()) {
    if (position.set_id() != state_.get_set_id() && !appended_.covers(position))
      *command.add_positions() = position;
  }
}

void PositionTracker::record_appended_command(const pb::SetCommand& command) {
  for (const pb::SetPosition& position : command.positions()) appended_.raise_position(position);
}

pb::SetPosition PositionTracker::get_own_position() const {
  pb::SetPosition position;
  position.set_set_id(state_.get_set_id());
  position.set_election_term(election_term_);
  position.set_term(term_);
  position.set_index(log_.get_commit_index());
  return position;
}

bool PositionTracker::is_logged(const pb::SetPosition& position) const {
  return position.set_id() != state_.get_set_id() && !state_.get_owned_slots().empty() &&
         state_.witnessed_positions.get_positions().covers(position);
}

}  // namespace shoal
