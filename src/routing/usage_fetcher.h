// Asks one set for the volume's usage, and further sets while that one is silent.
#pragma once

#include "routing/router.h"

namespace shoal {

// Each of the two levels of leaders reuses a usage for this long, times the number of sets.
constexpr Duration kMaxUsageAgePerSet = 2ms;

class UsageFetcher {
 public:
  // Fetchers with the same `preferred_index` ask the same set. Each further set is asked after `hedge_delay`.
  UsageFetcher(Router& router, pb::UsageScope scope, std::uint32_t preferred_index, Duration hedge_delay)
      : router_(router), scope_(scope), preferred_index_(preferred_index), hedge_delay_(hedge_delay) {}

  Task<Result<pb::VolumeUsage>> fetch_usage();
  // From the reply of the latest successful fetch_usage.
  [[nodiscard]] bool has_nearly_full_set() const { return has_nearly_full_set_; }

 private:
  Router& router_;
  pb::UsageScope scope_;
  std::size_t preferred_index_;
  Duration hedge_delay_;
  std::size_t skipped_count_ = 0;  // Of sets that were silent.
  MonotonicTime skipped_at_;
  bool has_nearly_full_set_ = false;
};

}  // namespace shoal
