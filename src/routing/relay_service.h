// Forwards a storage server's requests to another one that it cannot reach directly. A relay keeps no state
// and never repeats a request, so to both ends it is only a slower link.
#pragma once

#include "base/runtime/task_scope.h"
#include "protocol/volume_layout.h"
#include "rpc/transport.h"

namespace shoal {

struct Route {
  Address destination;
  Address relay;  // Empty for a direct link.

  bool operator==(const Route&) const = default;
};

// Transport::start_call for Service::kSet. Only a server may use a relay.
void start_set_call(Transport& transport, const Route& route, Channel channel, Message request,
                    Duration timeout, Promise<Result<Message>> reply);

// Serves Service::kRelay for as long as it exists.
class RelayService {
 public:
  RelayService(Transport& transport, const VolumeLayout& layout);
  RelayService(const RelayService&) = delete;
  RelayService& operator=(const RelayService&) = delete;
  ~RelayService();

 private:
  Task<> forward_request(Message message, Responder responder);

  Transport& transport_;
  const VolumeLayout& layout_;
  TaskScope tasks_;
};

}  // namespace shoal
