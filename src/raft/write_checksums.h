// Checksums of the writes of the most recently applied entries, for any range of them.
// They are in memory only, so releases may differ in the writes by which they reach one state.
#pragma once

#include <deque>
#include <optional>

#include "raft/entries.h"

namespace shoal::raft {

class WriteChecksums {
 public:
  // Forgets all entries. The next one is `applied_index` + 1.
  void reset(LogIndex applied_index);
  void add_entry(std::uint64_t checksum);
  // Forgets the entries up to `index`.
  void drop_prefix(LogIndex index);

  // A range that starts here will still be known when a peer's reply arrives.
  [[nodiscard]] LogIndex get_min_request_index() const;
  // Covers the known entries after `min_index`, which may be none.
  [[nodiscard]] wire::WriteChecksum compute_checksum(LogIndex min_index) const;
  // Covers exactly (previous_index, last_index]. Absent if that is empty, or if a part of it is unknown.
  [[nodiscard]] std::optional<std::uint32_t> find_checksum(LogIndex previous_index,
                                                           LogIndex last_index) const;
  // False if a part of its range is unknown.
  [[nodiscard]] bool differs_from(const wire::WriteChecksum& checksum) const;

 private:
  [[nodiscard]] LogIndex get_last_index() const { return previous_index_ + sums_.size() - 1; }
  [[nodiscard]] std::uint32_t sum_range(LogIndex previous_index, LogIndex last_index) const;

  LogIndex previous_index_ = 0;
  std::deque<std::uint32_t> sums_{0};  // sums_[i] is the running sum up to entry previous_index_ + i.
};

}  // namespace shoal::raft
