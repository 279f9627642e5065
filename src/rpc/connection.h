// Frames over one TLS connection. Frames that are sent in one loop iteration leave in one system call, and
// frames that are sent before the handshake has finished wait for it. While the loop is saturated, a socket
// thread does the I/O of an established connection. The observer always runs on the loop.
// Lifetime: owned through shared_ptr, since queued callbacks refer to it. The observer calls close() before
// it is destroyed.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/socket_poller.h"
#include "rpc/transport_context.h"

namespace shoal {

// Each function may close the connection and destroy the observer.
class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;

  // An accepted socket has input. It holds no TLS state, and is not read, until admit_handshake().
  virtual void handle_handshake_request() {}
  // The handshake has processed its input, and needs more from the peer.
  virtual void handle_handshake_wait() {}
  virtual void handle_established(Role peer_role) = 0;
  virtual void handle_frame(Frame frame) = 0;
  // Follows each successful read and each write after the handshake, whether or not it completed a frame.
  virtual void handle_bytes_received() = 0;
  virtual void handle_bytes_sent() = 0;
  // The connection has closed. `error` is kAccessDenied or kUnavailable.
  virtual void handle_failure(const Error& error) = 0;
};

class Connection final : public std::enable_shared_from_this<Connection>, public SocketEventHandler {
 public:
  Connection(TransportContext& context, ConnectionObserver& observer)
      : context_(context), observer_(&observer), setup_timer_(context.loop) {}

  // Call one of these two, once. The handshake fails if the peer's host is silent for `silence_timeout`.
  void connect(const SocketAddress& address, Duration connect_timeout, Duration silence_timeout);
  void accept(FileDescriptor socket);
  // Answers ConnectionObserver::handle_handshake_request.
  void admit_handshake();

  // The message must be within the limits. Never calls the observer.
  void send_frame(Frame frame);
  void send_notice(const pb::CredentialNotice& notice);
  // Requires an established connection.
  void set_read_enabled(bool enabled);
  // From now on, reads and writes share the time that the context's IoSchedulers allow.
  void limit_io_time() { is_io_time_limited_ = true; }

  // If the peer's credential has been revoked or has expired, ignores its further frames and ends the
  // connection.
  void recheck_peer_credential();
  // Keeps a ticket from the peer for later connections, unless this side's credential has changed since the
  // handshake.
  void store_ticket(std::string identity, std::string key);
  // Merges the revocations that the peer has sent. That may close any connection, including this one.
  void merge_revocations(const pb::RevocationList& changes);
  // Sends `changes` of the context's list, if the peer is a caller that is no server and is not refused.
  void send_revocations(const pb::RevocationList& changes);

  // Discards unsent frames. The observer is not called again.
  void close();
  // Closes the connection and reports `error` to the observer, unless it is already closed.
  void fail(const Error& error);
  // As fail(), after one attempt to send the queued frames and `notice`.
  void fail_with_notice(const Error& error, const pb::CredentialNotice& notice);

  [[nodiscard]] bool is_established() const { return state_ == State::kEstablished; }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  // Requires an established connection.
  [[nodiscard]] const CredentialIdentity& get_peer_credential() const {
    return stream_.session->get_peer_credential();
  }
  [[nodiscard]] std::size_t get_unsent_size() const {
    if (is_offloaded()) return offload_.unsent_size;
    return stream_.get_unsent_size() + (held_frames_ ? held_frames_->size() : 0);
  }
  [[nodiscard]] bool is_receiving_message() const {
    return is_offloaded() ? offload_.is_receiving_message : stream_.is_receiving_message();
  }
  // True while a message is partly received, or more than a TLS record is on its way to the peer.
  [[nodiscard]] bool is_transferring() const {
    return is_receiving_message() || get_unacknowledged_size(stream_.socket) > kMaxTlsRecordSize;
  }
  // The bytes that the peer's host has not acknowledged, including the unsent ones.
  [[nodiscard]] std::size_t get_outgoing_size() const {
    return get_unsent_size() + get_unacknowledged_size(stream_.socket);
  }
  // True if the peer's host has acknowledged all that was sent, whether or not its process has read it.
  [[nodiscard]] bool is_acknowledged() const { return get_outgoing_size() == 0; }

 private:
  enum class State : std::uint8_t { kConnecting, kHandshaking, kEstablished, kClosed };
  struct HandshakeStep;

  // The loop's view of `stream_` while a socket thread uses it.
  struct Offload {
    SocketThread* thread = nullptr;
    std::size_t unsent_size = 0;
    bool is_receiving_message = false;
    bool is_detaching = false;
    std::vector<Frame> pending_frames;  // Those that were sent while is_detaching.
  };

  void watch_socket();
  void finish_connect(Duration silence_timeout);
  void wait_for_handshake(Duration silence_timeout);
  void start_handshake_step(std::string_view input);
  void finish_handshake_step(HandshakeStep& step);
  // Also schedules the next check of a credential that expires.
  Status check_peer_credential();
  void refuse_peer(const Error& reason);
  // Returns false unless only unverified entries revoke the peer, and its list, which may revoke their
  // sender, can still arrive.
  bool start_list_wait();
  void finish_list_wait();

  void handle_readable();
  void run_postponed_read();
  void read_socket();
  void handle_frame(Frame frame);

  void schedule_flush();
  void flush_or_postpone();
  void flush();
  void flush_when_writable();
  void close_stream();

  [[nodiscard]] bool is_offloaded() const { return offload_.thread != nullptr; }
  // Moves `stream_` to a socket thread if the pool offers one. Returns is_offloaded().
  bool try_offload_stream();
  void request_detach();
  void finish_detach();
  void handle_socket_event(SocketEvent& event) override;

  TransportContext& context_;
  ConnectionObserver* observer_;
  State state_ = State::kConnecting;
  bool is_flush_scheduled_ = false;  // Deferred, or waiting until the socket is writable.
  bool has_final_notice_ = false;
  bool is_peer_refused_ = false;
  bool is_list_pending_ = false;           // The server's revocation list may still precede its first reply.
  std::uint64_t max_request_call_id_ = 0;  // Of the requests that the observer has received.
  bool is_read_enabled_ = true;
  bool is_io_time_limited_ = false;
  bool is_read_postponed_ = false;
  std::uint64_t last_sample_number_ = 0;  // For SocketThreadPool::record_frame.
  Offload offload_;
  std::unique_ptr<DescriptorWatch> watch_;  // Null while is_offloaded().
  Timer setup_timer_;
  std::unique_ptr<SendQueue> held_frames_;  // Set while a new connection waits for that list.
  FrameStream stream_;
};

}  // namespace shoal
