#include "tools/bench/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace shoal::bench {
namespace {

constexpr int kPrecisionBits = 6;

// A bucket is identified by a value's kPrecisionBits + 1 leading bits and the number of bits after them.
std::size_t get_bucket_index(std::uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1);
  return (static_cast<std::size_t>(shift) << kPrecisionBits) + (value >> shift);
}

std::uint64_t get_bucket_max(std::size_t bucket_index) {
  const std::size_t shift = std::max<std::size_t>(bucket_index >> kPrecisionBits, 1) - 1;
  const std::uint64_t leading_bits = bucket_index - (shift << kPrecisionBits);
  return ((leading_bits + 1) << shift) - 1;
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const std::size_t bucket_index = get_bucket_index(std::max(latency, 0ns).count());
  if (bucket_index >= bucket_counts_.size()) bucket_counts_.resize(bucket_index + 1);
  ++bucket_counts_[bucket_index];
  ++sample_count_;
  max_ = std::max(max_, latency);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  sample_count_ += other.sample_count_;
  max_ = std::max(max_, other.max_);
}

std::vector<LatencyHistogram::Bucket> LatencyHistogram::list_buckets() const {
  std::vector<Bucket> buckets;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    if (bucket_counts_[index] > 0)
      buckets.push_back({Duration(get_bucket_max(index)), bucket_counts_[index]});
  }
  return buckets;
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(sample_count_)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(max_, Duration(get_bucket_max(index)));
  }
  return max_;
}

}  // namespace shoal::bench
