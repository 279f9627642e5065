// The host's file systems as the source or the destination of a copy. Their system calls run on a WorkerPool.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>

#include "runtime/future.h"
#include "runtime/worker_pool.h"
#include "tree/tree_copy.h"

namespace shoal::tree {

class HostThreads {
 public:
  explicit HostThreads(AsioEventLoop& loop) : loop_(loop), pool_(loop, "shoal-copy", kThreadCount) {}

  // Returns the result of `function`. The task must not be cancelled.
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_function(Function function) {
    std::optional<std::invoke_result_t<Function>> result;
    const Promise<bool> finished(loop_);
    pool_.submit([&] { result.emplace(function()); }, [finished] { finished.set_value(true); });
    co_await finished.get_future();
    co_return *std::move(result);
  }

 private:
  // Enough to hide the round trips of a network file system, and to share the syncs of a local one.
  static constexpr std::size_t kThreadCount = 32;

  AsioEventLoop& loop_;
  WorkerPool pool_;
};

// A name in a directory of the host. The name is "." for the directory itself.
struct HostLocation {
  std::filesystem::path directory_path;
  std::string name;
};

// A subdirectory on one of `mount_devices` is an error, since the destination may be below it.
Result<CopySource> open_host_source(HostThreads& threads, const HostLocation& location,
                                    const std::set<dev_t>& mount_devices);
// `progress` gets the bytes of streamed files and the omitted attributes.
Result<CopyDestination> open_host_destination(HostThreads& threads, const HostLocation& location,
                                              Progress& progress);
// Blocks until the names and the directories of a finished copy are durable.
Status sync_host_destination(const HostLocation& location);

}  // namespace shoal::tree
