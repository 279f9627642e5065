#include "routing/node_call.h"

#include <algorithm>

#include "base/runtime/async.h"
#include "protocol/outcome.h"
#include "rpc/message_codec.h"

namespace shoal {

Task<Result<pb::NodeResponse>> call_node(Transport& transport, Address address, pb::NodeRequest request,
                                         Duration timeout, Channel channel) {
  SHOAL_CO_ASSIGN(const Message reply, co_await transport.call(address, channel, Service::kNode,
                                                               encode_message(request), timeout));
  SHOAL_CO_ASSIGN(pb::NodeResponse response, decode_body<pb::NodeResponse>(reply.body));
  SHOAL_CO_TRY(to_status(response.outcome()));
  co_return response;
}

Task<Result<pb::NodeStatus>> fetch_node_status(Transport& transport, Address address, Duration timeout,
                                               Channel channel) {
  pb::NodeRequest request;
  request.mutable_get_status();
  SHOAL_CO_ASSIGN(pb::NodeResponse response,
                  co_await call_node(transport, std::move(address), request, timeout, channel));
  co_return std::move(*response.mutable_status());
}

Task<std::vector<Result<pb::NodeStatus>>> fetch_node_statuses(Transport& transport,
                                                              std::vector<Address> addresses,
                                                              Duration timeout) {
  // More TLS handshakes at once would only use up each other's timeouts.
  constexpr std::size_t kMaxConcurrentCallCount = 256;
  std::vector<Task<Result<pb::NodeStatus>>> calls;
  calls.reserve(addresses.size());
  for (Address& address : addresses)
    calls.push_back(fetch_node_status(transport, std::move(address), timeout));
  co_return co_await await_all(transport.get_loop(), std::move(calls), kMaxConcurrentCallCount);
}

Task<std::vector<Result<pb::NodeStatus>>> probe_node_links(Transport& transport,
                                                           std::vector<Address> addresses, Duration timeout) {
  std::vector<Task<Result<pb::NodeResponse>>> calls;
  for (const Address& address : addresses) {
    pb::NodeRequest request;
    request.mutable_probe_links()->set_timeout_ms(timeout / 2 / 1ms);
    for (const Address& peer_address : addresses) {
      if (peer_address != address) request.mutable_probe_links()->add_addresses(peer_address);
    }
    calls.push_back(call_node(transport, address, std::move(request), timeout));
  }
  const auto responses = co_await await_all(transport.get_loop(), std::move(calls));
  std::vector<Result<pb::NodeStatus>> nodes;
  nodes.reserve(responses.size());
  for (const auto& response : responses)
    nodes.push_back(response ? Result<pb::NodeStatus>(response->status()) : response.error());
  co_return nodes;
}

bool can_reach_address(const pb::NodeStatus& probed_node, const Address& address) {
  return std::ranges::count(probed_node.unreachable_addresses(), address) == 0;
}

}  // namespace shoal
