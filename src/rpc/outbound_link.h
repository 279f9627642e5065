// The calling side of one (address, channel). It connects when it has something to send, and replaces a
// connection that has failed or become silent. An idle link to a replica set closes its connection unless it
// is the default one, and any other idle link runs no timer.
//
// A queue looks like silence, whether it is in the network, at the server or on this host. A replacement
// would discard its replies and add a handshake to it. So a client's link to a replica set tolerates delays,
// as does any link while a call accepts a late reply: it keeps a silent connection until a PathProbe
// overtakes it.
#pragma once

#include <memory>
#include <optional>

#include "rpc/admission_client.h"
#include "rpc/backlog_detector.h"
#include "rpc/connection.h"
#include "rpc/path_probe.h"
#include "rpc/pending_calls.h"

namespace shoal {

class OutboundLink final : private ConnectionObserver, private AdmissionClientOwner {
 public:
  OutboundLink(TransportContext& context, Address address, Channel channel);
  ~OutboundLink() override;

  void start_call(Channel channel, Service service, Message request, Duration timeout,
                  Promise<Result<Message>> reply);
  void send(Service service, Message message);
  void prepare_connection();
  // Has the connection replaced at a random time within `window`, because the credential of either side has
  // changed.
  void schedule_reconnect(Duration window);
  [[nodiscard]] bool is_established() const { return peer_.connection_id != 0; }
  // True if it is not established, and an attempt to connect has failed within about a second, or the
  // server has no descriptor for it.
  [[nodiscard]] bool has_failed_to_connect() const {
    return (!is_established() && context_.loop.now() < next_connect_time_ + 1s) || is_declined();
  }
  [[nodiscard]] bool has_connection() const { return connection_ != nullptr; }
  [[nodiscard]] bool has_backlog() const { return backlog_.has_backlog(); }
  // True if it has no call, or only a probe.
  [[nodiscard]] bool is_idle() const { return !calls_.has_calls_other_than(last_probe_call_id_); }

 private:
  void handle_established(Role peer_role) override;
  void handle_frame(Frame frame) override;
  void handle_bytes_received() override;
  void handle_bytes_sent() override;
  void handle_failure(const Error& error) override;

  void send_signal(const AdmissionSignal& signal) override;
  void send_request(std::uint64_t call_id, Service service, Message request) override;
  bool suspend_timeout(std::uint64_t call_id) override { return calls_.suspend_timeout(call_id); }
  bool restart_timeout(std::uint64_t call_id) override { return calls_.restart_timeout(call_id); }

  void complete_call(std::uint64_t call_id, Result<Message> result);
  void handle_signal(const Frame& frame);
  void handle_notice(const Frame& frame);
  void reconnect_when_idle(MonotonicTime deadline);
  Status check_can_send(const Message& message) const;
  void send_frame(const Frame& frame);
  void resolve_and_connect();
  void connect_to_host(const Result<HostResolver::SocketAddresses>& addresses);
  void start_connect(const SocketAddress& address);
  [[nodiscard]] bool is_client() const;
  [[nodiscard]] bool is_auxiliary() const { return channel_ != Channel::kDefault && is_client(); }
  [[nodiscard]] bool is_declined() const { return context_.loop.now() < decline_end_time_; }
  [[nodiscard]] bool tolerates_delays() const { return is_client_of_set_ || calls_.accepts_late_replies(); }
  void schedule_liveness_check();
  void check_liveness();
  // Both follow a check without input. They return false if the connection has been silent for too long.
  bool check_prompt_peer();
  bool check_delayed_peer();
  // Nothing else watches a follower, and the leader can serve its reads. The connection stays.
  void check_queued_reads();
  [[nodiscard]] Duration get_silence() const;
  void fail_silent_connection();
  void schedule_idle_check();

  TransportContext& context_;
  const Address address_;
  const Channel channel_;
  bool is_bulk_ = false;  // A call on kBulk or kStream has started since the link last had no calls.
  bool is_client_of_set_ = false;
  AdmissionClient admission_;
  PendingCalls calls_;
  BacklogDetector backlog_;
  std::uint64_t last_probe_call_id_ = 0;
  std::shared_ptr<Connection> connection_;
  Peer peer_;  // The connection id is 0 unless the connection is established.

  Timer connect_timer_;
  MonotonicTime next_connect_time_;
  MonotonicTime decline_end_time_;  // Until then, an auxiliary link fails its calls without a handshake.
  SocketAddress socket_address_;    // Of connection_.
  std::size_t failed_connect_count_ = 0;  // Selects among the addresses of a host name.
  bool is_resolving_ = false;             // A lookup may outlast several connection attempts.
  bool is_waiting_for_address_ = false;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // A posted result can outlive the link.

  Timer reconnect_timer_;  // Runs only while there is a connection.

  // Until `retry_time`, connection attempts fail with `error` without a handshake.
  struct Refusal {
    Error error;
    MonotonicTime retry_time;
    Duration next_delay{0};
  } refusal_;

  struct Liveness {
    bool is_check_scheduled = false;
    bool has_received = false;    // Since the last check.
    bool is_answer_owed = false;  // Bytes were sent after the last ones were received.
    int silent_check_count = 0;
    int unacknowledged_check_count = 0;  // The last of them, with unacknowledged bytes.
    int check_count = 0;
    int next_probe_check_count = 0;   // Applies unless an answer is owed.
    int queued_read_check_count = 0;  // Since the unanswered keepalive of check_queued_reads.
  } liveness_;
  Timer liveness_timer_;
  std::unique_ptr<PathProbe> path_probe_;  // Only while the connection is silent.

  std::optional<bool> has_recent_call_;  // Since the last idle check. Present while `idle_timer_` runs.
  Timer idle_timer_{context_.loop};
};

}  // namespace shoal
