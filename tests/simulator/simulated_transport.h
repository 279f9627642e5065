// One process's end of the simulated network. It must outlive the scheduler's last event.
#pragma once

#include <absl/container/btree_map.h>

#include "rpc/admission_client.h"
#include "rpc/admission_controller.h"
#include "rpc/queue_delay.h"
#include "simulator/network.h"
#include "simulator/simulated_event_loop.h"

namespace shoal::simulator {

class SimulatedTransport final : public Transport, private AdmissionControllerOwner {
 public:
  SimulatedTransport(Network& network, SimulatedEventLoop& loop, Address address, Role role)
      : network_(network), loop_(loop), address_(std::move(address)), role_(role) {
    set_admission_budget(kMaxAdmissionBudget);
  }

  void start_call(const Address& address, Channel channel, Service service, Message request, Duration timeout,
                  Promise<Result<Message>> reply) override;
  void send(const Address& address, Channel channel, Service service, Message message) override;
  void push(ConnectionId connection_id, Service service, Message message) override;
  void set_handler(Service service, Handler handler) override;
  void set_disconnect_handler(DisconnectHandler handler) override { on_disconnect_ = std::move(handler); }
  [[nodiscard]] std::optional<ConnectionInfo> describe_connection(ConnectionId connection_id) const override {
    return accepted_connections_.contains(connection_id) ? std::optional(ConnectionInfo()) : std::nullopt;
  }
  Future<bool> admit_reply(const Peer& peer, std::size_t size) override;
  bool try_defer_reply(const Peer& peer, const Promise<bool>& is_due) override;
  [[nodiscard]] AdmissionStatistics get_admission_statistics() const override;
  EventLoop& get_loop() override { return loop_; }

  [[nodiscard]] const Address& get_address() const { return address_; }
  // Call it before the first request arrives.
  void set_admission_budget(std::size_t budget_bytes);
  void receive_packet(Packet packet);
  // Requires a stopped loop. Peers learn of it at once only with `resets_connections`.
  void close(bool resets_connections);

 private:
  class ReplySender;
  struct PendingCall {
    ConnectionId connection_id;
    TimerId timer_id;
    Promise<Result<Message>> reply;
    Duration timeout;
    MonotonicTime start_time;
    bool accepts_late_reply;
  };

  // The calling side of one connection.
  class Caller final : private AdmissionClientOwner {
   public:
    Caller(SimulatedTransport& transport, std::shared_ptr<Connection> connection)
        : transport_(transport), connection_(std::move(connection)), admission_(transport.loop_, *this) {}

    AdmissionClient& get_admission() { return admission_; }
    QueueDelay& get_queue_delay() { return queue_delay_; }

   private:
    void send_signal(const AdmissionSignal& signal) override;
    void send_request(std::uint64_t call_id, Service service, Message request) override;
    bool suspend_timeout(std::uint64_t call_id) override;
    bool restart_timeout(std::uint64_t call_id) override;

    SimulatedTransport& transport_;
    std::shared_ptr<Connection> connection_;
    AdmissionClient admission_;
    QueueDelay queue_delay_;
  };

  void send_signal(ConnectionId connection_id, const AdmissionSignal& signal) override;
  void close_stalled_connection(ConnectionId connection_id) override;
  void handle_signal(const Packet& packet);
  TimerId start_call_timer(std::uint64_t call_id, Duration timeout);
  void check_call_timeout(std::uint64_t call_id);

  std::shared_ptr<Connection> get_connection(const Address& address, Channel channel);
  void send_packet(Packet packet);
  void handle_packet(Packet packet);
  void call_handler(Packet packet);
  void finish_call(std::uint64_t call_id, Result<Message> result);
  void fail_connection(const Connection& connection);

  Network& network_;
  SimulatedEventLoop& loop_;
  Address address_;
  Role role_;
  std::uint64_t last_call_id_ = 0;
  absl::btree_map<Service, std::shared_ptr<Handler>> handlers_;
  DisconnectHandler on_disconnect_;
  absl::btree_map<std::uint64_t, PendingCall> calls_;
  absl::btree_map<Address, std::array<std::shared_ptr<Connection>, kChannelCount>> opened_connections_;
  absl::btree_map<ConnectionId, std::shared_ptr<Connection>> accepted_connections_;
  std::map<ConnectionId, Caller> callers_;
  std::optional<AdmissionController> admission_;  // Empty after close().
};

}  // namespace shoal::simulator
