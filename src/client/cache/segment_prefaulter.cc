#include "client/cache/segment_prefaulter.h"

namespace shoal {
namespace {

constexpr std::size_t kMinPageSize = 4 * kKiB;

}  // namespace

SegmentPrefaulter::~SegmentPrefaulter() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

std::shared_ptr<char[]> SegmentPrefaulter::take_segment() {
  std::shared_ptr<char[]> segment;
  {
    const std::scoped_lock lock(mutex_);
    is_requested_ = true;
    if (!ready_segments_.empty()) {
      segment = std::move(ready_segments_.back());
      ready_segments_.pop_back();
    }
  }
  changed_.notify_one();
  return segment ? segment : allocate_huge_pages(kHugePageSize);
}

void SegmentPrefaulter::prefault_segments() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_requested_ || is_stopping_; });
    if (is_stopping_) return;
    lock.unlock();
    std::shared_ptr<char[]> segment = allocate_huge_pages(kHugePageSize);
    // MADV_POPULATE_WRITE would hold the process's mmap lock meanwhile.
    volatile char* const memory = segment.get();
    for (std::size_t offset = 0; offset < kHugePageSize; offset += kMinPageSize) memory[offset] = 0;
    lock.lock();
    ready_segments_.push_back(std::move(segment));
    is_requested_ = ready_segments_.size() < kMaxReadyCount;
  }
}

}  // namespace shoal
