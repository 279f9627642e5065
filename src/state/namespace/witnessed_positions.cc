#include "state/namespace/witnessed_positions.h"

#include "state/namespace/records.h"

namespace shoal {
namespace {

// Each is followed by a set id and an election term -> SetPosition
constexpr std::uint8_t kPositionPrefix = 'P';
constexpr std::uint8_t kLogEndPrefix = 'E';

std::string make_position_key(std::uint8_t prefix, const pb::SetPosition& position) {
  return make_key(Table::kIdentity, prefix, position.set_id(), position.election_term());
}

Status load_positions(Store& store, std::uint8_t prefix, SetPositions& positions) {
  positions = {};
  return scan_prefix(store, make_key(Table::kIdentity, prefix),
                     [&positions](std::string_view /*key*/, std::string_view value) {
                       positions.raise_position(parse_record<pb::SetPosition>(value));
                       return true;
                     });
}

void save_positions(Store& store, std::uint8_t prefix, const SetPositionList& added,
                    SetPositions& positions) {
  for (const pb::SetPosition& position : added) {
    if (positions.raise_position(position)) put_record(store, make_position_key(prefix, position), position);
  }
}

}  // namespace

Status WitnessedPositions::load() {
  SHOAL_TRY(load_positions(store_, kPositionPrefix, positions_));
  return load_positions(store_, kLogEndPrefix, log_ends_);
}

void WitnessedPositions::raise_positions(const SetPositionList& positions) {
  save_positions(store_, kPositionPrefix, positions, positions_);
}

void WitnessedPositions::add_log_ends(const SetPositionList& log_ends) {
  save_positions(store_, kLogEndPrefix, log_ends, log_ends_);
}

void WitnessedPositions::clear_log_ends() {
  for (const pb::SetPosition& log_end : log_ends_.get_all())
    store_.remove(make_position_key(kLogEndPrefix, log_end));
  log_ends_ = {};
}

}  // namespace shoal
