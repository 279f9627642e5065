// Implemented by a transport over byte streams, which can receive input for a long time without a message.
#pragma once

#include "base/runtime/timer_queue.h"

namespace shoal {

class ClientInputMonitor {
 public:
  virtual ~ClientInputMonitor() = default;

  // When the last bytes arrived on an accepted connection that is not known to be a server's. Handshakes and
  // partial messages count.
  [[nodiscard]] virtual MonotonicTime get_last_client_input_time() const = 0;
};

}  // namespace shoal
