// Lets concurrent GETATTRs of a wide directory share the requests for its exact times, which go to every set.
// Invariant: a caller gets the result of a fetch that started after its call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "base/common/result.h"
#include "base/runtime/async.h"
#include "client/types.h"

namespace shoal {

class DirectoryTimeFetcher {
 public:
  using Fetch = std::function<Task<Result<Attributes>>(Attributes directory)>;

  DirectoryTimeFetcher(EventLoop& loop, Fetch fetch) : loop_(loop), fetch_(std::move(fetch)) {}

  Task<Result<Attributes>> fetch_times(Attributes directory);

 private:
  using Waiters = std::vector<Promise<Result<Attributes>>>;

  Task<> start_batches(Attributes directory);
  Task<> run_batch(Attributes directory, Waiters waiters, Promise<bool> finished);

  EventLoop& loop_;
  Fetch fetch_;
  absl::flat_hash_map<InodeId, Waiters> next_waiters_;  // Has a directory while its start_batches runs.
  TaskScope tasks_;
};

}  // namespace shoal
