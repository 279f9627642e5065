#include "rpc/connection.h"

#include <algorithm>

#include "rpc/message_codec.h"
#include "rpc/socket_thread.h"

namespace shoal {
namespace {

// Frees an idle connection whose peer has vanished. It is long, because the kernel also applies it while the
// peer has paused reading.
constexpr Duration kEstablishedSilenceTimeout = 2min;

// The wall clock may be stepped, which timers do not follow.
constexpr std::chrono::seconds kMaxExpiryCheckInterval = 1min;

// Replies that are sent in this time tell a refused peer the outcome of its last requests.
constexpr Duration kRefusalDrainDuration = 500ms;

Frame make_notice_frame(const pb::CredentialNotice& notice, std::uint64_t call_id = 0) {
  return {FrameKind::kOneWay, Service::kCredentialNotice, call_id, encode_message(notice)};
}

}  // namespace

struct Connection::HandshakeStep {
  std::string input;  // Afterwards, the bytes that follow the handshake.
  std::string output;
  Result<bool> is_complete = false;
};

void Connection::connect(const SocketAddress& address, Duration connect_timeout, Duration silence_timeout) {
  Result<FileDescriptor> socket = start_connect(address);
  if (!socket) return fail(socket.error());
  stream_.socket = *std::move(socket);
  watch_socket();
  watch_->set_read_enabled(false);
  watch_->wait_writable([this, silence_timeout] { shared_from_this()->finish_connect(silence_timeout); });
  setup_timer_.start(connect_timeout, [this, connect_timeout, silence_timeout] {
    // A process that has had no CPU time can see this timer before the socket's event.
    if (is_connected(stream_.socket)) return shared_from_this()->finish_connect(silence_timeout);
    shared_from_this()->fail(
        make_error(ErrorCode::kUnavailable, "connect timed out after {} ms", connect_timeout / 1ms));
  });
}

void Connection::accept(FileDescriptor socket) {
  stream_.socket = std::move(socket);
  wait_for_handshake(context_.options.get_max_silence());
}

void Connection::admit_handshake() {
  stream_.session = std::make_shared<TlsSession>(context_.tls_context, TlsSide::kAccepting);
  watch_->set_read_enabled(true);
}

void Connection::send_frame(Frame frame) {
  if (is_closed()) return;
  const std::size_t size = get_encoded_size(frame);
  context_.socket_threads.record_frame(last_sample_number_);
  if (is_offloaded()) {
    offload_.unsent_size += size;
    if (offload_.is_detaching) return offload_.pending_frames.push_back(std::move(frame));
    return offload_.thread->add_command({&stream_, std::move(frame)});
  }
  if (held_frames_) return held_frames_->append_frame(frame);
  stream_.send_queue.append_frame(frame);
  if (is_established()) schedule_flush();
}

void Connection::send_notice(const pb::CredentialNotice& notice) { send_frame(make_notice_frame(notice)); }

void Connection::set_read_enabled(bool enabled) {
  is_read_enabled_ = enabled;
  if (!is_offloaded()) return watch_->set_read_enabled(enabled && !is_read_postponed_);
  if (!offload_.is_detaching)
    offload_.thread->add_command({&stream_, SocketCommand::SetReadEnabled{enabled}});
}

void Connection::close() {
  if (is_established()) context_.established_connections.erase(this);
  state_ = State::kClosed;
  observer_ = nullptr;
  setup_timer_.cancel();
  watch_.reset();
  held_frames_.reset();
  if (is_offloaded()) return request_detach();
  close_stream();
}

void Connection::close_stream() {
  if (std::exchange(has_final_notice_, false)) static_cast<void>(stream_.send_batch(context_.io_buffers));
  stream_.close();
}

void Connection::fail(const Error& error) {
  ConnectionObserver* observer = observer_;
  close();
  if (observer == nullptr) return;
  // A malformed frame says nothing about the outcome of the calls that it interrupts.
  observer->handle_failure(
      error.code == ErrorCode::kAccessDenied ? error : Error{ErrorCode::kUnavailable, error.message});
}

void Connection::watch_socket() {
  watch_.reset();
  watch_ =
      context_.loop.watch_descriptor(stream_.socket.get(), [this] { shared_from_this()->handle_readable(); });
}

void Connection::finish_connect(Duration silence_timeout) {
  if (const Status status = get_connect_status(stream_.socket); !status) return fail(status.error());
  wait_for_handshake(silence_timeout);
  stream_.session = std::make_shared<TlsSession>(context_.tls_context, TlsSide::kConnecting);
  is_list_pending_ = context_.receives_revocations();
  if (context_.session_ticket) stream_.session->offer_ticket(*context_.session_ticket);
  start_handshake_step({});
}

void Connection::wait_for_handshake(Duration silence_timeout) {
  state_ = State::kHandshaking;
  // Keepalive frames cannot be sent yet, so the kernel's probes stand in for them.
  set_silence_timeout(stream_.socket, silence_timeout);
  // A new watch, because one that has waited for writability keeps waking the loop for it.
  watch_socket();
  setup_timer_.start(context_.options.handshake_timeout, [this] {
    shared_from_this()->fail(make_error(ErrorCode::kUnavailable, "TLS handshake timed out after {} ms",
                                        context_.options.handshake_timeout / 1ms));
  });
}

void Connection::start_handshake_step(std::string_view input) {
  watch_->set_read_enabled(false);
  auto step = std::make_shared<HandshakeStep>(HandshakeStep{.input = std::string(input)});
  context_.handshake_pool.submit(
      [step, session = stream_.session] {
        std::string_view remainder = step->input;
        step->is_complete = session->advance_handshake(remainder, step->output);
        step->input.erase(0, step->input.size() - remainder.size());
      },
      [step, self = shared_from_this()] { self->finish_handshake_step(*step); });
}

void Connection::finish_handshake_step(HandshakeStep& step) {
  if (is_closed()) return;
  const Status write_status = stream_.write_handshake_output(step.output);
  if (!step.is_complete) return fail(step.is_complete.error());
  if (!write_status) return fail(write_status.error());
  if (stream_.is_write_blocked()) flush_when_writable();
  watch_->set_read_enabled(true);
  if (!*step.is_complete) return observer_->handle_handshake_wait();
  set_silence_timeout(stream_.socket, kEstablishedSilenceTimeout);
  state_ = State::kEstablished;
  setup_timer_.cancel();
  context_.established_connections.insert(this);
  if (const Status status = check_peer_credential(); !status) {
    SendQueue frames = std::exchange(stream_.send_queue, {});
    if (!start_list_wait()) return refuse_peer(status.error());
    send_notice({});  // Requests the list.
    held_frames_ = std::make_unique<SendQueue>(std::move(frames));
  }
  if (const std::optional<SessionTicket> ticket = stream_.session->issue_ticket()) {
    pb::CredentialNotice notice;
    notice.mutable_ticket()->set_identity(ticket->identity);
    notice.mutable_ticket()->set_key(ticket->key);
    stream_.send_queue.append_frame(make_notice_frame(notice));
  }
  if (!stream_.send_queue.empty()) schedule_flush();
  if (!held_frames_) observer_->handle_established(get_peer_credential().role);
  const Status status =
      stream_.receive_ciphertext(step.input, std::bind_front(&Connection::handle_frame, this));
  if (!status) fail(status.error());
}

Status Connection::check_peer_credential() {
  const CredentialIdentity& credential = get_peer_credential();
  SHOAL_TRY(context_.revocations->check_credential(credential));
  if (credential.expiry_time == 0) return {};
  const Duration wall_time =
      context_.get_wall_time ? context_.get_wall_time() : Duration(context_.loop.get_wall_time_ns());
  const std::chrono::seconds remaining_time(credential.expiry_time - wall_time / 1s);
  if (remaining_time <= 0s) {
    return make_error(ErrorCode::kAccessDenied, "credential {} expired at {}", credential.name,
                      format_expiry_time(credential.expiry_time));
  }
  setup_timer_.start(std::min(remaining_time, kMaxExpiryCheckInterval),
                     [this] { shared_from_this()->recheck_peer_credential(); });
  return {};
}

void Connection::recheck_peer_credential() {
  if (!is_established() || is_peer_refused_ || held_frames_) return;
  const Status status = check_peer_credential();
  if (status || start_list_wait()) return;
  // Not kAccessDenied, because calls in flight may take effect.
  if (!stream_.session->is_accepting()) return fail({ErrorCode::kUnavailable, status.error().message});
  is_peer_refused_ = true;
  setup_timer_.start(kRefusalDrainDuration,
                     [this, status] { shared_from_this()->refuse_peer(status.error()); });
}

bool Connection::start_list_wait() {
  if (!is_list_pending_ ||
      !context_.received_revocations.get_verified_list().check_credential(get_peer_credential()))
    return false;
  setup_timer_.start(context_.options.silence_timeout, [this] { shared_from_this()->finish_list_wait(); });
  return true;
}

void Connection::finish_list_wait() {
  if (!std::exchange(is_list_pending_, false)) return;
  if (!held_frames_) return recheck_peer_credential();
  if (const Status status = check_peer_credential(); !status) return refuse_peer(status.error());
  stream_.send_queue = std::move(*std::exchange(held_frames_, nullptr));
  schedule_flush();
  observer_->handle_established(get_peer_credential().role);
}

// A TLS alert could not name the credential or the reason.
void Connection::refuse_peer(const Error& reason) {
  if (!stream_.session->is_accepting())
    return fail(make_error(reason.code, "refused the server: {}", reason.message));
  pb::CredentialNotice notice;
  notice.set_refusal(reason.message);
  fail_with_notice(reason, notice);
}

void Connection::fail_with_notice(const Error& error, const pb::CredentialNotice& notice) {
  send_frame(make_notice_frame(notice, max_request_call_id_));
  has_final_notice_ = is_established();
  fail(error);
}

void Connection::store_ticket(std::string identity, std::string key) {
  if (stream_.session->get_context() == context_.tls_context && !held_frames_)
    context_.session_ticket = {std::move(identity), std::move(key), get_peer_credential()};
}

void Connection::merge_revocations(const pb::RevocationList& changes) {
  const bool has_changed =
      context_.received_revocations.merge_entries(context_.tls_context, get_peer_credential(), changes);
  if (has_changed && context_.on_revocations_received) context_.on_revocations_received();
  finish_list_wait();
}

void Connection::send_revocations(const pb::RevocationList& changes) {
  // A refused peer could not learn of a reinstatement, if the entry also made it refuse this server.
  if (!is_established() || is_peer_refused_ || get_peer_credential().role == Role::kServer) return;
  pb::CredentialNotice notice;
  *notice.mutable_revocations() = changes;
  send_notice(notice);
}

void Connection::handle_readable() {
  if (try_offload_stream()) return;
  if (!is_io_time_limited_ || context_.read_scheduler.may_run_operation()) return read_socket();
  is_read_postponed_ = true;
  watch_->set_read_enabled(false);
  context_.read_scheduler.postpone_operation([self = shared_from_this()] { self->run_postponed_read(); });
}

void Connection::run_postponed_read() {
  is_read_postponed_ = false;
  if (!is_closed() && is_read_enabled_) read_socket();
  if (!is_closed()) watch_->set_read_enabled(is_read_enabled_);
}

void Connection::read_socket() {
  if (!stream_.session) {
    watch_->set_read_enabled(false);
    return observer_->handle_handshake_request();
  }
  if (!is_established()) {
    const auto input = stream_.read_handshake_input({context_.io_buffers.input.get(), kMaxTlsRecordSize});
    if (!input) return fail(input.error());
    if (!input->empty()) start_handshake_step(*input);
    return;
  }
  const Result<std::size_t> size =
      stream_.receive_batch(context_.io_buffers, std::bind_front(&Connection::handle_frame, this));
  if (!size) return fail(size.error());
  if (*size > 0 && !is_closed()) observer_->handle_bytes_received();
}

void Connection::handle_frame(Frame frame) {
  if (is_peer_refused_) return;
  context_.socket_threads.record_frame(last_sample_number_);
  if (is_list_pending_ && (frame.kind != FrameKind::kOneWay || frame.service != Service::kCredentialNotice)) {
    finish_list_wait();
    if (is_closed()) return;
  }
  if (frame.kind == FrameKind::kRequest) max_request_call_id_ = std::max(max_request_call_id_, frame.call_id);
  observer_->handle_frame(std::move(frame));
}

void Connection::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  context_.loop.defer([self = shared_from_this()] { self->flush_or_postpone(); });
}

void Connection::flush_or_postpone() {
  if (try_offload_stream()) return;
  if (is_closed() || !is_io_time_limited_ || context_.write_scheduler.may_run_operation()) return flush();
  context_.write_scheduler.postpone_operation([self = shared_from_this()] { self->flush(); });
}

void Connection::flush() {
  is_flush_scheduled_ = false;
  if (is_closed() || is_offloaded()) return;
  const Status status =
      is_established() ? stream_.send_batch(context_.io_buffers) : stream_.write_handshake_output({});
  if (!status) {
    if (is_established()) read_socket();  // The peer may have sent an alert or replies before it closed.
    return fail(status.error());
  }
  if (stream_.is_write_blocked()) flush_when_writable();
  if (!is_established()) return;
  if (!stream_.send_queue.empty()) schedule_flush();
  observer_->handle_bytes_sent();
}

void Connection::flush_when_writable() {
  is_flush_scheduled_ = true;
  watch_->wait_writable([this] { shared_from_this()->flush(); });
}

bool Connection::try_offload_stream() {
  if (is_offloaded()) return true;
  if (!is_established() || held_frames_ || is_read_postponed_) return false;
  SocketThread* const thread = context_.socket_threads.select_thread(/*is_client=*/is_io_time_limited_);
  if (thread == nullptr) return false;
  watch_.reset();
  offload_ = {.thread = thread,
              .unsent_size = stream_.get_unsent_size(),
              .is_receiving_message = stream_.is_receiving_message()};
  thread->attach_stream(stream_, shared_from_this());
  set_read_enabled(is_read_enabled_);
  return true;
}

void Connection::request_detach() {
  if (!std::exchange(offload_.is_detaching, true))
    offload_.thread->add_command({&stream_, SocketCommand::Detach()});
}

void Connection::finish_detach() {
  for (const Frame& frame : offload_.pending_frames) stream_.send_queue.append_frame(frame);
  offload_ = {};
  if (is_closed()) return close_stream();
  watch_socket();
  watch_->set_read_enabled(is_read_enabled_);
  is_flush_scheduled_ = false;
  if (stream_.get_unsent_size() > 0) schedule_flush();
}

void Connection::handle_socket_event(SocketEvent& event) {
  if (std::holds_alternative<SocketEvent::Detached>(event.content)) return finish_detach();
  if (is_closed()) return;
  const std::shared_ptr<Connection> self = shared_from_this();
  if (auto* frame = std::get_if<Frame>(&event.content)) return handle_frame(std::move(*frame));
  if (const auto* error = std::get_if<Error>(&event.content)) return fail(*error);
  if (!context_.socket_threads.is_active()) request_detach();
  if (const auto* sent = std::get_if<SocketEvent::BytesSent>(&event.content)) {
    offload_.unsent_size += sent->unsent_size_change;
    return observer_->handle_bytes_sent();
  }
  offload_.is_receiving_message = std::get<SocketEvent::BytesReceived>(event.content).is_receiving_message;
  observer_->handle_bytes_received();
}

}  // namespace shoal
