#include "rpc/listener.h"

#include <unistd.h>

#include <algorithm>

#include "rpc/credential_identity.h"

namespace shoal {
namespace {

constexpr int kMaxAcceptCountPerIteration = 16;
constexpr Duration kAcceptRetryDelay = 100ms;
// A misconfigured peer reconnects many times a second, which must not fill the log.
constexpr Duration kWarningInterval = 10s;
// For the files that storage keeps open, about 640, and for outbound connections to 400 servers.
constexpr std::size_t kReservedDescriptorCount = 2048;
// The accepted connections that clients leave for servers, administrators and handshakes.
constexpr std::size_t kReservedConnectionCount = 2048;
// In a burst at the descriptor limit, connections would otherwise evict each other before any has finished.
constexpr Duration kMinEvictionAge = 250ms;

std::size_t get_max_connection_count(const TcpTransportOptions& options) {
  const auto limit =
      std::min(static_cast<std::size_t>(::sysconf(_SC_OPEN_MAX)), options.max_descriptor_count);
  return limit - std::min(kReservedDescriptorCount, limit / 4 * 3);
}

}  // namespace

Listener::Listener(TransportContext& context, FileDescriptor socket)
    : context_(context),
      socket_(std::move(socket)),
      watch_(context.loop.watch_descriptor(socket_.get(), [this] { accept_connections(); })),
      max_connection_count_(get_max_connection_count(context.options)),
      retry_timer_(context.loop),
      admission_timer_(context.loop),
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

void Listener::finish_first_handshake_step() {
  --pending_handshake_count_;
  // An admission may evict the calling link, so it leaves that link's call stack.
  if (!handshake_requests_.empty()) admission_timer_.start(0s, [this] { admit_handshakes(); });
}

std::optional<std::size_t> Listener::register_peer(const Peer& peer) {
  unauthenticated_connections_.remove_connection(peer.connection_id);
  started_handshakes_.remove_connection(peer.connection_id);
  if (!is_client_role(peer.role)) return std::nullopt;
  const std::size_t limit = get_client_connection_limit();
  if (client_connection_ids_.size() >= limit && !auxiliary_connection_ids_.empty()) {
    links_.at(*auxiliary_connection_ids_.begin())
        ->fail({ErrorCode::kUnavailable, "another client needs the descriptor of this auxiliary connection"});
  }
  if (client_connection_ids_.size() >= limit) {
    log_warning(
        fmt::format("refused a client: the descriptor limit allows only {} client connections", limit));
    return limit;
  }
  client_connection_ids_.insert(peer.connection_id);
  return std::nullopt;
}

// The margin keeps auxiliary connections from evicting each other.
std::optional<std::size_t> Listener::register_auxiliary_connection(ConnectionId connection_id) {
  const std::size_t limit = get_client_connection_limit();
  if (client_connection_ids_.size() > limit - limit / 8) return limit;
  if (client_connection_ids_.contains(connection_id)) auxiliary_connection_ids_.insert(connection_id);
  return std::nullopt;
}

std::size_t Listener::get_client_connection_limit() const {
  return max_connection_count_ - std::min(kReservedConnectionCount, max_connection_count_ / 4);
}

void Listener::admit_handshakes() {
  while (!handshake_requests_.empty() &&
         pending_handshake_count_ < context_.options.max_pending_handshake_count) {
    const auto position = links_.find(handshake_requests_.front());
    handshake_requests_.pop_front();
    if (position == links_.end()) continue;
    ++pending_handshake_count_;
    position->second->admit_handshake();
    started_handshakes_.add_connection(position->first, position->second->get_peer_address());
    if (started_handshakes_.size() > context_.options.max_unfinished_handshake_count) {
      links_.at(started_handshakes_.get_eviction_candidate())
          ->fail({ErrorCode::kUnavailable, "too many unfinished handshakes"});
    }
  }
  watch_->set_read_enabled(handshake_requests_.empty());
}

MonotonicTime Listener::get_last_client_input_time() const {
  MonotonicTime input_time = last_closed_client_input_time_;
  for (const auto& [connection_id, link] : links_)
    input_time = std::max(input_time, link->get_last_client_input_time());
  return input_time;
}

Duration Listener::get_handshake_age(int index) const {
  if (std::ssize(unauthenticated_connections_) <= index) return {};
  return context_.loop.now() - links_.at(unauthenticated_connections_.get_id(index))->get_accept_time();
}

void Listener::remove_link(ConnectionId connection_id, const Address& remote_address, const Error& error) {
  const std::string message = fmt::format("closed the connection from {}: {}", remote_address, error.message);
  if (error.code == ErrorCode::kAccessDenied) {
    log_warning(message);
  } else {
    context_.loop.get_logger().debug(message);
  }
  admission_->remove_connection(connection_id);
  unauthenticated_connections_.remove_connection(connection_id);
  started_handshakes_.remove_connection(connection_id);
  client_connection_ids_.erase(connection_id);
  auxiliary_connection_ids_.erase(connection_id);
  if (const auto link = links_.extract(connection_id))
    last_closed_client_input_time_ =
        std::max(last_closed_client_input_time_, link.mapped()->get_last_client_input_time());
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
    if (links_.size() >= max_connection_count_ && !try_evict_connection()) {
      return pause_accepting(
          fmt::format("the descriptor limit allows only {} accepted connections", max_connection_count_));
    }
    Result<FileDescriptor> socket = accept_socket(socket_);
    if (!socket) return pause_accepting(socket.error().message);
    if (!*socket) return;
    const ConnectionId connection_id = ++context_.last_connection_id;
    links_.emplace(connection_id,
                   std::make_shared<InboundLink>(context_, static_cast<InboundLinkOwner&>(*this), *admission_,
                                                 connection_id, *std::move(socket)));
    unauthenticated_connections_.add_connection(connection_id, links_.at(connection_id)->get_peer_address());
  }
}

bool Listener::try_evict_connection() {
  if (unauthenticated_connections_.size() == 0) return false;
  InboundLink& link = *links_.at(unauthenticated_connections_.get_eviction_candidate());
  if (context_.loop.now() - link.get_accept_time() < kMinEvictionAge) return false;
  link.fail({ErrorCode::kUnavailable, "the handshake is unfinished at the descriptor limit"});
  return true;
}

void Listener::pause_accepting(std::string_view reason) {
  log_warning(reason);
  watch_->set_read_enabled(false);
  retry_timer_.start(kAcceptRetryDelay, [this] { watch_->set_read_enabled(true); });
}

void Listener::log_warning(std::string_view message) {
  if (context_.loop.now() < next_warning_time_) return;
  next_warning_time_ = context_.loop.now() + kWarningInterval;
  context_.loop.get_logger().warn(message);
}

}  // namespace shoal
