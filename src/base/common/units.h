// Units of time and size.
#pragma once

#include <chrono>
#include <cstdint>

namespace shoal {

using Duration = std::chrono::nanoseconds;
// Comparable only within one process.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

constexpr std::uint64_t kKiB = 1024;
constexpr std::uint64_t kMiB = 1024 * kKiB;
constexpr std::uint64_t kGiB = 1024 * kMiB;

// Leases assume that the rates of two monotonic clocks differ by less than this percentage.
constexpr int kMaxClockRateErrorPercent = 10;

}  // namespace shoal
