#include "rpc/tcp_transport.h"

#include <array>
#include <optional>

#include "proto/credentials.pb.h"
#include "rpc/credential_identity.h"
#include "rpc/credential_reloader.h"
#include "rpc/listener.h"
#include "rpc/message_codec.h"
#include "rpc/outbound_link.h"
#include "rpc/stream_threads.h"

namespace shoal {
namespace {

// After a credential change, connections are replaced at random times in a window that grows with their
// number. A server then receives 200 handshakes a second, and 12,000 clients that change together send 300 to
// each of 400.
constexpr Duration kReconnectWindowPerInboundConnection = 5ms;
constexpr Duration kReconnectWindowPerAddress = 100ms;
constexpr Duration kSharedContentPeriod = 10s;

Result<FileDescriptor> listen_on_host(const HostAndPort& address) {
  SHOAL_ASSIGN(const std::vector<SocketAddress> socket_addresses, resolve_address(address));
  return open_listening_socket(socket_addresses.front());
}

}  // namespace

struct TcpTransport::State {
  State(EpollEventLoop& loop, TlsContext tls_context, const TcpTransportOptions& options,
        std::shared_ptr<HostResolver> resolver)
      : context{.loop = loop,
                .tls_context = std::move(tls_context),
                .options = options,
                .resolver = std::move(resolver)} {}

  OutboundLink& get_link(const Address& address, Channel channel) {
    std::unique_ptr<OutboundLink>& link = outbound_links[address].at(static_cast<std::size_t>(channel));
    if (!link) link = std::make_unique<OutboundLink>(context, address, channel);
    return *link;
  }

  // A token bucket for each address. See TcpTransportOptions::shared_content_call_count.
  bool try_share_default_link(const Address& address) {
    const int call_count = context.options.shared_content_call_count;
    if (call_count == 0 || !is_client_role(context.tls_context.get_role())) return false;
    const MonotonicTime now = context.loop.now();
    MonotonicTime& refill_time = content_refill_times.try_emplace(address, now).first->second;
    // The debt of a continued transfer keeps all of its calls off the default connection.
    refill_time = std::min(std::max(refill_time, now) + kSharedContentPeriod / call_count,
                           now + 2 * kSharedContentPeriod);
    return refill_time <= now + kSharedContentPeriod;
  }

  OutboundLink& get_bulk_link(const Address& address, Service service) {
    OutboundLink& bulk_link = get_link(address, Channel::kBulk);
    OutboundLink& default_link = get_link(address, Channel::kDefault);
    // A client that makes one call at a time needs no second connection, and spares the server its handshake.
    if (service == Service::kSet && !bulk_link.has_connection() && default_link.is_established() &&
        default_link.is_idle()) {
      return default_link;
    }
    if (!bulk_link.has_failed_to_connect()) return bulk_link;
    // A process that has run out of descriptors continues on the connection that it has.
    bulk_link.prepare_connection();
    return default_link.is_established() ? default_link : bulk_link;
  }

  // For a session's renewals and probes. See BacklogDetector.
  OutboundLink& get_renewal_link(const Address& address) {
    OutboundLink& default_link = get_link(address, Channel::kDefault);
    if (!default_link.has_backlog()) return default_link;
    OutboundLink& heartbeat_link = get_link(address, Channel::kHeartbeat);
    // A process that has run out of descriptors continues on the connection that it has.
    return heartbeat_link.has_failed_to_connect() ? default_link : heartbeat_link;
  }

  TransportContext context;
  absl::flat_hash_map<Address, std::array<std::unique_ptr<OutboundLink>, kChannelCount>> outbound_links;
  absl::flat_hash_map<Address, MonotonicTime> content_refill_times;
  std::optional<Listener> listener;
  StreamThreads stream_threads{context};
  std::optional<CredentialReloader> credential_reloader;
};

TcpTransport::TcpTransport(EpollEventLoop& loop, TlsContext tls_context, TcpTransportOptions options,
                           std::shared_ptr<HostResolver> resolver)
    : state_(std::make_unique<State>(loop, std::move(tls_context), options, std::move(resolver))) {
  raise_descriptor_limit();
  state_->context.on_revocations_received = [this] {
    set_revocations(
        std::make_shared<RevocationList>(state_->context.received_revocations.build_effective_list()));
  };
  if (options.credential_poll_interval > 0s && !state_->context.tls_context.get_path().empty())
    state_->credential_reloader.emplace(state_->context,
                                        std::bind_front(&TcpTransport::replace_credential, this));
}

TcpTransport::~TcpTransport() { state_->context.lookup_stop_source.request_stop(); }

Result<Address> TcpTransport::listen(const Address& address) {
  SHOAL_CHECK(!state_->listener, "listen was called twice: address={}", address);
  SHOAL_ASSIGN(HostAndPort bound_address, parse_address(address));
  Result<FileDescriptor> socket = listen_on_host(bound_address);
  if (!socket) return make_error(socket.code(), "cannot listen on {}: {}", address, socket.error().message);
  SHOAL_ASSIGN(bound_address.port, get_local_port(*socket));
  state_->listener.emplace(state_->context, *std::move(socket));
  return format_address(bound_address);
}

void TcpTransport::replace_credential(const TlsContext& tls_context) {
  state_->context.tls_context = tls_context;
  state_->context.session_ticket.reset();
  for (const auto& [address, links] : state_->outbound_links) {
    for (const std::unique_ptr<OutboundLink>& link : links) {
      if (link) link->schedule_reconnect(state_->outbound_links.size() * kReconnectWindowPerAddress);
    }
  }
  pb::CredentialNotice notice;
  notice.set_reconnect_window_ms(state_->context.established_connections.size() *
                                 kReconnectWindowPerInboundConnection / 1ms);
  if (state_->listener) state_->listener->push_to_all(Service::kCredentialNotice, encode_message(notice));
  state_->stream_threads.update_transports(
      [tls_context](TcpTransport& transport) { transport.replace_credential(tls_context); });
}

void TcpTransport::set_revocations(const std::shared_ptr<const RevocationList>& revocations) {
  const pb::RevocationList changes = revocations->get_changes(*state_->context.revocations);
  state_->context.revocations = revocations;
  state_->stream_threads.update_transports(
      [revocations](TcpTransport& transport) { transport.set_revocations(revocations); });
  std::vector<std::shared_ptr<Connection>> connections;
  for (Connection* connection : state_->context.established_connections)
    connections.push_back(connection->shared_from_this());
  for (const std::shared_ptr<Connection>& connection : connections) {
    connection->recheck_peer_credential();
    connection->send_revocations(changes);
  }
}

void TcpTransport::set_wall_clock(std::function<Duration()> get_wall_time) {
  state_->context.get_wall_time = std::move(get_wall_time);
}

const TlsContext& TcpTransport::get_tls_context() const { return state_->context.tls_context; }

const CredentialIdentity& TcpTransport::get_credential() const {
  return state_->context.tls_context.get_identity();
}

std::vector<ConnectionInfo> TcpTransport::list_connections() const {
  return state_->listener ? state_->listener->list_connections() : std::vector<ConnectionInfo>();
}

std::optional<ConnectionInfo> TcpTransport::describe_connection(ConnectionId connection_id) const {
  return state_->listener ? state_->listener->describe_connection(connection_id) : std::nullopt;
}

void TcpTransport::start_call(const Address& address, Channel channel, Service service, Message request,
                              Duration timeout, Promise<Result<Message>> reply) {
  if (channel == Channel::kHeartbeat && service == Service::kSet) {
    // A server's heartbeat links belong to Raft.
    if (get_tls_context().get_role() == Role::kServer) channel = Channel::kDefault;
    return state_->get_renewal_link(address).start_call(channel, service, std::move(request), timeout,
                                                        std::move(reply));
  }
  const bool is_stream = channel == Channel::kStream;
  const bool has_content = is_stream || channel == Channel::kBulk;
  if (has_content && service == Service::kSet && state_->try_share_default_link(address)) {
    return state_->get_link(address, Channel::kDefault)
        .start_call(channel, service, std::move(request), timeout, std::move(reply));
  }
  if (is_stream && state_->stream_threads.assign_thread(address)) {
    // A process that has run out of descriptors continues on the connection that it has.
    auto try_default_link = [this, address, service, request, timeout, reply] {
      OutboundLink& link = state_->get_link(address, Channel::kDefault);
      if (!link.is_established()) return false;
      link.start_call(Channel::kStream, service, request, timeout, reply);
      return true;
    };
    return state_->stream_threads.start_call(address, service, std::move(request), timeout,
                                             {std::move(reply), std::move(try_default_link)});
  }
  OutboundLink& link =
      has_content ? state_->get_bulk_link(address, service) : state_->get_link(address, channel);
  link.start_call(channel, service, std::move(request), timeout, std::move(reply));
}

void TcpTransport::send(const Address& address, Channel channel, Service service, Message message) {
  state_->get_link(address, channel).send(service, std::move(message));
}

void TcpTransport::push(ConnectionId connection_id, Service service, Message message) {
  if (state_->listener) state_->listener->push(connection_id, service, std::move(message));
}

void TcpTransport::prepare_address(const Address& address) {
  const Result<HostAndPort> name = parse_address(address);
  if (!name || parse_numeric_address(*name)) return;
  state_->context.prefetch_pool.submit(
      [&context = state_->context, name = *name] {
        // A connection attempt repeats a failed lookup.
        if (context.resolver->get_last_addresses(name).empty())
          static_cast<void>(context.resolver->resolve_host(name, context.loop.get_logger(),
                                                           context.lookup_stop_source.get_token()));
      },
      nullptr);
}

void TcpTransport::prepare_connection(const Address& address, Channel channel) {
  state_->get_link(address, channel).prepare_connection();
}

void TcpTransport::set_handler(Service service, Handler handler) {
  if (handler) {
    state_->context.handlers[service] = std::make_shared<Handler>(std::move(handler));
  } else {
    state_->context.handlers.erase(service);
  }
}

void TcpTransport::set_disconnect_handler(DisconnectHandler handler) {
  state_->context.on_disconnect = std::move(handler);
}

Future<bool> TcpTransport::admit_reply(const Peer& peer, std::size_t size) {
  const Promise<bool> is_admitted(get_loop());
  state_->listener.value().admit_reply(peer, size, is_admitted);
  return is_admitted.get_future();
}

bool TcpTransport::try_defer_reply(const Peer& peer, const Promise<bool>& is_due) {
  return state_->listener.value().try_defer_reply(peer, is_due);
}

AdmissionStatistics TcpTransport::get_admission_statistics() const {
  const std::optional<Listener>& listener = state_->listener;
  return listener ? listener->get_admission_statistics() : AdmissionStatistics();
}

std::optional<MonotonicTime> TcpTransport::get_last_client_input_time() const {
  const std::optional<Listener>& listener = state_->listener;
  return listener ? listener->get_last_client_input_time() : MonotonicTime::min();
}

Duration TcpTransport::get_handshake_age(int index) const {
  const std::optional<Listener>& listener = state_->listener;
  return listener ? listener->get_handshake_age(index) : Duration::zero();
}

EventLoop& TcpTransport::get_loop() { return state_->context.loop; }

}  // namespace shoal
