// The leader's view of the other members: what they hold, when they last confirmed its term, and whether
// their word counts towards a majority.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "raft/ballot.h"
#include "raft/replicator.h"

namespace shoal::raft {

// Describes one incarnation of a member.
struct Contact {
  std::uint64_t incarnation = 0;
  bool is_rejoining = true;
  bool has_proof = false;
  // For a rejoining member: a majority without it has saved its epoch and confirmed the term since it
  // restarted.
  bool is_term_confirmed = false;
  std::uint64_t epoch = 0;
  std::uint64_t restart_round = 0;  // The last heartbeat round that may predate its restart or its epoch.
  LogIndex rejoin_index = 0;        // At least every index that an earlier incarnation acknowledged.

  std::uint64_t acknowledged_round = 0;
  std::uint64_t saved_round = 0;  // The last acknowledged round whose epochs it has saved.
  MonotonicTime lease_expiry = MonotonicTime::min();
  LogIndex applied_index = 0;
  bool is_rebuilding = false;
  std::uint64_t rebuilt_bytes = 0;
  bool is_unverified_copy = false;
  bool has_other_checksum =
      false;  // A write checksum has differed from the leader's since the last comparison.
  bool is_out_of_space = false;
  wire::Space space;  // total_bytes is 0 if it is unknown.
  wire::Load load;
  wire::SpeedReport speed;

  [[nodiscard]] bool is_counted() const { return !is_rejoining || has_proof || is_term_confirmed; }
};

struct RemoteMember {
  RemoteMember(Node& node, const pb::RaftMember& member, LogIndex next_index)
      : replicator(node, member, next_index) {}

  // Silence is counted in ticks, not in time, so that a stall of the leader itself does not count.
  [[nodiscard]] bool is_silent() const { return silent_tick_count > kMaxSilentTickCount; }
  [[nodiscard]] bool is_alive() const { return contact.incarnation != 0 && !is_silent(); }
  [[nodiscard]] bool is_available() const { return is_alive() && !contact.is_rejoining; }
  [[nodiscard]] bool is_slow() const { return slow_cause != pb::SLOW_CAUSE_NONE; }

  static constexpr int kMaxSilentTickCount = 5;

  Replicator replicator;
  Contact contact;
  LatencyMeter heartbeat_latency;
  pb::SlowCause slow_cause = pb::SLOW_CAUSE_NONE;
  bool is_voter = false;
  int silent_tick_count = 0;
  LogIndex verified_index = 0;  // As in wire::Heartbeat.
  TaskScope verification;       // The comparison that precedes a promotion.
};

class Quorum {
 public:
  explicit Quorum(Node& node) : node_(node) {}

  // Follows the latest membership. New members are assumed to need the log from `next_index` on.
  void update_members(LogIndex next_index);
  // An election that relied on restarted voters has compared their logs and terms with the leader's.
  void confirm_voters(const Ballot& ballot, LogIndex rejoin_index);
  // Returns true if the term has become confirmed for a rejoining member.
  bool confirm_rejoining_members();

  [[nodiscard]] bool is_leader_voter() const { return is_leader_voter_; }
  [[nodiscard]] RemoteMember* find(MemberId id);
  [[nodiscard]] std::map<MemberId, RemoteMember>& get_members() { return members_; }
  [[nodiscard]] const std::map<MemberId, RemoteMember>& get_members() const { return members_; }
  // From the release of entries until the leader has synced them.
  [[nodiscard]] LatencyMeter& get_own_write_latency() { return own_write_latency_; }

  // Returns the greatest value that a quorum of counted voters has reached, or `min_value`.
  template <typename T, typename Getter>
  [[nodiscard]] T get_majority_value(T own_value, T min_value, Getter get_value) const {
    const T value = get_majority_value_without(swap_[0], own_value, min_value, get_value);
    if (swap_[1] == 0) return value;
    return std::min(value, get_majority_value_without(swap_[1], own_value, min_value, get_value));
  }

 private:
  template <typename T, typename Getter>
  [[nodiscard]] T get_majority_value_without(MemberId excluded_id, T own_value, T min_value,
                                             Getter get_value) const {
    absl::InlinedVector<T, 8> values;
    if (is_leader_voter_ && leader_id_ != excluded_id) values.push_back(own_value);
    for (const auto& [id, member] : members_) {
      if (member.is_voter && id != excluded_id)
        values.push_back(member.contact.is_counted() ? get_value(member) : min_value);
    }
    std::ranges::sort(values);
    return values[values.size() - get_majority(static_cast<int>(values.size()))];
  }

  Node& node_;
  MemberId leader_id_ = 0;
  VoterSwap swap_{};
  bool is_leader_voter_ = false;
  std::map<MemberId, RemoteMember> members_;
  LatencyMeter own_write_latency_;
};

}  // namespace shoal::raft
