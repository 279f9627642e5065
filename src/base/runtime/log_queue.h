// DiskQueue::kLog of a LocalDisk: blocking jobs, which run on a thread, and synced writes, which the event
// loop submits itself. Each starts when the previous one has completed.
//
// Lifetime: the destructor waits for running work and discards queued work. Destroy it before the loop.
#pragma once

#include <deque>
#include <memory>

#include "base/runtime/synced_writer.h"
#include "base/runtime/worker_pool.h"

namespace shoal {

class LogQueue {
 public:
  LogQueue(EpollEventLoop& loop, std::unique_ptr<SyncedWriter> writer)
      : writer_(std::move(writer)), thread_(loop, "disk-log", 1) {}

  // As in Disk.
  void submit(Callback work, Callback on_complete);
  void submit_synced_write(SyncedWrite write, StatusCallback on_complete);

 private:
  void start_when_idle(Callback start);
  void start_next();

  std::deque<Callback> waiting_starts_;
  bool is_busy_ = false;
  std::unique_ptr<SyncedWriter> writer_;
  // Lets the completions that thread_ has posted to the loop outlive this object.
  std::shared_ptr<LogQueue*> self_ = std::make_shared<LogQueue*>(this);
  WorkerPool thread_;
};

}  // namespace shoal
