// The entries of other sets on which this set's commands may depend, and the log ends of the uncertain
// elections since the last recovery. A handoff copies both. See control/config/loss_checker.h.
#pragma once

#include "protocol/set_positions.h"
#include "state/namespace/keys.h"

namespace shoal {

class WitnessedPositions {
 public:
  explicit WitnessedPositions(Store& store) : store_(store) {}

  Status load();
  void raise_positions(const SetPositionList& positions);
  void add_log_ends(const SetPositionList& log_ends);
  void clear_log_ends();

  [[nodiscard]] const SetPositions& get_positions() const { return positions_; }
  [[nodiscard]] const SetPositions& get_log_ends() const { return log_ends_; }

 private:
  Store& store_;
  SetPositions positions_;
  SetPositions log_ends_;
};

}  // namespace shoal
