// Counts the votes of one round. The vote of a member without proof of its disk counts only under a stricter
// rule.
#pragma once

#include <absl/container/btree_map.h>

#include "raft/membership.h"

namespace shoal::raft {

enum class ElectionRule : std::uint8_t {
  kProvenMajority,  // A majority of members that hold all that they have acknowledged: plain Raft.
  kUnanimous,       // Every voter, and in each quorum one whose log has not lost later entries.
};

struct Vote {
  std::uint64_t incarnation = 0;
  wire::RejoinState rejoin_state = wire::ROLLED_BACK;
  wire::LogLoss log_loss = wire::LOG_LOSS_NONE;
  bool is_confirmed = false;  // See Rejoin::has_consent.

  // True if the voter may have acknowledged entries that the candidate lacks, and no consent covers them.
  [[nodiscard]] bool has_unaccepted_loss() const {
    return log_loss > (is_confirmed ? wire::LOG_LOSS_TORN_FRAME : wire::LOG_LOSS_NONE);
  }
};

struct Ballot {
  int voter_count = 0;
  absl::btree_map<MemberId, Vote> granted_votes;
  int refusal_count = 0;
  VoterSwap swap{};
  bool lacks_committed_entries = false;  // A high-water mark refutes the candidate's log.

  // A proven majority satisfies both rules.
  [[nodiscard]] bool satisfies(ElectionRule rule) const {
    if (has_proven_quorum()) return true;
    // Two voters may share only the rolled-back one with a majority of a membership that they have not seen.
    const wire::RejoinState min_state = voter_count == 2 ? wire::UNPROVEN : wire::ROLLED_BACK;
    return rule == ElectionRule::kUnanimous && count_votes(min_state) == voter_count &&
           !lacks_committed_entries &&
           !has_quorum([](const Vote& vote) { return vote.has_unaccepted_loss(); });
  }

  // True if only entries that the candidate may lack prevent its election, and no consent would help.
  [[nodiscard]] bool is_blocked_by_loss() const {
    Ballot confirmed = *this;
    for (auto& [id, vote] : confirmed.granted_votes) vote.is_confirmed = true;
    Ballot lossless = *this;
    lossless.lacks_committed_entries = false;
    for (auto& [id, vote] : lossless.granted_votes) vote.log_loss = wire::LOG_LOSS_NONE;
    return !confirmed.select_rule() && lossless.select_rule();
  }

  // Returns the rule that a finished pre-vote allows.
  [[nodiscard]] std::optional<ElectionRule> select_rule() const {
    if (satisfies(ElectionRule::kProvenMajority)) return ElectionRule::kProvenMajority;
    if (satisfies(ElectionRule::kUnanimous)) return ElectionRule::kUnanimous;
    return std::nullopt;
  }

  [[nodiscard]] bool has_proven_quorum() const {
    return has_quorum(
        [](const Vote& vote) { return vote.rejoin_state >= wire::PROVEN && !vote.has_unaccepted_loss(); });
  }

  // False if a candidate that wins with these votes may lack committed entries.
  [[nodiscard]] bool proves_complete_log() const {
    if (std::ssize(granted_votes) == voter_count)
      return !has_quorum([](const Vote& vote) { return vote.log_loss != wire::LOG_LOSS_NONE; });
    return has_quorum([](const Vote& vote) {
      return vote.rejoin_state >= wire::PROVEN && vote.log_loss == wire::LOG_LOSS_NONE && !vote.is_confirmed;
    });
  }

  [[nodiscard]] bool has_quorum(bool (*is_counted)(const Vote&)) const {
    return std::ranges::all_of(swap, [&](MemberId excluded_id) {
      const auto vote_count = std::ranges::count_if(granted_votes, [&](const auto& vote) {
        return vote.first != excluded_id && is_counted(vote.second);
      });
      return vote_count >= get_majority(voter_count - (excluded_id == 0 ? 0 : 1));
    });
  }

  [[nodiscard]] int count_votes(wire::RejoinState min_state) const {
    return static_cast<int>(std::ranges::count_if(
        granted_votes, [&](const auto& vote) { return vote.second.rejoin_state >= min_state; }));
  }
};

}  // namespace shoal::raft
