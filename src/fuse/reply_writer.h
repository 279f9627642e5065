// Writes replies to /dev/fuse. Each write wakes the caller, which takes more than half of a busy mount's
// time, so a burst of small replies is written by other threads if the machine has spare cores
// (journal/mount.md). The kernel refuses a reply only after the connection has ended, so their results do not
// matter. Lifetime: the destructor writes what is pending. Destroy it before the descriptor is closed.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/machine_load.h"
#include "runtime/scheduled_call.h"
#include "runtime/worker_pool.h"

namespace shoal {

class ReplyWriter {
 public:
  ReplyWriter(AsioEventLoop& loop, int descriptor);

  // As writev.
  ssize_t write_reply(std::span<const iovec> parts);

 private:
  // Writes its replies when it is destroyed, so none is lost with a discarded job.
  struct Batch {
    explicit Batch(int file_descriptor) : descriptor(file_descriptor) {}
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;
    ~Batch();

    int descriptor;
    std::vector<std::string> replies;
  };

  void finish_iteration();

  AsioEventLoop& loop_;
  int descriptor_;
  MachineLoad load_;
  int reply_count_ = 0;  // In this iteration of the loop.
  std::unique_ptr<Batch> batch_;
  ScheduledCall finish_call_;
  WorkerPool pool_;
};

}  // namespace shoal
