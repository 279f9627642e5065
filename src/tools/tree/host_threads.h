// Runs blocking system calls off the event loop. The tasks must not be cancelled.
#pragma once

#include <vector>

#include "base/runtime/future.h"
#include "base/runtime/worker_pool.h"

namespace shoal::tree {

// Waking a thread costs more than a short call, so those of one loop iteration share threads.
enum class CallLength : std::uint8_t { kShort, kLong };

class HostThreads {
 public:
  explicit HostThreads(EpollEventLoop& loop);

  // Returns the result of `function`.
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_function(Function function,
                                                    CallLength length = CallLength::kLong) {
    std::optional<std::invoke_result_t<Function>> result;
    co_await submit_call([&] { result.emplace(function()); }, length);
    co_return *std::move(result);
  }

 private:
  struct CallGroup {
    std::vector<Callback> calls;
    std::vector<Promise<bool>> completions;
  };

  Future<bool> submit_call(Callback call, CallLength length);
  void submit_group(CallGroup group);

  EpollEventLoop& loop_;
  CallGroup short_calls_;
  Timer flush_timer_{loop_};
  WorkerPool pool_;
};

}  // namespace shoal::tree
