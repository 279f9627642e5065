// Submits a direct, synced write from the event loop with Linux AIO, and reaps it there. The kernel chains
// the write and the cache flush, so no thread of this process is woken in between (journal/commit.md). Each
// object takes 1 of the machine's fs.aio-max-nr, which is 65,536 by default.
//
// The loop may spin for a write of a serial load, which saves two wakeups of a commit
// (journal/publish-cost.md).
//
// Lifetime: the destructor waits for the write in flight and drops its callback.
#pragma once

#include <linux/aio_abi.h>

#include <memory>

#include "base/runtime/disk.h"
#include "base/runtime/epoll_event_loop.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {

class SyncedWriter {
 public:
  static Result<std::unique_ptr<SyncedWriter>> create(EpollEventLoop& loop);
  SyncedWriter(const SyncedWriter&) = delete;
  SyncedWriter& operator=(const SyncedWriter&) = delete;
  ~SyncedWriter();

  // Requires a LocalFile, and that no write is in flight. `on_complete` runs later, from the loop.
  void start_write(SyncedWrite write, StatusCallback on_complete);

 private:
  explicit SyncedWriter(EpollEventLoop& loop) : loop_(loop), refusal_timer_(loop) {}

  void submit_remainder();
  void reap_completion();
  void finish_write(Status status);

  EpollEventLoop& loop_;
  aio_context_t context_ = 0;
  FileDescriptor completion_event_;
  std::unique_ptr<DescriptorWatch> watch_;
  SyncedWrite remainder_;  // The part of the write in flight that is not yet durable.
  StatusCallback on_complete_;
  Timer refusal_timer_;
  MonotonicTime start_time_;  // Of the latest write, as is finish_time_.
  MonotonicTime finish_time_;
  bool allows_spinning_ = false;  // For the write in flight.
};

}  // namespace shoal
