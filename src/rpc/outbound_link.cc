#include "rpc/outbound_link.h"

#include <algorithm>

#include "proto/credentials.pb.h"
#include "rpc/credential_identity.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

// Thousands of connections may wait at one server. So the time between answered probes grows with the time
// that the calls have waited, up to this many keepalive intervals.
constexpr int kMaxChecksPerProbe = 16;
// Thousands of clients may share a revoked credential, and their handshakes must not delay those of others.
constexpr Duration kMinRefusalDelay = 100ms;
// With the delays of a search for a leader, a client resumes within 10 s of a reinstatement.
constexpr Duration kMaxRefusalDelay = 5s;
constexpr Duration kConnectionLimitDelay = 1s;
constexpr Duration kIdleWaitTimeout = 2s;
constexpr Duration kIdlePollInterval = 20ms;
// Exceeds Raft's heartbeat intervals. Two followers that lose their leader's connection together elect
// another.
constexpr Duration kHeartbeatReconnectInterval = 500ms;

}  // namespace

OutboundLink::OutboundLink(TransportContext& context, Address address, Channel channel)
    : context_(context),
      address_(std::move(address)),
      channel_(channel),
      admission_(context.loop, *this),
      calls_(context.loop, address_, [this](std::uint64_t call_id) { admission_.cancel_call(call_id); }),
      connect_timer_(context.loop),
      reconnect_timer_(context.loop),
      liveness_timer_(context.loop) {}

OutboundLink::~OutboundLink() {
  if (connection_) connection_->close();
  calls_.fail_all_calls({ErrorCode::kUnavailable, "the transport was destroyed"});
}

void OutboundLink::start_call(Channel channel, Service service, Message request, Duration timeout,
                              Promise<Result<Message>> reply) {
  if (const Status status = check_can_send(request); !status) return reply.set_value(status.error());
  if (const Status status = admission_.check_can_call(); !status) return reply.set_value(status.error());
  if (is_declined()) {
    Error error =
        make_error(ErrorCode::kUnavailable, "{}: the server has declined a second connection", address_);
    error.is_connect_failure = true;
    return reply.set_value(std::move(error));
  }
  is_client_of_set_ |= service == Service::kSet && is_client();
  is_bulk_ = (is_bulk_ && !calls_.empty()) || channel == Channel::kBulk || channel == Channel::kStream;
  const std::uint64_t call_id =
      calls_.add_call(timeout, reply, request.accepts_late_reply, !request.payloads.empty());
  if (channel_ == Channel::kDefault && channel == Channel::kHeartbeat)
    backlog_.add_renewal(call_id, std::move(reply));
  if (request.is_probe) last_probe_call_id_ = call_id;
  // Raft reacts to a closed connection.
  if (channel_ != Channel::kDefault && service == Service::kSet &&
      !std::exchange(has_recent_call_, true).has_value())
    schedule_idle_check();
  admission_.start_call(call_id, service, std::move(request));
}

void OutboundLink::send_request(std::uint64_t call_id, Service service, Message request) {
  send_frame({FrameKind::kRequest, service, call_id, std::move(request)});
}

void OutboundLink::send_signal(const AdmissionSignal& signal) { send_frame(make_signal_frame(signal)); }

void OutboundLink::complete_call(std::uint64_t call_id, Result<Message> result) {
  admission_.finish_call(call_id);
  calls_.complete_call(call_id, std::move(result));
}

void OutboundLink::handle_signal(const Frame& frame) {
  const Result<AdmissionSignal> signal = decode_signal(frame.call_id, frame.message.body.view());
  const Status status = signal ? admission_.handle_signal(*signal) : signal.error();
  if (!status) connection_->fail(status.error());
}

void OutboundLink::handle_notice(const Frame& frame) {
  const auto notice = decode_body<pb::CredentialNotice>(frame.message.body);
  if (!notice) return connection_->fail(notice.error());
  if (notice->has_ticket()) {
    connection_->store_ticket(notice->ticket().identity(), notice->ticket().key());
  } else if (notice->has_reconnect_window_ms()) {
    schedule_reconnect(notice->reconnect_window_ms() * 1ms);
  } else if (notice->has_revocations()) {
    if (context_.receives_revocations()) connection_->merge_revocations(notice->revocations());
  } else if (notice->has_reached_connection_limit()) {
    next_connect_time_ = context_.loop.now() + kConnectionLimitDelay;
    if (is_auxiliary()) decline_end_time_ = context_.loop.now() + context_.options.idle_bulk_timeout;
    peer_ = {};  // It counts as a failure to connect.
    connection_->fail(make_error(ErrorCode::kUnavailable,
                                 "the server's descriptor limit allows only {} client connections",
                                 notice->reached_connection_limit()));
  } else if (notice->has_refusal()) {
    calls_.fail_calls_through(frame.call_id,
                              make_error(ErrorCode::kUnavailable, "{}: {}", address_, notice->refusal()));
    connection_->fail({ErrorCode::kAccessDenied, notice->refusal()});
  }
}

void OutboundLink::schedule_reconnect(Duration window) {
  refusal_ = {};
  if (!connection_) return;
  reconnect_timer_.start(generate_jitter(context_.loop, window),
                         [this] { reconnect_when_idle(context_.loop.now() + kIdleWaitTimeout); });
}

void OutboundLink::reconnect_when_idle(MonotonicTime deadline) {
  const MonotonicTime now = context_.loop.now();
  // Clients and servers repeat an interrupted call. An administrator's command would fail.
  const bool may_interrupt = now >= deadline && context_.tls_context.get_role() != Role::kAdministrator;
  const bool is_heartbeat = channel_ == Channel::kHeartbeat;
  if ((!is_idle() && !may_interrupt) || (is_heartbeat && now < context_.next_heartbeat_reconnect_time))
    return reconnect_timer_.start(kIdlePollInterval, [this, deadline] { reconnect_when_idle(deadline); });
  if (is_heartbeat) context_.next_heartbeat_reconnect_time = now + kHeartbeatReconnectInterval;
  connection_->shared_from_this()->fail({ErrorCode::kUnavailable, "reconnecting after a credential change"});
  prepare_connection();  // Servers report a credential as in use only while it has a connection.
}

void OutboundLink::send(Service service, Message message) {
  const Status status = check_can_send(message);
  if (status) return send_frame({FrameKind::kOneWay, service, 0, std::move(message)});
  if (status.code() != ErrorCode::kUnavailable) {
    context_.loop.get_logger().error("dropped a message to {}: {}", address_, status.error().message);
  }
}

void OutboundLink::prepare_connection() {
  is_client_of_set_ |= is_client();
  if (!connection_ && !is_declined()) send_frame({.kind = FrameKind::kKeepalive});
}

Status OutboundLink::check_can_send(const Message& message) const {
  if (connection_ && connection_->get_unsent_size() >= context_.options.max_queued_bytes) {
    return make_error(ErrorCode::kUnavailable, "{}: send queue is full: unsent_size={}", address_,
                      connection_->get_unsent_size());
  }
  return check_message_limits(message);
}

void OutboundLink::send_frame(const Frame& frame) {
  if (!connection_) {
    connection_ = std::make_shared<Connection>(context_, static_cast<ConnectionObserver&>(*this));
    connect_timer_.start(next_connect_time_ - context_.loop.now(), [this] { resolve_and_connect(); });
    if (context_.receives_revocations()) {
      pb::CredentialNotice notice;
      notice.set_known_revocation_digest(context_.received_revocations.get_verified_list().get_digest());
      connection_->send_notice(notice);
    }
    if (is_auxiliary()) {
      pb::CredentialNotice notice;
      notice.set_is_auxiliary(true);
      connection_->send_notice(notice);
    }
  }
  connection_->send_frame(frame);
}

void OutboundLink::resolve_and_connect() {
  const std::shared_ptr<Connection> connection = connection_;
  if (context_.loop.now() < refusal_.retry_time) return connection->fail(refusal_.error);
  const Result<HostAndPort> address = parse_address(address_);
  if (!address) return connection->fail(address.error());
  if (const auto numeric_address = parse_numeric_address(*address)) return start_connect(*numeric_address);
  is_waiting_for_address_ = true;
  if (auto last_addresses = context_.resolver->get_last_addresses(*address); !last_addresses.empty()) {
    connect_timer_.start(is_resolving_ ? 0s : context_.options.resolve_timeout,
                         [this, addresses = std::move(last_addresses)] { connect_to_host(addresses); });
  }
  if (std::exchange(is_resolving_, true)) return;
  auto result = std::make_shared<Result<HostResolver::SocketAddresses>>(ErrorCode::kUnavailable);
  context_.resolver_pool.submit(
      [result, &context = context_, name = *address] {
        *result = context.resolver->resolve_host(name, context.loop.get_logger(),
                                                 context.lookup_stop_source.get_token());
      },
      [this, result, lifetime = std::weak_ptr(lifetime_)] {
        if (lifetime.expired()) return;
        is_resolving_ = false;
        connect_to_host(*result);
      });
}

void OutboundLink::connect_to_host(const Result<HostResolver::SocketAddresses>& addresses) {
  if (!std::exchange(is_waiting_for_address_, false)) return;
  if (!addresses) return connection_->shared_from_this()->fail(addresses.error());
  start_connect((*addresses)[failed_connect_count_ % addresses->size()]);
}

void OutboundLink::start_connect(const SocketAddress& address) {
  const TcpTransportOptions& options = context_.options;
  const bool is_tolerant = tolerates_delays();
  socket_address_ = address;
  connection_->shared_from_this()->connect(
      address, is_tolerant ? options.get_long_connect_timeout() : options.connect_timeout,
      is_tolerant ? options.get_max_silence() : options.silence_timeout);
}

bool OutboundLink::is_client() const { return is_client_role(context_.tls_context.get_role()); }

void OutboundLink::handle_established(Role peer_role) { peer_ = {++context_.last_connection_id, peer_role}; }

void OutboundLink::handle_frame(Frame frame) {
  backlog_.record_frame(frame);
  switch (frame.kind) {
    case FrameKind::kResponse:
      if (is_bulk_) calls_.record_progress();
      if (!frame.message.payloads.empty()) liveness_.check_count = 0;  // The link is streaming, not waiting.
      return complete_call(frame.call_id, std::move(frame.message));
    case FrameKind::kNoResponse:
      return complete_call(frame.call_id, make_error(ErrorCode::kUnavailable,
                                                     "{}: service {} is not running or dropped the request",
                                                     address_, static_cast<int>(frame.service)));
    case FrameKind::kOneWay:
      if (frame.service == Service::kCredentialNotice) return handle_notice(frame);
      return context_.dispatch_message(frame.service, Peer(peer_), std::move(frame.message), nullptr);
    case FrameKind::kRequest:
      return connection_->fail({ErrorCode::kUnavailable, "received a request on an outbound connection"});
    case FrameKind::kAdmission:
      return handle_signal(frame);
    case FrameKind::kKeepalive:
      return;
  }
}

void OutboundLink::handle_bytes_received() {
  if (is_bulk_ && !calls_.empty() && connection_->is_transferring()) calls_.record_progress();
  liveness_.has_received = true;
  path_probe_.reset();
  liveness_.is_answer_owed = false;
}

void OutboundLink::handle_bytes_sent() {
  liveness_.is_answer_owed = true;
  schedule_liveness_check();
}

void OutboundLink::handle_failure(const Error& error) {
  Error call_error = make_error(error.code, "{}: {}", address_, error.message);
  call_error.is_connect_failure = !is_established();
  context_.loop.get_logger().debug("outbound connection failed: {}", call_error.message);
  if (peer_.connection_id == 0 || error.code == ErrorCode::kAccessDenied) {
    next_connect_time_ = std::max(next_connect_time_, context_.loop.now() + context_.options.reconnect_delay);
    ++failed_connect_count_;
  }
  if (error.code != ErrorCode::kAccessDenied) {
    refusal_ = {};
  } else if (const MonotonicTime now = context_.loop.now(); now >= refusal_.retry_time) {
    refusal_ = {error, now + refusal_.next_delay,
                std::clamp(2 * refusal_.next_delay, kMinRefusalDelay, kMaxRefusalDelay)};
  }
  connection_.reset();
  reconnect_timer_.cancel();
  is_waiting_for_address_ = false;
  peer_ = {};
  liveness_ = {};
  liveness_timer_.cancel();
  path_probe_.reset();
  admission_.reset();
  backlog_ = {};
  calls_.fail_all_calls(call_error);
}

void OutboundLink::schedule_idle_check() {
  idle_timer_.start(context_.options.idle_bulk_timeout, [this] {
    calls_.remove_expired_calls();
    if (has_recent_call_ == true || !calls_.empty()) {
      has_recent_call_ = !calls_.empty();
      return schedule_idle_check();
    }
    has_recent_call_.reset();
    if (connection_) connection_->shared_from_this()->fail({ErrorCode::kUnavailable, "closed while idle"});
  });
}

// Checks fall on multiples of the interval, so that all links of a process share one wakeup.
void OutboundLink::schedule_liveness_check() {
  if (std::exchange(liveness_.is_check_scheduled, true)) return;
  const Duration interval = context_.options.keepalive_interval;
  liveness_timer_.start(interval - context_.loop.now().time_since_epoch() % interval,
                        [this] { check_liveness(); });
}

// Silence is counted in checks, not in elapsed time, so that a pause of this process closes nothing.
void OutboundLink::check_liveness() {
  backlog_.expire_delayed_renewals(*connection_);
  calls_.remove_expired_calls();
  if (calls_.empty() && !liveness_.is_answer_owed) {
    liveness_ = {};
    path_probe_.reset();
    return;
  }
  ++liveness_.check_count;
  if (std::exchange(liveness_.has_received, false)) {
    liveness_.silent_check_count = liveness_.unacknowledged_check_count = 0;
    liveness_.queued_read_check_count = 0;
    liveness_.next_probe_check_count =
        liveness_.check_count + std::min(liveness_.check_count, kMaxChecksPerProbe);
    // Shows the server that a slow reply, which holds its budget, is still being read.
    if (connection_->is_receiving_message()) send_frame({.kind = FrameKind::kKeepalive});
  } else if (!(tolerates_delays() ? check_delayed_peer() : check_prompt_peer())) {
    return fail_silent_connection();
  }
  liveness_.is_check_scheduled = false;
  schedule_liveness_check();
}

bool OutboundLink::check_prompt_peer() {
  if (!liveness_.is_answer_owed && liveness_.check_count < liveness_.next_probe_check_count) return true;
  if (get_silence() >= context_.options.silence_timeout) return false;
  if (liveness_.silent_check_count++ == 0) connection_->send_frame({.kind = FrameKind::kKeepalive});
  return true;
}

bool OutboundLink::check_delayed_peer() {
  const TcpTransportOptions& options = context_.options;
  if (get_silence() >= options.get_max_silence()) return false;
  // The transport answers this even if the handlers are slow.
  if (++liveness_.silent_check_count == options.get_max_silence() / options.keepalive_interval / 2)
    connection_->send_frame({.kind = FrameKind::kKeepalive});
  check_queued_reads();
  // If the peer's host acknowledges, the path works, and a new connection would reach the same slow process.
  if (connection_->is_acknowledged()) {
    liveness_.unacknowledged_check_count = 0;
    path_probe_.reset();
  } else if (++liveness_.unacknowledged_check_count * options.keepalive_interval > options.silence_timeout &&
             !path_probe_) {
    path_probe_ =
        std::make_unique<PathProbe>(context_.loop, socket_address_, options.get_long_connect_timeout(),
                                    options.get_max_silence(), [this] { fail_silent_connection(); });
  }
  return true;
}

void OutboundLink::check_queued_reads() {
  if (liveness_.check_count < liveness_.next_probe_check_count || !calls_.has_queued_reads()) return;
  const Duration silence = liveness_.queued_read_check_count++ * context_.options.keepalive_interval;
  if (silence == 0s) connection_->send_frame({.kind = FrameKind::kKeepalive});
  if (silence >= context_.options.silence_timeout) calls_.expire_queued_reads();
}

Duration OutboundLink::get_silence() const {
  return liveness_.silent_check_count * context_.options.keepalive_interval;
}

void OutboundLink::fail_silent_connection() {
  connection_->shared_from_this()->fail(
      make_error(ErrorCode::kUnavailable, "no answer to keepalive probes for {} ms", get_silence() / 1ms));
}

}  // namespace shoal
