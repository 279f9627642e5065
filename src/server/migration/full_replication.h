// Waits until no revival of a set can lose its committed changes.
#pragma once

#include "base/common/generation_cache.h"
#include "server/service/leader_context.h"

namespace shoal {

class ReplicationChecker {
 public:
  // Equal in all attempts of one check: a move's source or a random number, and the epoch of the slots.
  using CheckId = std::pair<std::uint64_t, std::uint64_t>;

  explicit ReplicationChecker(const LeaderContext& context) : context_(context) {}

  // Fails with kWouldBlock unless, within 1 s, every voter has the changes that were committed before this
  // leader's first call with `check_id`. Repeated calls thus succeed however far a working voter lags.
  Task<Status> wait_for_all_voters(CheckId check_id);

 private:
  static constexpr std::size_t kMaxCheckCount = 4096;

  const LeaderContext& context_;
  GenerationCache<CheckId, std::uint64_t> commit_indexes_{kMaxCheckCount};
};

}  // namespace shoal
