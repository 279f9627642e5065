// Slows the leader's proposals if they would overflow the retained log before a rebuild ends, which would
// then start again. Proposals spend credit, which the progress of the member that is being rebuilt grants.
//
// Bulk and small proposals each get half of a grant and may spend the other's surplus, so neither starves.
//
// The pacing lasts until the member is a voter that keeps up without it.
#pragma once

#include "raft/quorum.h"

namespace shoal::raft {

class RebuildPacer {
 public:
  RebuildPacer(Node& node, Quorum& quorum) : node_(node), quorum_(quorum) {}

  // Call once per heartbeat interval, and then repeat the refused reservations.
  void handle_tick();
  // `may_borrow` also permits the use of credit that the rest of the copy will grant.
  bool try_reserve_bytes(std::uint64_t byte_count, bool is_bulk, bool may_borrow);
  // False if a small proposal with payloads must wait as a bulk one, and leave the credit to smaller ones.
  [[nodiscard]] bool has_small_payload_credit(std::uint64_t byte_count) const;

 private:
  struct Progress {
    MemberId member_id = 0;
    std::uint64_t copied_bytes = 0;
    std::uint64_t acknowledged_bytes = 0;

    bool operator==(const Progress&) const = default;
  };

  [[nodiscard]] bool is_caught_up(const RemoteMember& member) const;
  // Returns null if no member that is alive is recovering.
  [[nodiscard]] RemoteMember* select_member();
  void reset_credit(std::uint64_t byte_count);
  void grant_credit(std::uint64_t byte_count);

  Node& node_;
  Quorum& quorum_;
  Progress progress_;
  MonotonicTime expiry_time_ = MonotonicTime::min();  // Nothing is delayed from then on.
  std::int64_t bulk_credit_ = 0;
  std::int64_t small_credit_ = 0;
  std::uint64_t debt_bytes_ = 0;  // Borrowed, and not yet deducted from a grant.
  std::uint64_t max_debt_bytes_ = 0;
  bool has_refused_ = false;            // Since the member was last caught up.
  LogIndex previous_commit_index_ = 0;  // At the last tick.
};

}  // namespace shoal::raft
