// Timestamps of each log entry's stages, whose means are logged. Not for a release.
#pragma once
#include <array>
#include <cstdio>
#include "base/runtime/monotonic_clock.h"
namespace shoal {
enum TraceStage { kAppended, kFrameStarted, kSynced, kAcknowledged, kApplied, kStageCount };
struct Trace {
  std::array<std::array<MonotonicTime, kStageCount>, 65536> times{};
  std::array<std::uint64_t, kStageCount> last{};
  std::array<double, 5> sums{};
  std::array<bool, 65536> is_urgent{};
  int count = 0;
  void record(TraceStage stage, std::uint64_t index) {
    const MonotonicTime now = read_monotonic_clock();
    if (index > last[stage] + 60000) last[stage] = index - 1;
    while (last[stage] < index) times[++last[stage] % 65536][stage] = now;
  }
  void finish(std::uint64_t index) {
    if (!std::exchange(is_urgent[index % 65536], false) || index > last[kSynced] || index > last[kAcknowledged]) return;
    const auto& time = times[index % 65536];
    const auto us = [](Duration duration) { return static_cast<double>(duration.count()) / 1000; };
    const MonotonicTime committed = std::max(time[kSynced], time[kAcknowledged]);
    sums[0] += us(time[kFrameStarted] - time[kAppended]);
    sums[1] += us(time[kSynced] - time[kFrameStarted]);
    sums[2] += us(committed - time[kSynced]);
    sums[3] += us(read_monotonic_clock() - committed);
    if (++count < 2000) return;
    std::fprintf(stderr, "TRACE %.0f %.0f %.0f %.0f\n", sums[0] / count, sums[1] / count, sums[2] / count, sums[3] / count);
    sums = {};
    count = 0;
  }
};
inline Trace trace;
}  // namespace shoal
