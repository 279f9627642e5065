// For each other set, its latest clock that a change of a large file has reported to this set, or to the
// source of a move. That set had committed an entry with this timestamp, so a lower clock at an uncertain
// election proves a loss.
#pragma once

#include <absl/container/btree_map.h>

#include "proto/namespace.pb.h"
#include "state/namespace/keys.h"

namespace shoal {

class SetState;

class WitnessedClocks {
 public:
  explicit WitnessedClocks(Store& store) : store_(store) {}

  Status load();
  void raise_clock(SetId set_id, Timestamp clock);
  [[nodiscard]] google::protobuf::RepeatedPtrField<pb::SetClock> list_clocks() const;

 private:
  Store& store_;
  absl::btree_map<SetId, Timestamp> clocks_;
};

// Ignores the set's own clock. The command's clock must include `reported`.
void record_witnessed_clock(SetState& state, const pb::SetClock& reported);

// Returns the clock up to which an uncertain election has dropped no entry. Requires uncertain_after.
Timestamp get_certain_clock(const pb::SetIdentity& identity);

// True if the set has had an uncertain election, whose log lacked the entry with `witnessed_clock`.
bool proves_loss(const pb::SetIdentity& identity, Timestamp witnessed_clock);

}  // namespace shoal
