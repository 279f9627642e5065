// The serving side of one accepted connection. It stops reading while the peer has too many unanswered
// requests or unread replies, and it sends keepalives so that the peer can tell slowness from silence.
// Lifetime: owned through shared_ptr; a Responder refers to it weakly.
#pragma once

#include <memory>

#include "rpc/admission_controller.h"
#include "rpc/connection.h"

namespace shoal {

class InboundLinkOwner {
 public:
  virtual ~InboundLinkOwner() = default;

  // The owner answers, now or later, with InboundLink::admit_handshake.
  virtual void request_handshake(ConnectionId connection_id) = 0;
  // Follows each admission, once the peer's first input has been processed, or the connection has failed.
  virtual void finish_first_handshake_step() = 0;
  // Returns the limit of connections that this one exceeds, if any.
  virtual std::optional<std::size_t> register_peer(const Peer& peer) = 0;
  // Likewise, for a registered connection that its client does not depend on.
  virtual std::optional<std::size_t> register_auxiliary_connection(ConnectionId connection_id) = 0;
  virtual void remove_link(ConnectionId connection_id, const Address& remote_address, const Error& error) = 0;
};

class InboundLink final : public std::enable_shared_from_this<InboundLink>, private ConnectionObserver {
 public:
  InboundLink(TransportContext& context, InboundLinkOwner& owner, AdmissionController& admission,
              ConnectionId connection_id, FileDescriptor socket);
  ~InboundLink() override;

  void admit_handshake();
  void push(Service service, Message message);
  void send_signal(const AdmissionSignal& signal);
  // Closes the connection, and has the owner remove this link.
  void fail(const Error& error);
  // Returns no value unless the connection is established.
  [[nodiscard]] std::optional<ConnectionInfo> describe_connection() const;
  [[nodiscard]] const Address& get_peer_address() const { return remote_address_; }
  [[nodiscard]] MonotonicTime get_accept_time() const { return accept_time_; }
  // A handshake counts until it shows that the peer is no client.
  [[nodiscard]] MonotonicTime get_last_client_input_time() const;

 private:
  class PendingResponse;

  void handle_handshake_request() override;
  void handle_handshake_wait() override;
  void handle_established(Role peer_role) override;
  void handle_frame(Frame frame) override;
  void handle_bytes_received() override;
  void handle_bytes_sent() override;
  void handle_failure(const Error& error) override;

  void release_handshake_slot();
  void refuse_at_limit(std::optional<std::size_t> limit);
  void handle_notice(const Frame& frame);
  void handle_signal(const Frame& frame);
  void send_response(Frame frame, std::size_t request_cost);
  bool is_within_limits(const Message& message);
  void update_flow_control();
  void send_keepalives_while_paused();

  TransportContext& context_;
  InboundLinkOwner& owner_;
  AdmissionController& admission_;  // Owned through shared_ptr.
  const Address remote_address_;
  const MonotonicTime accept_time_ = context_.loop.now();
  const std::shared_ptr<Connection> connection_;
  Peer peer_;
  bool has_handshake_slot_ = false;
  bool has_received_digest_ = false;
  bool has_received_list_request_ = false;
  bool is_paused_ = false;
  bool has_input_since_send_ = false;
  std::size_t unanswered_cost_ = 0;  // The estimated memory of the unanswered requests.
  MonotonicTime last_input_time_ = MonotonicTime::min();
  MonotonicTime last_send_time_;
  Timer keepalive_timer_;
};

}  // namespace shoal
