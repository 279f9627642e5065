#include "rpc/outbound_link.h"

#include <algorithm>
#include <bit>

#include "proto/credentials.pb.h"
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
// The silence timeout of calls that accept a late reply, as a multiple of a measured delay.
constexpr int kSilenceTimeoutInDelays = 4;
// As multiples of TcpTransportOptions::silence_timeout: its limit, and its minimum while the peer's host
// acknowledges. The path then works, and a new connection would reach the same slow process.
// After an outage, TCP's next retransmission can be as late again. So the limit and the delay of the next
// connection must not exceed kMaxHolderOutage + kMaxRenewalRetryDelay together.
constexpr int kMaxSilenceTimeoutFactor = 11;
constexpr int kAcknowledgedSilenceTimeoutFactor = 8;
constexpr int kReconnectDelayDivisor = 16;
// Exceeds the period of a session's renewals, and the delay between the probes of its search.
constexpr Duration kSilenceTimeoutRetention = 10s;

}  // namespace

OutboundLink::OutboundLink(TransportContext& context, Address address, Channel channel)
    : context_(context),
      address_(std::move(address)),
      channel_(channel),
      admission_(context.loop, *this),
      calls_(context.loop, address_, [this](std::uint64_t call_id) { admission_.cancel_call(call_id); }),
      connect_timer_(context.loop),
      late_reply_silence_timeout_(context.options.silence_timeout),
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
  is_bulk_ = (is_bulk_ && !calls_.empty()) || channel == Channel::kBulk || channel == Channel::kStream;
  if (request.accepts_late_reply) {
    const MonotonicTime now = context_.loop.now();
    if (now >= std::exchange(last_wait_time_, now) + kSilenceTimeoutRetention &&
        !calls_.accepts_late_replies())
      late_reply_silence_timeout_ = context_.options.silence_timeout;
  }
  const std::uint64_t call_id = calls_.add_call(timeout, reply, request.accepts_late_reply);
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
  const Duration duration = calls_.complete_call(call_id, std::move(result));
  if (duration < late_reply_silence_timeout_ / kSilenceTimeoutInDelays)
    late_reply_silence_timeout_ =
        std::max(context_.options.silence_timeout, kSilenceTimeoutInDelays * duration);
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
  if (!connection_) send_frame({.kind = FrameKind::kKeepalive});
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
  connect_start_time_ = context_.loop.now();
  connection_->shared_from_this()->connect(address, get_silence_timeout());
}

Duration OutboundLink::get_silence_timeout() const {
  return calls_.accepts_late_replies() ? late_reply_silence_timeout_ : context_.options.silence_timeout;
}

void OutboundLink::raise_silence_timeout(Duration delay) {
  late_reply_silence_timeout_ = std::clamp(kSilenceTimeoutInDelays * delay, late_reply_silence_timeout_,
                                           kMaxSilenceTimeoutFactor * context_.options.silence_timeout);
}

// The first replacement is not delayed.
void OutboundLink::back_off_after_silence() {
  const Duration timeout = get_silence_timeout();
  const Duration max_delay = (timeout - context_.options.silence_timeout) / kReconnectDelayDivisor;
  next_connect_time_ =
      std::max(next_connect_time_, context_.loop.now() + generate_jitter(context_.loop, max_delay));
  raise_silence_timeout(timeout);
}

bool OutboundLink::has_silence_expired(Duration silence) const {
  const Duration min_timeout = context_.options.silence_timeout;
  if (silence < min_timeout || silence < get_silence_timeout()) return false;
  return silence >= kAcknowledgedSilenceTimeoutFactor * min_timeout || !calls_.accepts_late_replies() ||
         !connection_->is_acknowledged();
}

void OutboundLink::handle_established(Role peer_role) {
  peer_ = {++context_.last_connection_id, peer_role};
  connect_start_time_.reset();
}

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
  if (!std::exchange(liveness_.has_received, true))
    raise_silence_timeout(liveness_.unacknowledged_check_count * context_.options.keepalive_interval);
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
  if (const auto start_time = std::exchange(connect_start_time_, std::nullopt);
      start_time && context_.loop.now() - *start_time >= context_.options.silence_timeout)
    back_off_after_silence();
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
  admission_.reset();
  backlog_ = {};
  if (calls_.accepts_late_replies()) last_wait_time_ = context_.loop.now();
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
  const TcpTransportOptions& options = context_.options;
  backlog_.expire_delayed_renewals(*connection_);
  calls_.remove_expired_calls();
  if (calls_.accepts_late_replies()) last_wait_time_ = context_.loop.now();
  if (calls_.empty() && !liveness_.is_answer_owed) {
    liveness_ = {};
    return;
  }
  ++liveness_.check_count;
  const Duration silence = liveness_.silent_check_count * options.keepalive_interval;
  if (std::exchange(liveness_.has_received, false)) {
    liveness_.silent_check_count = liveness_.unacknowledged_check_count = 0;
    liveness_.next_probe_check_count =
        liveness_.check_count + std::min(liveness_.check_count, kMaxChecksPerProbe);
    // Shows the server that a slow reply, which holds its budget, is still being read.
    if (connection_->is_receiving_message()) send_frame({.kind = FrameKind::kKeepalive});
  } else if (!liveness_.is_answer_owed && liveness_.check_count < liveness_.next_probe_check_count) {
    // The peer has answered since the last send, and the next probe is not due.
  } else if (!has_silence_expired(silence)) {
    if (!connection_->is_acknowledged()) ++liveness_.unacknowledged_check_count;
    // One probe gets an answer. Those after 1, 2, 4... silence timeouts only show a host that has vanished.
    const auto timeout_count = static_cast<std::uint64_t>(silence / options.silence_timeout);
    if (silence == 0s || (silence % options.silence_timeout < options.keepalive_interval &&
                          std::has_single_bit(timeout_count)))
      connection_->send_frame({.kind = FrameKind::kKeepalive});
    ++liveness_.silent_check_count;
  } else {
    back_off_after_silence();
    return connection_->fail(
        make_error(ErrorCode::kUnavailable, "no answer to keepalive probes for {} ms", silence / 1ms));
  }
  liveness_.is_check_scheduled = false;
  schedule_liveness_check();
}

}  // namespace shoal
