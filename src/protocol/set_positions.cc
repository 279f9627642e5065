#include "protocol/set_positions.h"

namespace shoal {
namespace {

auto get_key(const pb::SetPosition& position) {
  return std::pair(position.set_id(), position.election_term());
}

bool is_later(const pb::SetPosition& position, const pb::SetPosition& other) {
  return std::pair(position.term(), position.index()) > std::pair(other.term(), other.index());
}

}  // namespace

bool can_skip_recovery(const pb::SetIdentity& identity) {
  return identity.has_witnessed_log() && identity.lost_after() == kNoKnownLoss &&
         identity.slot_losses().empty();
}

bool is_dropped(const pb::SetPosition& position, const pb::SetPosition& log_end) {
  return position.set_id() == log_end.set_id() && position.term() < log_end.election_term() &&
         is_later(position, log_end);
}

bool SetPositions::raise_position(const pb::SetPosition& position) {
  const auto [found, is_new] = positions_.try_emplace(get_key(position), position);
  if (is_new || !is_later(position, found->second)) return is_new;
  found->second = position;
  return true;
}

void SetPositions::remove_covered(const pb::SetPosition& position) {
  const auto found = positions_.find(get_key(position));
  if (found != positions_.end() && !is_later(found->second, position)) positions_.erase(found);
}

void SetPositions::remove_if(absl::FunctionRef<bool(const pb::SetPosition&)> predicate) {
  absl::erase_if(positions_, [predicate](const auto& item) { return predicate(item.second); });
}

bool SetPositions::covers(const pb::SetPosition& position) const {
  const auto found = positions_.find(get_key(position));
  return found != positions_.end() && !is_later(position, found->second);
}

bool SetPositions::has_dropped(const pb::SetPosition& position) const {
  for (auto item = positions_.lower_bound({position.set_id(), 0});
       item != positions_.end() && item->first.first == position.set_id(); ++item) {
    if (is_dropped(position, item->second)) return true;
  }
  return false;
}

void SetPositions::export_all(SetPositionList& output) const {
  for (const pb::SetPosition& position : get_all()) *output.Add() = position;
}

void SetPositions::export_set(std::uint32_t set_id, SetPositionList& output) const {
  for (auto item = positions_.lower_bound({set_id, 0});
       item != positions_.end() && item->first.first == set_id; ++item) {
    *output.Add() = item->second;
  }
}

}  // namespace shoal
