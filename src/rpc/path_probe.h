// Tests whether a new TCP connection gets an answer from a server, without the cost of a handshake. It sends
// a few bytes that are no TLS record, on which the server closes the connection. A queue delivers in order.
// So if the probe is answered while an older connection is still silent, that connection has lost packets and
// waits for TCP's backoff. Otherwise a replacement would gain nothing.
#pragma once

#include <memory>

#include "base/runtime/epoll_event_loop.h"
#include "rpc/socket.h"

namespace shoal {

class PathProbe {
 public:
  // `on_answer` runs at most once, also if the server's host refuses the connection. It may destroy the
  // probe. The probe starts again if TCP does not connect within `connect_timeout`, and after
  // `answer_timeout`.
  PathProbe(EpollEventLoop& loop, const SocketAddress& address, Duration connect_timeout,
            Duration answer_timeout, std::function<void()> on_answer);

 private:
  void start_attempt();
  void send_content();
  void report_answer();

  EpollEventLoop& loop_;
  const SocketAddress address_;
  const Duration connect_timeout_;
  const Duration answer_timeout_;
  std::function<void()> on_answer_;
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  Timer timer_{loop_};
};

}  // namespace shoal
