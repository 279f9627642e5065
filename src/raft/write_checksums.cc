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

bool WriteChecksums::differs_from(const wire::WriteChecksum& checksum) const {
  return previous_index_ <= checksum.previous_index() && checksum.previous_index() < checksum.last_index() &&
         checksum.last_index() <= get_last_index() &&
         checksum.value() != sum_range(checksum.previous_index(), checksum.last_index());
}

}  // namespace shoal::raft
