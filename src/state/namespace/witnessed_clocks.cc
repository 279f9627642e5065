#include "state/namespace/witnessed_clocks.h"

#include "state/namespace/records.h"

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

}  // namespace shoal
