// Runs a SocketPoller on its own thread, and exchanges batches of commands and events with an event loop.
// Thread safety: belongs to the loop's thread, where the handlers run.
// Lifetime: a handler may destroy it. The destructor runs the commands of earlier loop iterations, and
// discards all events.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <ctime>
#include <mutex>

#include "base/common/thread.h"
#include "base/runtime/epoll_event_loop.h"
#include "rpc/io_scheduler.h"
#include "rpc/socket_poller.h"

namespace shoal {

class SocketThread {
 public:
  // `scheduler`, unless null, limits the time of the handlers. Throws std::system_error if descriptors or
  // threads have run out.
  SocketThread(EpollEventLoop& loop, IoScheduler* scheduler);
  ~SocketThread();

  // Uses `stream` and keeps `handler`, which owns it, until SocketEvent::Detached.
  void attach_stream(FrameStream& stream, std::shared_ptr<SocketEventHandler> handler);
  // The thread receives the commands of a loop iteration at its end, in order.
  void add_command(SocketCommand command);
  [[nodiscard]] Duration get_cpu_time() const;

 private:
  void submit_commands();
  void take_events();
  void dispatch_events();
  void run_poller();

  EpollEventLoop& loop_;
  IoScheduler* const scheduler_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  const FileDescriptor thread_wakeup_;  // An eventfd, as is the next.
  const FileDescriptor loop_wakeup_;

  // Of the loop's thread.
  const std::unique_ptr<DescriptorWatch> watch_;
  absl::flat_hash_map<SocketEventHandler*, std::shared_ptr<SocketEventHandler>> handlers_;
  std::vector<SocketCommand> unsubmitted_commands_;
  SocketEventBatch dispatched_batch_;
  std::size_t next_event_index_ = 0;

  std::mutex mutex_;  // Guards the next three.
  std::vector<SocketCommand> queued_commands_;
  SocketEventBatch queued_batch_;
  bool is_stopping_ = false;

  SocketPoller poller_{thread_wakeup_};
  std::atomic<clockid_t> cpu_clock_ = 0;  // 0 until the thread has set it.
  Thread thread_;
};

}  // namespace shoal
