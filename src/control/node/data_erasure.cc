#include "control/node/data_erasure.h"

#include "base/runtime/async.h"
#include "control/node/disk_job.h"
#include "storage/storage_engine.h"

namespace shoal {

Task<Status> erase_replica_data(EventLoop& loop, Disk& disk, IndexFactory& index_factory) {
  // Reads run concurrently, so a later job of their queue can finish first.
  while (disk.has_registered_jobs()) co_await sleep_for(loop, 1ms);
  for (const DiskQueue queue : {DiskQueue::kLog, DiskQueue::kBackground}) {
    co_await wait_for_disk_queue(loop, disk, queue);
  }
  co_return co_await run_disk_job(loop, disk, DiskQueue::kBackground, [&disk, &index_factory] {
    return erase_storage_engine(disk, index_factory);
  });
}

}  // namespace shoal
