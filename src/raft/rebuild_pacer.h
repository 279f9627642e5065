// Slows the leader's proposals if they would overflow the retained log before a rebuild ends, which would
// then start again. Proposals spend credit, which the progress of the member that is being rebuilt grants.
//
// Bulk and small proposals each get half of a grant and may spend the other's surplus, so neither starves.
#pragma once

#include "raft/quorum.h"

namespace shoal::raft {

class RebuildPacer {
 public:
  RebuildPacer(Node& node, const Quorum& quorum) : node_(node), quorum_(quorum) {}

  // Call once per heartbeat interval, and then repeat the refused reservations.
  void handle_tick();
  bool try_reserve_bytes(std::uint64_t byte_count, bool is_bulk);

 private:
  struct Progress {
    MemberId member_id = 0;
    std::uint64_t copied_bytes = 0;
    std::uint64_t acknowledged_bytes = 0;

    bool operator==(const Progress&) const = default;
  };

  [[nodiscard]] Progress measure_progress() const;
  void grant_credit(std::uint64_t byte_count);

  Node& node_;
  const Quorum& quorum_;
  Progress progress_;
  MonotonicTime expiry_time_ = MonotonicTime::min();  // Nothing is delayed from then on.
  std::int64_t bulk_credit_ = 0;
  std::int64_t small_credit_ = 0;
};

}  // namespace shoal::raft
