// When a set last changed the entries of each wide directory, in memory only. Directories share buckets.
// Invariant: get_change_time is at most the set's clock, and at least the clock of every command that changed
// one of the directory's entries. Replicas may differ in it.
#pragma once

#include <array>

#include "protocol/placement.h"

namespace shoal {

class DirectoryVersions {
 public:
  // Assumes that every directory changed at `clock`.
  void reset(Timestamp clock) { change_times_.fill(clock); }
  void record_change(InodeId directory_id, Timestamp clock) {
    change_times_[directory_id % kBucketCount] = clock;
  }
  [[nodiscard]] Timestamp get_change_time(InodeId directory_id) const {
    return change_times_[directory_id % kBucketCount];
  }

 private:
  static constexpr std::size_t kBucketCount = 1021;

  std::array<Timestamp, kBucketCount> change_times_{};
};

}  // namespace shoal
