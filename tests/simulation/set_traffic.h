// Recognizes the requests to replica sets among simulated packets, and delays or drops chosen ones.
#pragma once

#include <functional>
#include <map>

#include "proto/set_service.pb.h"
#include "simulator/simulation.h"

namespace shoal::simulation {

// A request to a set, or the reply to one.
struct SetPacket {
  [[nodiscard]] bool is_request(pb::SetRequest::OperationCase operation) const {
    return packet.is_to_server() && request.operation_case() == operation;
  }
  [[nodiscard]] bool is_reply(pb::SetRequest::OperationCase operation) const {
    return !packet.is_to_server() && request.operation_case() == operation;
  }

  const simulator::Packet& packet;
  const pb::SetRequest& request;
};
using SetPacketPredicate = std::function<bool(const SetPacket&)>;

// Owns the network's packet filter while it exists.
class SetTraffic {
 public:
  // Returns the packet's additional delay, or nullopt to drop it.
  using Filter = std::function<std::optional<Duration>(const SetPacket&)>;

  SetTraffic(simulator::Simulation& simulation, Filter filter);
  SetTraffic(const SetTraffic&) = delete;
  SetTraffic& operator=(const SetTraffic&) = delete;
  ~SetTraffic();

  // Sends `packet`, unfiltered.
  void send_packet(simulator::Packet packet);

 private:
  std::optional<Duration> filter_packet(const simulator::Packet& packet);

  simulator::Network& network_;
  Filter filter_;
  bool is_bypassed_ = false;
  std::map<std::pair<ConnectionId, std::uint64_t>, pb::SetRequest> requests_;  // By connection and call.
};

// Holds back the packets that match a predicate.
class PacketGate {
 public:
  PacketGate(simulator::Simulation& simulation, SetPacketPredicate predicate);

  void set_predicate(SetPacketPredicate predicate) { predicate_ = std::move(predicate); }
  // Advances the simulation until a packet is held. Fails the scenario on timeout.
  void expect_packet();
  std::vector<simulator::Packet> take_packets() { return std::exchange(held_packets_, {}); }
  void send_packets(const std::vector<simulator::Packet>& packets);
  // Lets new packets pass, and keeps holding the earlier ones.
  void open();
  // Also sends the held packets.
  void release();

 private:
  simulator::Simulation& simulation_;
  SetPacketPredicate predicate_;
  std::vector<simulator::Packet> held_packets_;
  SetTraffic traffic_;
};

}  // namespace shoal::simulation
