#include "state/namespace/witnessed_clocks.h"

#include "state/namespace/records.h"
#include "state/namespace/set_state.h"

namespace shoal {
namespace {

// set id -> timestamp
std::string make_prefix() { return make_key(Table::kIdentity) + 'W'; }

}  // namespace

Status WitnessedClocks::load() {
  clocks_.clear();
  return scan_prefix(store_, make_prefix(), [this](std::string_view key, std::string_view value) {
    clocks_[read_big_endian<SetId>(key, key.size() - sizeof(SetId))] = read_big_endian<Timestamp>(value, 0);
    return true;
  });
}

void WitnessedClocks::raise_clock(SetId set_id, Timestamp clock) {
  Timestamp& stored_clock = clocks_[set_id];
  stored_clock = std::max(stored_clock, clock);
  std::string key = make_prefix();
  append_big_endian(key, set_id);
  store_.put(key, encode_integer(stored_clock));
}

google::protobuf::RepeatedPtrField<pb::SetClock> WitnessedClocks::list_clocks() const {
  google::protobuf::RepeatedPtrField<pb::SetClock> set_clocks;
  for (const auto& [set_id, clock] : clocks_) {
    pb::SetClock& set_clock = *set_clocks.Add();
    set_clock.set_set_id(set_id);
    set_clock.set_clock(clock);
  }
  return set_clocks;
}

void record_witnessed_clock(SetState& state, const pb::SetClock& reported) {
  if (reported.set_id() != kNoSet && reported.set_id() != state.get_set_id())
    state.witnessed_clocks.raise_clock(reported.set_id(), std::min(reported.clock(), state.get_clock()));
}

Timestamp get_certain_clock(const pb::SetIdentity& identity) {
  return identity.has_unleased_commands() ? identity.unleased_commands().previous_clock()
                                          : identity.uncertain_after();
}

bool proves_loss(const pb::SetIdentity& identity, Timestamp witnessed_clock) {
  // Unleased commands may have been committed, so only the period before the first is known to have no entry.
  const pb::UnleasedCommands& unleased = identity.unleased_commands();
  return identity.has_uncertain_after() &&
         (witnessed_clock > identity.uncertain_after() ||
          (witnessed_clock > unleased.previous_clock() && witnessed_clock < unleased.first_clock()));
}

}  // namespace shoal
