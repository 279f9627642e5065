// The keys of the records that relate a set's moves to its revivals. They extend the keys of two tables that
// otherwise have one record each.
#pragma once

#include "protocol/set_positions.h"
#include "state/namespace/keys.h"

namespace shoal {

// -> the version of the last revival after which the set has verified its ownership
inline std::string make_verified_revival_key() { return make_key(Table::kIdentity) + 'V'; }

// -> 1 from an uncertain election until the fence of the next recovery
inline std::string make_uncertain_election_key() { return make_key(Table::kIdentity) + 'U'; }

// -> the timestamp of the last command that the survivor of a revival had
inline std::string make_survivor_time_key(std::uint64_t revival_version) {
  return make_key(Table::kIdentity, std::uint8_t{'S'}, revival_version);
}

// -> the epoch and the timestamp of the set's last handoff
inline std::string make_handoff_time_key() { return make_key(Table::kOutgoingMove) + 'T'; }

// -> a Move to this set that started before its revival and was imported after it
inline std::string make_repeated_import_key(Timestamp handed_off_at, Timestamp imported_at) {
  return make_key(Table::kIdentity, std::uint8_t{'R'}, handed_off_at, imported_at);
}

// Returns the `imported_at` of a key from make_repeated_import_key.
inline Timestamp parse_import_time(std::string_view key) {
  return read_big_endian<Timestamp>(key, key.size() - sizeof(Timestamp));
}

}  // namespace shoal
