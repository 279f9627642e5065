#include "routing/relay_service.h"

#include <algorithm>

#include "proto/relay.pb.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

Channel get_channel(const pb::RelayRequest& request) {
  return request.is_bulk() ? Channel::kBulk : Channel::kDefault;
}

bool has_server(const VolumeLayout& layout, const Address& address) {
  return std::ranges::any_of(layout.get_sets(), [&address](const auto& item) {
    return std::ranges::count(item.second.servers(), address, &pb::ServerEndpoint::address) != 0;
  });
}

}  // namespace

void start_set_call(Transport& transport, const Route& route, Channel channel, Message request,
                    Duration timeout, Promise<Result<Message>> reply) {
  if (route.relay.empty()) {
    transport.start_call(route.destination, channel, Service::kSet, std::move(request), timeout,
                         std::move(reply));
    return;
  }
  pb::RelayRequest header;
  header.set_destination_address(route.destination);
  header.set_timeout_ms(timeout / 1ms);
  header.set_is_bulk(channel == Channel::kBulk || channel == Channel::kStream);
  header.set_is_independent(request.is_independent);
  request.payloads.push_back(std::exchange(request.body, encode_body(header)));
  transport.start_call(route.relay, get_channel(header), Service::kRelay, std::move(request), timeout,
                       std::move(reply));
}

RelayService::RelayService(Transport& transport, const VolumeLayout& layout)
    : transport_(transport), layout_(layout) {
  transport_.set_handler(Service::kRelay, [this](const Peer& peer, Message message, Responder responder) {
    // The destination authorizes the request by this server's role.
    if (peer.role == Role::kServer && responder)
      tasks_.spawn(forward_request(std::move(message), std::move(responder)));
  });
}

RelayService::~RelayService() { transport_.set_handler(Service::kRelay, nullptr); }

Task<> RelayService::forward_request(Message message, Responder responder) {
  const Result<pb::RelayRequest> header = decode_body<pb::RelayRequest>(message.body);
  if (!header || message.payloads.empty() || !has_server(layout_, header->destination_address())) co_return;
  message.body = std::move(message.payloads.back());
  message.payloads.pop_back();
  message.is_independent = header->is_independent();
  Result<Message> reply =
      co_await transport_.call(header->destination_address(), get_channel(*header), Service::kSet,
                               std::move(message), 1ms * header->timeout_ms());
  if (reply) responder(*std::move(reply));
}

}  // namespace shoal
