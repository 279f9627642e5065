// Accepts connections on a listening socket and owns their links. It limits their descriptors, and the memory
// of their handshakes.
// Invariant: a new connection waits for this server's work, but not for a peer that stalls its handshake. At
// either limit, such a peer's connection is closed instead.
// Invariant: no client is refused while any client has an auxiliary connection.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <set>

#include "rpc/inbound_link.h"
#include "rpc/pending_connections.h"

namespace shoal {

class Listener final : private InboundLinkOwner, private AdmissionControllerOwner {
 public:
  Listener(TransportContext& context, FileDescriptor socket);

  void push(ConnectionId connection_id, Service service, Message message);
  void push_to_all(Service service, const Message& message);
  [[nodiscard]] std::optional<ConnectionInfo> describe_connection(ConnectionId connection_id) const;
  [[nodiscard]] std::vector<ConnectionInfo> list_connections() const;
  void admit_reply(const Peer& peer, std::size_t size, Promise<bool> is_admitted);
  bool try_defer_reply(const Peer& peer, const Promise<bool>& is_due);
  [[nodiscard]] AdmissionStatistics get_admission_statistics() const { return admission_->get_statistics(); }
  [[nodiscard]] MonotonicTime get_last_client_input_time() const;
  [[nodiscard]] Duration get_handshake_age(int index) const;

 private:
  void request_handshake(ConnectionId connection_id) override;
  void finish_first_handshake_step() override;
  std::optional<std::size_t> register_peer(const Peer& peer) override;
  std::optional<std::size_t> register_auxiliary_connection(ConnectionId connection_id) override;
  void remove_link(ConnectionId connection_id, const Address& remote_address, const Error& error) override;
  void send_signal(ConnectionId connection_id, const AdmissionSignal& signal) override;
  void close_stalled_connection(ConnectionId connection_id) override;

  [[nodiscard]] std::size_t get_client_connection_limit() const;
  void admit_handshakes();
  void accept_connections();
  // Closes a connection with an unfinished handshake. Returns false if none is old enough.
  bool try_evict_connection();
  void pause_accepting(std::string_view reason);
  void log_warning(std::string_view message);

  TransportContext& context_;
  const FileDescriptor socket_;
  const std::unique_ptr<DescriptorWatch> watch_;
  const std::size_t max_connection_count_;
  Timer retry_timer_;
  Timer admission_timer_;
  const std::shared_ptr<AdmissionController> admission_;  // A Responder refers to it weakly.
  absl::flat_hash_map<ConnectionId, std::shared_ptr<InboundLink>> links_;
  MonotonicTime last_closed_client_input_time_ = MonotonicTime::min();
  PendingConnections unauthenticated_connections_;
  PendingConnections started_handshakes_;  // Those of unauthenticated_connections_ that have TLS state.
  absl::flat_hash_set<ConnectionId> client_connection_ids_;
  std::set<ConnectionId> auxiliary_connection_ids_;  // A subset of those.
  std::size_t pending_handshake_count_ = 0;          // Admitted, with their first step unfinished.
  std::deque<ConnectionId> handshake_requests_;      // Not yet admitted. Some may have closed.
  MonotonicTime next_warning_time_;
};

}  // namespace shoal
