// Awaits blocking work on a disk queue.
#pragma once

#include <memory>

#include "base/runtime/disk.h"
#include "base/runtime/future.h"
#include "base/runtime/task.h"

namespace shoal {

// `work` may run after the caller has been destroyed.
inline Future<Status> run_disk_job(EventLoop& loop, Disk& disk, DiskQueue queue,
                                   absl::AnyInvocable<Status()> work) {
  const Promise<Status> finished(loop);
  auto status = std::make_shared<Status>();
  disk.submit(
      queue, [status, work = std::move(work)]() mutable { *status = work(); },
      [status, finished] { finished.set_value(*status); });
  return finished.get_future();
}

// Returns once the work that was submitted earlier to the serial `queue` has finished.
inline Task<> wait_for_disk_queue(EventLoop& loop, Disk& disk, DiskQueue queue) {
  static_cast<void>(co_await run_disk_job(loop, disk, queue, [] { return Status(); }));
}

}  // namespace shoal
