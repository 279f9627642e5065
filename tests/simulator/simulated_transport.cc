#include "simulator/simulated_transport.h"

namespace shoal::simulator {
namespace {

void check_size(const Message& message) {
  std::size_t size = message.body.size();
  for (const Bytes& payload : message.payloads) size += payload.size();
  SHOAL_CHECK(size <= kMaxMessageSize && message.payloads.size() <= kMaxPayloadCount,
              "oversized message: size={} payload_count={}", size, message.payloads.size());
}

}  // namespace

// The target of a Responder. Refuses the call if it is destroyed without replying.
class SimulatedTransport::ReplySender {
 public:
  ReplySender(SimulatedTransport& transport, const Packet& request)
      : transport_(transport),
        reply_{PacketType::kRefusal, request.connection, request.service, request.call_id, {}} {}
  ReplySender(ReplySender&&) noexcept = default;
  ~ReplySender() {
    if (reply_.connection) transport_.send_packet(std::move(reply_));
  }

  void operator()(Message message) {
    SHOAL_CHECK(reply_.connection != nullptr, "Responder called twice");
    reply_.type = PacketType::kReply;
    reply_.message = std::move(message);
    transport_.send_packet(std::exchange(reply_, {}));
  }

 private:
  SimulatedTransport& transport_;
  Packet reply_;
};

void SimulatedTransport::start_call(const Address& address, Channel channel, Service service, Message request,
                                    Duration timeout, Promise<Result<Message>> reply) {
  if (loop_.is_stopped()) return;
  const std::uint64_t call_id = ++last_call_id_;
  std::shared_ptr<Connection> connection = get_connection(address, channel);
  const TimerId timer_id = loop_.start_timer(
      timeout, [this, call_id] { finish_call(call_id, make_error(ErrorCode::kTimeout, "call timed out")); });
  calls_.emplace(call_id, PendingCall{connection->id, timer_id, std::move(reply)});
  send_packet({PacketType::kRequest, std::move(connection), service, call_id, std::move(request)});
}

void SimulatedTransport::send(const Address& address, Channel channel, Service service, Message message) {
  send_packet({PacketType::kOneWay, get_connection(address, channel), service, 0, std::move(message)});
}

void SimulatedTransport::push(ConnectionId connection_id, Service service, Message message) {
  const auto found = accepted_connections_.find(connection_id);
  if (found == accepted_connections_.end()) return;
  send_packet({PacketType::kPush, found->second, service, 0, std::move(message)});
}

void SimulatedTransport::set_handler(Service service, Handler handler) {
  handlers_[service] = handler ? std::make_shared<Handler>(std::move(handler)) : nullptr;
}

void SimulatedTransport::receive_packet(Packet packet) {
  if (packet.is_to_server()) accepted_connections_.try_emplace(packet.connection->id, packet.connection);
  loop_.post([this, packet = std::move(packet)]() mutable { handle_packet(std::move(packet)); });
}

void SimulatedTransport::close(bool resets_connections) {
  for (const auto& [connection_id, connection] : std::exchange(accepted_connections_, {})) {
    if (resets_connections) network_.send_packet({.type = PacketType::kReset, .connection = connection});
  }
  for (const auto& [address, connections] : std::exchange(opened_connections_, {})) {
    for (const std::shared_ptr<Connection>& connection : connections) {
      if (resets_connections && connection)
        network_.send_packet({.type = PacketType::kClose, .connection = connection});
    }
  }
  on_disconnect_ = nullptr;
  std::exchange(handlers_, {});
  std::exchange(calls_, {});
}

std::shared_ptr<Connection> SimulatedTransport::get_connection(const Address& address, Channel channel) {
  std::shared_ptr<Connection>& connection =
      opened_connections_[address].at(static_cast<std::size_t>(channel));
  if (!connection) connection = network_.create_connection(*this, address, channel);
  return connection;
}

void SimulatedTransport::send_packet(Packet packet) {
  check_size(packet.message);
  if (!loop_.is_stopped()) network_.send_packet(std::move(packet));
}

void SimulatedTransport::handle_packet(Packet packet) {
  switch (packet.type) {
    case PacketType::kRequest:
    case PacketType::kOneWay:
    case PacketType::kPush:
      call_handler(std::move(packet));
      break;
    case PacketType::kReply:
      finish_call(packet.call_id, std::move(packet.message));
      break;
    case PacketType::kRefusal:
      finish_call(packet.call_id,
                  make_error(ErrorCode::kUnavailable, "{} sent no reply", packet.get_source()));
      break;
    case PacketType::kReset:
      fail_connection(*packet.connection);
      break;
    case PacketType::kClose:
      if (on_disconnect_) on_disconnect_(packet.connection->id);
      break;
  }
}

void SimulatedTransport::call_handler(Packet packet) {
  Responder responder;
  if (packet.type == PacketType::kRequest) responder = ReplySender(*this, packet);
  const std::shared_ptr<Handler> handler = handlers_[packet.service];
  if (!handler) return;
  const Connection& connection = *packet.connection;
  const Peer peer{connection.id, (packet.is_to_server() ? connection.client : connection.server)->role_};
  (*handler)(peer, std::move(packet.message), std::move(responder));
}

void SimulatedTransport::finish_call(std::uint64_t call_id, Result<Message> result) {
  const auto node = calls_.extract(call_id);
  if (!node) return;
  loop_.cancel_timer(node.mapped().timer_id);
  node.mapped().reply.set_value(std::move(result));
}

void SimulatedTransport::fail_connection(const Connection& connection) {
  auto& current =
      opened_connections_[connection.server_address].at(static_cast<std::size_t>(connection.channel));
  if (current.get() == &connection)
    send_packet({.type = PacketType::kClose, .connection = std::move(current)});
  std::vector<std::uint64_t> call_ids;
  for (const auto& [call_id, call] : calls_) {
    if (call.connection_id == connection.id) call_ids.push_back(call_id);
  }
  for (const std::uint64_t call_id : call_ids) {
    finish_call(call_id,
                make_error(ErrorCode::kUnavailable, "connection to {} failed", connection.server_address));
  }
}

}  // namespace shoal::simulator
