// Counts the votes of one round. The vote of a restarted member counts only under a stricter rule.
#pragma once

#include <absl/container/btree_map.h>

#include "raft/membership.h"

namespace shoal::raft {

enum class ElectionRule : std::uint8_t {
  kRejoinedMajority,  // A majority of members that have rejoined: plain Raft.
  kUnanimous,         // Every voter, so the candidate's log has been compared with all others.
  kGraceMajority,     // A majority whose grace period has expired without evidence of a rollback.
};

struct Vote {
  std::uint64_t incarnation = 0;
  wire::RejoinState rejoin_state = wire::ROLLED_BACK;
};

struct Ballot {
  int voter_count = 0;
  absl::btree_map<MemberId, Vote> granted_votes;
  int refusal_count = 0;
  VoterSwap swap{};

  // A rejoined majority satisfies every rule.
  [[nodiscard]] bool satisfies(ElectionRule rule) const {
    if (has_quorum(wire::REJOINED)) return true;
    // Two voters may share only the rolled-back one with a majority of a membership that they have not seen.
    const wire::RejoinState min_state = voter_count == 2 ? wire::RESTARTED : wire::ROLLED_BACK;
    if (rule == ElectionRule::kUnanimous) return count_votes(min_state) == voter_count;
    return rule == ElectionRule::kGraceMajority && has_quorum(wire::GRACE_EXPIRED);
  }

  // Returns the rule that a finished pre-vote allows. The grace rule requires that the others were silent.
  [[nodiscard]] std::optional<ElectionRule> select_rule() const {
    if (satisfies(ElectionRule::kRejoinedMajority)) return ElectionRule::kRejoinedMajority;
    if (satisfies(ElectionRule::kUnanimous)) return ElectionRule::kUnanimous;
    if (refusal_count == 0 && satisfies(ElectionRule::kGraceMajority)) return ElectionRule::kGraceMajority;
    return std::nullopt;
  }

  [[nodiscard]] bool has_quorum(wire::RejoinState min_state) const {
    return std::ranges::all_of(swap, [&](MemberId excluded_id) {
      return count_votes(min_state, excluded_id) >= get_majority(voter_count - (excluded_id == 0 ? 0 : 1));
    });
  }

  [[nodiscard]] int count_votes(wire::RejoinState min_state, MemberId excluded_id = 0) const {
    return static_cast<int>(std::ranges::count_if(granted_votes, [&](const auto& vote) {
      return vote.first != excluded_id && vote.second.rejoin_state >= min_state;
    }));
  }
};

}  // namespace shoal::raft
