// For each other set, its latest clock that a write to a large file has reported to this set. That set had
// committed an entry with this timestamp, so a lower clock at an uncertain election proves a loss.
#pragma once

#include <absl/container/btree_map.h>

#include "state/namespace/keys.h"

namespace shoal {

class WitnessedClocks {
 public:
  explicit WitnessedClocks(Store& store) : store_(store) {}

  Status load();
  void raise_clock(SetId set_id, Timestamp clock);
  [[nodiscard]] const absl::btree_map<SetId, Timestamp>& get_clocks() const { return clocks_; }

 private:
  Store& store_;
  absl::btree_map<SetId, Timestamp> clocks_;
};

}  // namespace shoal
