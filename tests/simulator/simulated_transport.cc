#include "simulator/simulated_transport.h"

#include "rpc/frame.h"

namespace shoal::simulator {
namespace {

constexpr Duration kOverdueCallCheckPeriod = 500ms;  // As in OutboundLink.

void check_size(const Message& message) {
  const std::size_t size = get_message_size(message);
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
    if (reply_.connection) send_reply();
  }

  void operator()(Message message) {
    SHOAL_CHECK(reply_.connection != nullptr, "Responder called twice");
    reply_.type = PacketType::kReply;
    reply_.message = std::move(message);
    send_reply();
  }

 private:
  void send_reply() {
    const Peer peer{.connection_id = reply_.connection->id, .call_id = reply_.call_id};
    const std::size_t size = get_message_size(reply_.message);
    transport_.send_packet(std::exchange(reply_, {}));
    if (transport_.admission_) transport_.admission_->finish_request(peer, size);
  }

  SimulatedTransport& transport_;
  Packet reply_;
};

void SimulatedTransport::start_call(const Address& address, Channel channel, Service service, Message request,
                                    Duration timeout, Promise<Result<Message>> reply) {
  if (loop_.is_stopped()) return;
  // As in TcpTransport without a backlog, which only rpc/backlog_detector.h can find.
  if (channel == Channel::kHeartbeat && service == Service::kSet) channel = Channel::kDefault;
  const std::uint64_t call_id = ++last_call_id_;
  const std::shared_ptr<Connection> connection = get_connection(address, channel);
  calls_.emplace(call_id, PendingCall{connection->id, start_call_timer(call_id, timeout), std::move(reply),
                                      timeout, loop_.now(), request.accepts_late_reply});
  Caller& caller = callers_.try_emplace(connection->id, *this, connection).first->second;
  caller.get_admission().start_call(call_id, service, std::move(request));
}

TimerId SimulatedTransport::start_call_timer(std::uint64_t call_id, Duration timeout) {
  return loop_.start_timer(timeout, [this, call_id] { check_call_timeout(call_id); });
}

void SimulatedTransport::check_call_timeout(std::uint64_t call_id) {
  PendingCall& call = calls_.at(call_id);
  if (call.accepts_late_reply && !call.reply.has_value()) {
    const QueueDelay& delay = callers_.at(call.connection_id).get_queue_delay();
    const Duration extension =
        delay.extend_deadline(call.start_time, call.start_time + call.timeout) - loop_.now();
    if (extension > 0s) {
      call.timer_id = start_call_timer(call_id, std::min(extension, kOverdueCallCheckPeriod));
      return;
    }
  }
  finish_call(call_id, make_error(ErrorCode::kTimeout, "call timed out"));
}

void SimulatedTransport::Caller::send_signal(const AdmissionSignal& signal) {
  transport_.send_packet({.type = PacketType::kClientSignal, .connection = connection_, .signal = signal});
}

void SimulatedTransport::Caller::send_request(std::uint64_t call_id, Service service, Message request) {
  transport_.send_packet({PacketType::kRequest, connection_, service, call_id, std::move(request)});
}

bool SimulatedTransport::Caller::suspend_timeout(std::uint64_t call_id) {
  const auto found = transport_.calls_.find(call_id);
  if (found == transport_.calls_.end() || found->second.reply.has_value()) return false;
  transport_.loop_.cancel_timer(found->second.timer_id);
  return true;
}

bool SimulatedTransport::Caller::restart_timeout(std::uint64_t call_id) {
  const auto found = transport_.calls_.find(call_id);
  if (found == transport_.calls_.end()) return false;
  PendingCall& call = found->second;
  transport_.loop_.cancel_timer(call.timer_id);
  call.timer_id = transport_.start_call_timer(call_id, std::max(call.timeout, kMinTimeoutAfterGrant));
  return !call.reply.has_value();
}

Future<bool> SimulatedTransport::admit_reply(const Peer& peer, std::size_t size) {
  const Promise<bool> is_admitted(loop_);
  admission_.value().admit_reply(peer, size, is_admitted);
  return is_admitted.get_future();
}

bool SimulatedTransport::try_defer_reply(const Peer& peer, const Promise<bool>& is_due) {
  return admission_.value().try_defer_reply(peer, is_due);
}

AdmissionStatistics SimulatedTransport::get_admission_statistics() const {
  return admission_ ? admission_->get_statistics() : AdmissionStatistics();
}

void SimulatedTransport::set_admission_budget(std::size_t budget_bytes) {
  admission_.emplace(loop_, static_cast<AdmissionControllerOwner&>(*this), budget_bytes);
}

void SimulatedTransport::send_signal(ConnectionId connection_id, const AdmissionSignal& signal) {
  send_packet({.type = PacketType::kServerSignal,
               .connection = accepted_connections_.at(connection_id),
               .signal = signal});
}

void SimulatedTransport::close_stalled_connection(ConnectionId connection_id) {
  const std::shared_ptr<Connection> connection = accepted_connections_.at(connection_id);
  send_packet({.type = PacketType::kReset, .connection = connection});
  handle_packet({.type = PacketType::kClose, .connection = connection});
}

void SimulatedTransport::handle_signal(const Packet& packet) {
  Status status;
  if (packet.is_to_server()) {
    status = admission_.value().handle_signal(packet.connection->id, packet.signal);
  } else if (const auto found = callers_.find(packet.connection->id); found != callers_.end()) {
    status = found->second.get_admission().handle_signal(packet.signal);
  }
  SHOAL_CHECK(status, "{}", status.error().to_string());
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
  admission_.reset();
  callers_.clear();
  for (const auto& [connection_id, connection] : std::exchange(accepted_connections_, {})) {
    if (resets_connections) {
      network_.send_packet({.type = PacketType::kReset, .connection = connection});
    } else {
      network_.report_loss(connection);
    }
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
  if (packet.is_to_server()) admission_.value().record_input(packet.connection->id);
  switch (packet.type) {
    case PacketType::kClientSignal:
    case PacketType::kServerSignal:
      handle_signal(packet);
      break;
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
      admission_.value().remove_connection(packet.connection->id);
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
  const Peer peer{connection.id, (packet.is_to_server() ? connection.client : connection.server)->role_,
                  packet.call_id};
  if (responder && packet.service == Service::kSet)
    admission_.value().start_request(peer, get_payload_size(packet.message));
  (*handler)(peer, std::move(packet.message), std::move(responder));
}

void SimulatedTransport::finish_call(std::uint64_t call_id, Result<Message> result) {
  const auto node = calls_.extract(call_id);
  if (!node) return;
  loop_.cancel_timer(node.mapped().timer_id);
  if (const auto found = callers_.find(node.mapped().connection_id); found != callers_.end()) {
    AdmissionClient& admission = found->second.get_admission();
    if (result.code() == ErrorCode::kTimeout) {
      admission.cancel_call(call_id);
    } else {
      admission.finish_call(call_id);
      found->second.get_queue_delay().record_reply(node.mapped().start_time, loop_.now());
    }
  }
  node.mapped().reply.set_value(std::move(result));
}

void SimulatedTransport::fail_connection(const Connection& connection) {
  auto& current =
      opened_connections_[connection.server_address].at(static_cast<std::size_t>(connection.channel));
  if (current.get() == &connection)
    send_packet({.type = PacketType::kClose, .connection = std::move(current)});
  callers_.erase(connection.id);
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
