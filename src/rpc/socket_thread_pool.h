// Decides when connections do their I/O on socket threads instead of the event loop, and starts those
// threads. A transfer between threads costs latency and CPU time, so they are used only while the work does
// not fit on one core (journal/socket-threads.md).
// Thread safety: belongs to the loop's thread.
#pragma once

#include <memory>
#include <vector>

#include "base/runtime/epoll_event_loop.h"
#include "base/runtime/loop_usage.h"
#include "rpc/io_scheduler.h"
#include "rpc/tcp_transport.h"

namespace shoal {

class SocketThread;

class SocketThreadPool {
 public:
  SocketThreadPool(EpollEventLoop& loop, const SocketThreadOptions& options, IoScheduler& client_scheduler);
  ~SocketThreadPool();

  // Counts a sent or received frame. `last_sample_number` is its connection's state, initially 0.
  void record_frame(std::uint64_t& last_sample_number) {
    if (std::exchange(last_sample_number, sample_number_) != sample_number_) ++connection_count_;
  }
  // Returns the thread to which a connection should move now, or null.
  SocketThread* select_thread(bool is_client);
  // If false, connections should return to the loop.
  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  // Clients have their own threads, so that Raft's messages do not wait behind their requests.
  struct ThreadGroup {
    IoScheduler* scheduler = nullptr;
    std::vector<std::unique_ptr<SocketThread>> threads;
    std::size_t selection_count = 0;
  };

  void sample_load();

  EpollEventLoop& loop_;
  const SocketThreadOptions options_;
  ThreadGroup client_group_;
  ThreadGroup server_group_;
  bool is_active_ = false;
  bool has_failed_to_start_thread_ = false;  // Since the last sample.
  std::size_t connection_count_ = 0;         // Likewise.
  std::uint64_t sample_number_ = 1;
  MonotonicTime sample_time_;
  LoopUsage loop_usage_;
  Duration thread_cpu_time_{};
  Timer sample_timer_{loop_};  // Runs only while is_active_.
};

}  // namespace shoal
