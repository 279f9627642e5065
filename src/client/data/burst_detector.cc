#include "client/data/burst_detector.h"

#include "base/common/units.h"

namespace shoal {
namespace {

// A longer pause between two writes ends a burst.
constexpr Duration kBurstTimeout = 50ms;
constexpr Duration kWriteBehindBurstTimeout = 1s;
// Shorter writes are usually the lines of a log, which must stay readable after its host has died.
constexpr std::size_t kMinBlockLength = 4 * kKiB;
// A burst opens a tail with this many writes or bytes.
constexpr std::uint64_t kMinWriteCount = 3;
constexpr std::uint64_t kMinBurstLength = 256 * kKiB;
// A file with O_APPEND is often a log.
constexpr std::uint64_t kMinAppendedLength = kMiB;

}  // namespace

bool BurstDetector::extends_burst(std::size_t length) const {
  return length >= kMinBlockLength || mode_ == BufferingMode::kWriteBehind;
}

void BurstDetector::start_write(std::size_t length, bool is_append) {
  remaining_length_ = length;
  is_extension_ = extends_burst(length);
  role_ = Role::kKeepsTail;
  if (!is_extension_) return;
  if (loop_.now() > end_time_) write_count_ = burst_length_ = 0;
  ++write_count_;
  burst_length_ += length;
  const bool is_burst = is_append && mode_ == BufferingMode::kNewFiles
                            ? burst_length_ >= kMinAppendedLength
                            : write_count_ >= kMinWriteCount || burst_length_ >= kMinBurstLength;
  if (is_burst) role_ = Role::kOpensTail;
}

BurstDetector::Role BurstDetector::take_role(std::size_t length) {
  if (length <= remaining_length_) {
    remaining_length_ -= length;
    return role_;
  }
  remaining_length_ = 0;
  is_extension_ = false;
  return Role::kClosesTail;
}

void BurstDetector::finish_write() {
  if (is_extension_)
    end_time_ =
        loop_.now() + (mode_ == BufferingMode::kWriteBehind ? kWriteBehindBurstTimeout : kBurstTimeout);
}

}  // namespace shoal
