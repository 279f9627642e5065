// The data that the leader has applied and a live member has yet to write. That member's report omits it, and
// on a shared file system so do the reports of the others.
#pragma once

#include <deque>

#include "storage/storage_engine.h"

namespace shoal {

class MemberBacklog {
 public:
  void add_entry(LogIndex index, std::int64_t byte_count);
  // Returns the bytes after `applied_index`, the least of all live members. Returns 0 while that index is
  // stalled, so that a hung member does not stop a nearly full set.
  std::int64_t measure_bytes(LogIndex applied_index, MonotonicTime now);

 private:
  struct Batch {
    LogIndex last_index = 0;
    std::int64_t byte_count = 0;
  };

  std::deque<Batch> batches_;
  std::int64_t byte_count_ = 0;
  LogIndex applied_index_ = 0;
  MonotonicTime progress_time_;
};

}  // namespace shoal
