// One process's end of the simulated network. It must outlive the scheduler's last event.
#pragma once

#include <absl/container/btree_map.h>

#include "simulator/network.h"
#include "simulator/simulated_event_loop.h"

namespace shoal::simulator {

class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, SimulatedEventLoop& loop, Address address, Role role)
      : network_(network), loop_(loop), address_(std::move(address)), role_(role) {}

  void start_call(const Address& address, Channel channel, Service service, Message request, Duration timeout,
                  Promise<Result<Message>> reply) override;
  void send(const Address& address, Channel channel, Service service, Message message) override;
  void push(ConnectionId connection_id, Service service, Message message) override;
  void set_handler(Service service, Handler handler) override;
  void set_disconnect_handler(DisconnectHandler handler) override { on_disconnect_ = std::move(handler); }
  EventLoop& get_loop() override { return loop_; }

  [[nodiscard]] const Address& get_address() const { return address_; }
  void receive_packet(Packet packet);
  // Requires a stopped loop. Peers learn of it at once only with `resets_connections`.
  void close(bool resets_connections);

 private:
  class ReplySender;
  struct PendingCall {
    ConnectionId connection_id;
    TimerId timer_id;
    Promise<Result<Message>> reply;
  };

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
};

}  // namespace shoal::simulator
