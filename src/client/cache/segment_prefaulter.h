// Allocates huge pages and touches them on its own thread. The kernel zeroes a page at its first touch, which
// otherwise takes most of the event loop's time while a stream fills the read cache (journal/read-cache.md).
#pragma once

#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/common/bulk_memory.h"
#include "base/common/thread.h"

namespace shoal {

class SegmentPrefaulter {
 public:
  static constexpr std::size_t kMaxReadyCount = 4;

  SegmentPrefaulter() = default;
  SegmentPrefaulter(const SegmentPrefaulter&) = delete;
  SegmentPrefaulter& operator=(const SegmentPrefaulter&) = delete;
  ~SegmentPrefaulter();

  // Returns kHugePageSize bytes, which are untouched if none are ready. Each call requests more, so the
  // thread allocates nothing before the first.
  std::shared_ptr<char[]> take_segment();

 private:
  void prefault_segments();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::shared_ptr<char[]>> ready_segments_;
  bool is_requested_ = false;
  bool is_stopping_ = false;
  Thread thread_{"shoal-prefault", [this] { prefault_segments(); }};
};

}  // namespace shoal
