// Measures the scheduling primitives of EpollEventLoop, and the round trip through a WorkerPool.
#include "base/runtime/async.h"
#include "base/runtime/worker_pool.h"

namespace shoal {
namespace {

// `schedule` arranges for the callback that it is given to run later.
Task<> measure_round_trip(EpollEventLoop& loop, std::string_view name, int count, auto schedule) {
  const MonotonicTime start_time = loop.now();
  for (int index = 0; index < count; ++index) {
    const Promise<bool> finished(loop);
    schedule([&finished] { finished.set_value(true); });
    co_await finished.get_future();
  }
  fmt::print("{}, then resume a coroutine: {} ns\n", name, (loop.now() - start_time).count() / count);
}

void measure_timers(EpollEventLoop& loop) {
  constexpr int kCount = 2000000;
  std::vector<TimerId> timer_ids(10000);
  const MonotonicTime start_time = loop.now();
  for (int index = 0; index < kCount; ++index) {
    TimerId& timer_id = timer_ids[index % timer_ids.size()];
    loop.cancel_timer(std::exchange(timer_id, loop.start_timer(1min, [] {})));
  }
  fmt::print("start and cancel one of {} timers: {} ns\n", timer_ids.size(),
             (loop.now() - start_time).count() / kCount);
}

Task<> run_benchmarks(EpollEventLoop& loop) {
  WorkerPool pool(loop, "benchmark", 1);
  co_await measure_round_trip(loop, "post", 2000000,
                              [&](Callback callback) { loop.post(std::move(callback)); });
  co_await measure_round_trip(loop, "defer", 2000000,
                              [&](Callback callback) { loop.defer(std::move(callback)); });
  co_await measure_round_trip(loop, "worker pool job", 20000,
                              [&](Callback callback) { pool.submit([] {}, std::move(callback)); });
  loop.set_spin_options({.max_duration = 100us});
  co_await measure_round_trip(loop, "worker pool job, spinning loop", 20000,
                              [&](Callback callback) { pool.submit([] {}, std::move(callback)); });
  measure_timers(loop);
}

}  // namespace
}  // namespace shoal

int main() {
  shoal::EpollEventLoop loop;
  loop.run_until_complete(shoal::run_benchmarks(loop));
}
