#include "simulation/set_traffic.h"

#include "rpc/message_codec.h"
#include "simulation/failure.h"

namespace shoal::simulation {

using simulator::Packet;
using simulator::PacketType;

SetTraffic::SetTraffic(simulator::Simulation& simulation, Filter filter)
    : network_(simulation.get_network()), filter_(std::move(filter)) {
  network_.set_filter([this](const Packet& packet) { return filter_packet(packet); });
}

SetTraffic::~SetTraffic() { network_.set_filter(nullptr); }

void SetTraffic::send_packet(Packet packet) {
  is_bypassed_ = true;
  network_.send_packet(std::move(packet));
  is_bypassed_ = false;
}

std::optional<Duration> SetTraffic::filter_packet(const Packet& packet) {
  if (packet.service != Service::kSet) return 0s;
  const std::pair key(packet.connection->id, packet.call_id);
  if (packet.is_to_server()) {
    const pb::SetRequest& request = requests_[key] = *decode_body<pb::SetRequest>(packet.message.body);
    return is_bypassed_ ? 0s : filter_({packet, request});
  }
  const auto node = requests_.extract(key);
  return node && !is_bypassed_ && packet.type == PacketType::kReply ? filter_({packet, node.mapped()}) : 0s;
}

PacketGate::PacketGate(simulator::Simulation& simulation, SetPacketPredicate predicate)
    : simulation_(simulation),
      predicate_(std::move(predicate)),
      traffic_(simulation, [this](const SetPacket& packet) -> std::optional<Duration> {
        if (!predicate_ || !predicate_(packet)) return 0s;
        held_packets_.push_back(packet.packet);
        return std::nullopt;
      }) {}

void PacketGate::expect_packet() {
  expect_true(simulation_.run_until([this] { return !held_packets_.empty(); }, 30s),
              "no packet reached the gate");
}

void PacketGate::send_packets(const std::vector<Packet>& packets) {
  for (const Packet& packet : packets) traffic_.send_packet(packet);
}

void PacketGate::open() { predicate_ = nullptr; }

void PacketGate::release() {
  open();
  send_packets(take_packets());
}

}  // namespace shoal::simulation
