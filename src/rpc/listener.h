// Accepts connections on a listening socket and owns their links. It limits the handshakes in progress, which
// bounds their memory. A socket that has sent nothing does not count, so it cannot delay others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "rpc/inbound_link.h"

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

 private:
  void request_handshake(ConnectionId connection_id) override;
  void finish_handshake() override;
  void remove_link(ConnectionId connection_id, const Address& remote_address, const Error& error) override;
  void send_signal(ConnectionId connection_id, const AdmissionSignal& signal) override;
  void close_stalled_connection(ConnectionId connection_id) override;

  void admit_handshakes();
  void accept_connections();
  void log_warning(std::string_view message);

  TransportContext& context_;
  const FileDescriptor socket_;
  const std::unique_ptr<DescriptorWatch> watch_;
  Timer retry_timer_;
  const std::shared_ptr<AdmissionController> admission_;  // A Responder refers to it weakly.
  absl::flat_hash_map<ConnectionId, std::shared_ptr<InboundLink>> links_;
  std::size_t pending_handshake_count_ = 0;
  std::deque<ConnectionId> handshake_requests_;  // Not yet admitted. Some may have closed.
  MonotonicTime next_warning_time_;
};

}  // namespace shoal
