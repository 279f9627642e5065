#include "base/runtime/loop_usage.h"

#include <array>
#include <ctime>
#include <random>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

// Scalar arithmetic in registers, so that a thread that has just woken, with cold caches, is no slower. Four
// independent chains fill the core, so that a busy sibling hyperthread shows.
Duration measure_probe_time(const EpollEventLoop& loop) {
  constexpr int kStepCount = 2000;
  const MonotonicTime start_time = loop.now();
  const auto seed = static_cast<std::uint32_t>(start_time.time_since_epoch().count());
  std::array generators{std::minstd_rand(seed), std::minstd_rand(seed + 1), std::minstd_rand(seed + 2),
                        std::minstd_rand(seed + 3)};
  for (int step = 0; step < kStepCount; ++step) {
    for (std::minstd_rand& generator : generators) generator();
  }
  for (std::minstd_rand& generator : generators) {
    [[maybe_unused]] const volatile auto result = generator();
  }
  return loop.now() - start_time;
}

}  // namespace

LoopUsage sample_loop_usage(const EpollEventLoop& loop) {
  timespec cpu_time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  return {.wait_time = loop.get_wait_time(),
          .cpu_time = std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec),
          .probe_time = measure_probe_time(loop)};
}

}  // namespace shoal
