#include "server/admission/member_backlog.h"

namespace shoal {
namespace {

constexpr std::int64_t kMinBatchBytes = 256 * kKiB;
constexpr Duration kStallTimeout = 1s;

}  // namespace

void MemberBacklog::add_entry(LogIndex index, std::int64_t byte_count) {
  if (batches_.empty() || batches_.back().byte_count >= kMinBatchBytes) batches_.emplace_back();
  batches_.back().last_index = index;
  batches_.back().byte_count += byte_count;
  byte_count_ += byte_count;
}

std::int64_t MemberBacklog::measure_bytes(LogIndex applied_index, MonotonicTime now) {
  for (; !batches_.empty() && batches_.front().last_index <= applied_index; batches_.pop_front())
    byte_count_ -= batches_.front().byte_count;
  if (std::exchange(applied_index_, applied_index) != applied_index || batches_.empty()) progress_time_ = now;
  return now - progress_time_ < kStallTimeout ? byte_count_ : 0;
}

}  // namespace shoal
