#include "rpc/listener.h"

namespace shoal {
namespace {

constexpr int kMaxAcceptCountPerIteration = 16;
constexpr Duration kAcceptRetryDelay = 100ms;
// A misconfigured peer reconnects many times a second, which must not fill the log.
constexpr Duration kWarningInterval = 10s;

}  // namespace

Listener::Listener(TransportContext& context, FileDescriptor socket)
    : context_(context),
      socket_(std::move(socket)),
      watch_(context.loop.watch_descriptor(socket_.get(), [this] { accept_connections(); })),
      retry_timer_(context.loop),
      admission_(std::make_shared<AdmissionController>(context.loop,
                                                       static_cast<AdmissionControllerOwner&>(*this),
                                                       context.options.admission_budget_bytes)) {}

void Listener::push(ConnectionId connection_id, Service service, Message message) {
  const auto position = links_.find(connection_id);
  if (position != links_.end()) position->second->push(service, std::move(message));
}

void Listener::push_to_all(Service service, const Message& message) {
  for (const auto& [connection_id, link] : links_) link->push(service, message);
}

std::optional<ConnectionInfo> Listener::describe_connection(ConnectionId connection_id) const {
  const auto position = links_.find(connection_id);
  return position == links_.end() ? std::nullopt : position->second->describe_connection();
}

std::vector<ConnectionInfo> Listener::list_connections() const {
  std::vector<ConnectionInfo> connections;
  for (const auto& [connection_id, link] : links_) {
    if (auto connection = link->describe_connection()) connections.push_back(*std::move(connection));
  }
  return connections;
}

void Listener::admit_reply(const Peer& peer, std::size_t size, Promise<bool> is_admitted) {
  if (!links_.contains(peer.connection_id)) return is_admitted.set_value(false);
  admission_->admit_reply(peer, size, std::move(is_admitted));
}

bool Listener::try_defer_reply(const Peer& peer, const Promise<bool>& is_due) {
  return admission_->try_defer_reply(peer, is_due);
}

void Listener::request_handshake(ConnectionId connection_id) {
  handshake_requests_.push_back(connection_id);
  admit_handshakes();
}

void Listener::finish_handshake() {
  --pending_handshake_count_;
  admit_handshakes();
}

void Listener::admit_handshakes() {
  while (!handshake_requests_.empty() &&
         pending_handshake_count_ < context_.options.max_pending_handshake_count) {
    const auto position = links_.find(handshake_requests_.front());
    handshake_requests_.pop_front();
    if (position == links_.end()) continue;
    ++pending_handshake_count_;
    position->second->admit_handshake();
  }
  watch_->set_read_enabled(handshake_requests_.empty());
}

void Listener::remove_link(ConnectionId connection_id, const Address& remote_address, const Error& error) {
  const std::string message = fmt::format("closed the connection from {}: {}", remote_address, error.message);
  if (error.code == ErrorCode::kAccessDenied) {
    log_warning(message);
  } else {
    context_.loop.get_logger().debug(message);
  }
  admission_->remove_connection(connection_id);
  links_.erase(connection_id);
  if (context_.on_disconnect) context_.on_disconnect(connection_id);
}

void Listener::send_signal(ConnectionId connection_id, const AdmissionSignal& signal) {
  links_.at(connection_id)->send_signal(signal);
}

void Listener::close_stalled_connection(ConnectionId connection_id) {
  links_.at(connection_id)->fail({ErrorCode::kUnavailable, "the peer holds admission budget and is silent"});
}

void Listener::accept_connections() {
  for (int count = 0; count < kMaxAcceptCountPerIteration; ++count) {
    Result<FileDescriptor> socket = accept_socket(socket_);
    if (!socket) {
      log_warning(socket.error().message);
      watch_->set_read_enabled(false);
      return retry_timer_.start(kAcceptRetryDelay, [this] { watch_->set_read_enabled(true); });
    }
    if (!*socket) return;
    const ConnectionId connection_id = ++context_.last_connection_id;
    links_.emplace(connection_id,
                   std::make_shared<InboundLink>(context_, static_cast<InboundLinkOwner&>(*this), *admission_,
                                                 connection_id, *std::move(socket)));
  }
}

void Listener::log_warning(std::string_view message) {
  if (context_.loop.now() < next_warning_time_) return;
  next_warning_time_ = context_.loop.now() + kWarningInterval;
  context_.loop.get_logger().warn(message);
}

}  // namespace shoal
