// Merges two high-water marks of one member.
#pragma once

#include <algorithm>
#include <utility>

#include "proto/raft.pb.h"

namespace shoal::raft {

// Raises `mark` to `other`, except for the epoch. Returns false if it is unchanged. The committed index
// belongs to the term: a revival, which begins a later term, may lower it.
inline bool raise_high_water_mark(pb::HighWaterMark& mark, const pb::HighWaterMark& other) {
  const bool has_restarted = other.boot_count() > mark.boot_count();
  const bool has_advanced =
      std::pair(other.term(), other.committed_index()) > std::pair(mark.term(), mark.committed_index());
  const bool has_later_echo = std::pair(other.echoed_term(), other.echoed_index()) >
                              std::pair(mark.echoed_term(), mark.echoed_index());
  mark.set_member_id(other.member_id());
  mark.set_boot_count(std::max(mark.boot_count(), other.boot_count()));
  if (has_advanced) {
    mark.set_term(other.term());
    mark.set_committed_index(other.committed_index());
  }
  if (has_later_echo) {
    mark.set_echoed_term(other.echoed_term());
    mark.set_echoed_index(other.echoed_index());
  }
  return has_restarted || has_advanced || has_later_echo;
}

}  // namespace shoal::raft
