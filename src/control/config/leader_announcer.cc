#include "control/config/leader_announcer.h"

#include "base/runtime/async.h"
#include "routing/node_call.h"

namespace shoal {
namespace {

// Also the silence after which a server is told. It exceeds the heartbeat interval.
constexpr Duration kAnnouncementInterval = 1500ms;
// Each call may need a TLS handshake. Those of 1,000 servers at once would delay the store's own heartbeats.
constexpr Duration kCallPause = 5ms;
constexpr Duration kCallTimeout = 3s;

}  // namespace

Task<> announce_leader_periodically(Transport& transport, const ServerMonitor& monitor,
                                    Address leader_address) {
  pb::NodeRequest request;
  request.mutable_update()->set_config_leader_address(std::move(leader_address));
  TaskScope calls;
  while (true) {
    co_await sleep_for(transport.get_loop(), kAnnouncementInterval);
    std::vector<Address> addresses;
    for (const auto& [name, server] : monitor.get_configuration().get_servers()) {
      if (monitor.get_silence(name) >= kAnnouncementInterval) addresses.push_back(server.address());
    }
    for (const Address& address : addresses) {
      calls.spawn(call_node(transport, address, request, kCallTimeout));
      co_await sleep_for(transport.get_loop(), kCallPause);
    }
  }
}

}  // namespace shoal
