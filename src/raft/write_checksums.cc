#include "raft/write_checksums.h"

#include <algorithm>

namespace shoal::raft {
namespace {

// Half of it exceeds the entries of one heartbeat interval at the highest rate.
constexpr std::size_t kMaxEntryCount = 65536;

}  // namespace

void WriteChecksums::reset(LogIndex applied_index) {
  previous_index_ = applied_index;
  sums_ = {0};
}

void WriteChecksums::add_entry(std::uint64_t checksum) {
  sums_.push_back(sums_.back() + static_cast<std::uint32_t>(checksum));
  if (sums_.size() > kMaxEntryCount) drop_prefix(previous_index_ + 1);
}

void WriteChecksums::drop_prefix(LogIndex index) {
  for (; previous_index_ < index && sums_.size() > 1; ++previous_index_) sums_.pop_front();
}

LogIndex WriteChecksums::get_min_request_index() const {
  return get_last_index() - std::min(sums_.size() - 1, kMaxEntryCount / 2);
}

std::uint32_t WriteChecksums::sum_range(LogIndex previous_index, LogIndex last_index) const {
  return sums_[last_index - previous_index_] - sums_[previous_index - previous_index_];
}

wire::WriteChecksum WriteChecksums::compute_checksum(LogIndex min_index) const {
  wire::WriteChecksum checksum;
  checksum.set_previous_index(std::clamp(min_index, previous_index_, get_last_index()));
  checksum.set_last_index(get_last_index());
  checksum.set_value(sum_range(checksum.previous_index(), checksum.last_index()));
  return checksum;
}

std::optional<std::uint32_t> WriteChecksums::find_checksum(LogIndex previous_index,
                                                           LogIndex last_index) const {
  if (previous_index < previous_index_ || previous_index >= last_index || last_index > get_last_index())
    return std::nullopt;
  return sum_range(previous_index, last_index);
}

bool WriteChecksums::differs_from(const wire::WriteChecksum& checksum) const {
  const std::optional<std::uint32_t> value = find_checksum(checksum.previous_index(), checksum.last_index());
  return value && *value != checksum.value();
}

}  // namespace shoal::raft
