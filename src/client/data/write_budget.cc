#include "client/data/write_budget.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kMaxSaveDuration = 1s;
constexpr Duration kSuspensionPeriod = 10s;

}  // namespace

void WriteBudget::record_save_duration(Duration duration) {
  if (duration > kMaxSaveDuration) limit_ = std::max(limit_ / 2, kMinLimit);
  if (duration < kMaxSaveDuration / 3 && used_bytes_ >= limit_ / 2) limit_ = std::min(limit_ * 2, kMaxLimit);
}

void WriteBudget::record_nearly_full_set() { resumption_time_ = loop_.now() + kSuspensionPeriod; }

}  // namespace shoal
