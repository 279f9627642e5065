#include "rpc/inbound_link.h"

#include "rpc/credential_identity.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

// Estimates of the memory that a request and each of its payloads hold beyond their bytes.
constexpr std::size_t kRequestOverhead = kKiB;
constexpr std::size_t kPayloadOverhead = 64;

// Requests that were admitted before reading paused may still have large replies. Those that would grow the
// send queue beyond this multiple of max_queued_bytes fail instead.
constexpr std::size_t kReplyQueueFactor = 2;

}  // namespace

// The callable inside a Responder. It answers exactly once: if it is never called, with kNoResponse.
class InboundLink::PendingResponse {
 public:
  PendingResponse(InboundLink& link, const Peer& peer, const Frame& request)
      : link_(link.weak_from_this()),
        admission_(link.admission_.weak_from_this()),
        peer_(peer),
        service_(request.service),
        cost_(kRequestOverhead + get_message_size(request.message) +
              request.message.payloads.size() * kPayloadOverhead) {
    link.unanswered_cost_ += cost_;
    if (service_ == Service::kSet) link.admission_.start_request(peer, get_payload_size(request.message));
  }
  PendingResponse(PendingResponse&&) noexcept = default;
  PendingResponse& operator=(PendingResponse&&) = delete;
  ~PendingResponse() { respond(FrameKind::kNoResponse, {}); }

  void operator()(Message response) { respond(FrameKind::kResponse, std::move(response)); }

 private:
  void respond(FrameKind kind, Message response) {
    const std::size_t size = get_message_size(response);
    if (const auto link = std::exchange(link_, {}).lock()) {
      link->send_response({kind, service_, peer_.call_id, std::move(response)}, cost_);
    }
    if (const auto admission = std::exchange(admission_, {}).lock()) admission->finish_request(peer_, size);
  }

  std::weak_ptr<InboundLink> link_;
  std::weak_ptr<AdmissionController> admission_;
  Peer peer_;
  Service service_;
  std::size_t cost_;
};

InboundLink::InboundLink(TransportContext& context, InboundLinkOwner& owner, AdmissionController& admission,
                         ConnectionId connection_id, FileDescriptor socket)
    : context_(context),
      owner_(owner),
      admission_(admission),
      remote_address_(get_remote_address(socket)),
      connection_(std::make_shared<Connection>(context, static_cast<ConnectionObserver&>(*this))),
      peer_{.connection_id = connection_id},
      keepalive_timer_(context.loop) {
  connection_->accept(std::move(socket));
}

InboundLink::~InboundLink() { connection_->close(); }

void InboundLink::admit_handshake() {
  has_handshake_slot_ = true;
  connection_->admit_handshake();
}

void InboundLink::push(Service service, Message message) {
  if (connection_->get_unsent_size() >= context_.options.max_queued_bytes || !is_within_limits(message))
    return;
  connection_->send_frame({FrameKind::kOneWay, service, 0, std::move(message)});
}

void InboundLink::send_signal(const AdmissionSignal& signal) {
  connection_->send_frame(make_signal_frame(signal));
}

void InboundLink::fail(const Error& error) { connection_->shared_from_this()->fail(error); }

std::optional<ConnectionInfo> InboundLink::describe_connection() const {
  if (!connection_->is_established()) return std::nullopt;
  return ConnectionInfo{remote_address_, connection_->get_peer_credential()};
}

MonotonicTime InboundLink::get_last_client_input_time() const {
  const bool may_be_client = peer_.role != Role::kServer && peer_.role != Role::kAdministrator;
  return may_be_client ? last_input_time_ : MonotonicTime::min();
}

void InboundLink::handle_handshake_request() {
  last_input_time_ = context_.loop.now();
  owner_.request_handshake(peer_.connection_id);
}

void InboundLink::handle_handshake_wait() { release_handshake_slot(); }

void InboundLink::release_handshake_slot() {
  if (std::exchange(has_handshake_slot_, false)) owner_.finish_first_handshake_step();
}

void InboundLink::handle_established(Role peer_role) {
  peer_.role = peer_role;
  last_input_time_ = context_.loop.now();
  if (peer_role != Role::kServer) connection_->limit_io_time();
  release_handshake_slot();
  refuse_at_limit(owner_.register_peer(peer_));
}

void InboundLink::refuse_at_limit(std::optional<std::size_t> limit) {
  if (!limit) return;
  pb::CredentialNotice notice;
  notice.set_reached_connection_limit(*limit);
  connection_->fail_with_notice({ErrorCode::kUnavailable, "too many client connections"}, notice);
}

void InboundLink::handle_frame(Frame frame) {
  switch (frame.kind) {
    case FrameKind::kRequest: {
      const Peer peer{peer_.connection_id, peer_.role, frame.call_id};
      PendingResponse response(*this, peer, frame);
      return context_.dispatch_message(frame.service, peer, std::move(frame.message), std::move(response));
    }
    case FrameKind::kOneWay:
      if (frame.service == Service::kCredentialNotice) return handle_notice(frame);
      return context_.dispatch_message(frame.service, Peer(peer_), std::move(frame.message), nullptr);
    case FrameKind::kKeepalive:
      return connection_->send_frame({.kind = FrameKind::kKeepalive});
    case FrameKind::kAdmission:
      return handle_signal(frame);
    case FrameKind::kResponse:
    case FrameKind::kNoResponse:
      return connection_->fail({ErrorCode::kUnavailable, "received a response on an inbound connection"});
  }
}

void InboundLink::handle_notice(const Frame& frame) {
  const auto notice = decode_body<pb::CredentialNotice>(frame.message.body);
  if (!notice) return fail(notice.error());
  if (notice->is_auxiliary())
    return refuse_at_limit(owner_.register_auxiliary_connection(peer_.connection_id));
  const bool is_list_request = !notice->has_known_revocation_digest();
  // Each repetition could queue the whole list.
  if (std::exchange(is_list_request ? has_received_list_request_ : has_received_digest_, true))
    return fail({ErrorCode::kUnavailable, "received a second credential notice"});
  if (is_list_request || notice->known_revocation_digest() != context_.revocations->get_digest())
    connection_->send_revocations(context_.revocations->get_entries());
}

void InboundLink::handle_signal(const Frame& frame) {
  const Result<AdmissionSignal> signal = decode_signal(frame.call_id, frame.message.body.view());
  const Status status = signal ? admission_.handle_signal(peer_.connection_id, *signal) : signal.error();
  if (!status) fail(status.error());
}

// The peer's probes may be queued behind its data, so any input is acknowledged once in each interval.
// A client's single request needs only its reply.
void InboundLink::handle_bytes_received() {
  last_input_time_ = context_.loop.now();
  admission_.record_input(peer_.connection_id);
  const bool is_single_request =
      !std::exchange(has_input_since_send_, true) && unanswered_cost_ > 0 && is_client_role(peer_.role);
  if (!is_single_request && connection_->get_unsent_size() == 0 &&
      context_.loop.now() - last_send_time_ >= context_.options.keepalive_interval) {
    connection_->send_frame({.kind = FrameKind::kKeepalive});
  }
  update_flow_control();
}

void InboundLink::handle_bytes_sent() {
  last_send_time_ = context_.loop.now();
  has_input_since_send_ = false;
  update_flow_control();
}

void InboundLink::handle_failure(const Error& error) {
  release_handshake_slot();
  owner_.remove_link(peer_.connection_id, remote_address_, error);
}

void InboundLink::send_response(Frame frame, std::size_t request_cost) {
  unanswered_cost_ -= request_cost;
  if (connection_->get_unsent_size() >= kReplyQueueFactor * context_.options.max_queued_bytes ||
      !is_within_limits(frame.message)) {
    frame.kind = FrameKind::kNoResponse;
    frame.message = {};
  }
  connection_->send_frame(std::move(frame));
}

bool InboundLink::is_within_limits(const Message& message) {
  const Status status = check_message_limits(message);
  if (!status)
    context_.loop.get_logger().error("dropped a message to {}: {}", remote_address_, status.error().message);
  return static_cast<bool>(status);
}

void InboundLink::update_flow_control() {
  const bool must_pause =
      unanswered_cost_ + connection_->get_unsent_size() >= context_.options.max_queued_bytes;
  if (std::exchange(is_paused_, must_pause) == must_pause) return;
  connection_->set_read_enabled(!must_pause);
  if (must_pause) {
    send_keepalives_while_paused();
  } else {
    keepalive_timer_.cancel();
  }
}

// A paused link reads no probes. These writes also detect that the peer has closed the connection.
void InboundLink::send_keepalives_while_paused() {
  if (connection_->get_unsent_size() == 0) connection_->send_frame({.kind = FrameKind::kKeepalive});
  keepalive_timer_.start(context_.options.keepalive_interval, [this] { send_keepalives_while_paused(); });
}

}  // namespace shoal
