#include "client/data/write_budget.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kMaxBatchDuration = 1s;
constexpr Duration kSuspensionPeriod = 10s;

}  // namespace

void WriteBudget::record_batch_duration(Duration duration) {
  if (duration > kMaxBatchDuration) limit_ = std::max(limit_ / 2, kMinLimit);
  if (duration < kMaxBatchDuration / 3 && used_bytes_ >= limit_ / 2) limit_ = std::min(limit_ * 2, kMaxLimit);
}

void WriteBudget::record_nearly_full_set() { resumption_time_ = loop_.now() + kSuspensionPeriod; }

}  // namespace shoal
