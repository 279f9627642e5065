#include "simulator/network.h"

#include "base/common/hash.h"
#include "simulator/simulated_transport.h"

namespace shoal::simulator {
namespace {

constexpr Duration kSilenceTimeout = 2s;

}  // namespace

const Address& Packet::get_source() const {
  return is_to_server() ? connection->client->get_address() : connection->server_address;
}

const Address& Packet::get_destination() const {
  return is_to_server() ? connection->server_address : connection->client->get_address();
}

void Network::block_link(const Address& source, const Address& destination) {
  blocked_links_.emplace(source, destination);
}

void Network::unblock_link(const Address& source, const Address& destination) {
  blocked_links_.erase({source, destination});
}

void Network::heal() {
  blocked_links_.clear();
  isolated_addresses_.clear();
}

void Network::set_host(const Address& address, SimulatedTransport* transport, bool has_power) {
  hosts_[address] = {transport, has_power};
}

std::shared_ptr<Connection> Network::create_connection(SimulatedTransport& client, const Address& address,
                                                       Channel channel) {
  return std::make_shared<Connection>(Connection{
      .id = ++last_connection_id_, .client = &client, .server_address = address, .channel = channel});
}

bool Network::is_blocked(const Packet& packet) const {
  const Address& source = packet.get_source();
  const Address& destination = packet.get_destination();
  if (source == destination) return false;
  return isolated_addresses_.contains(source) || isolated_addresses_.contains(destination) ||
         (!blocked_links_.empty() && blocked_links_.contains({source, destination}));
}

void Network::send_packet(Packet packet) {
  scheduler_.add_to_trace(hash_bytes(packet.message.body.view(), packet.connection->id));
  const bool is_signal = packet.type == PacketType::kClientSignal || packet.type == PacketType::kServerSignal;
  packet.connection->has_carried_signal |= is_signal;
  const std::optional<Duration> filter_delay = filter_ && !is_signal ? filter_(packet) : 0s;
  Random& random = scheduler_.get_random();
  if (!filter_delay) return;
  if (is_blocked(packet)) return report_loss(packet.connection);
  if (random.generate_bool(conditions_.reset_probability)) {
    schedule_delivery({.type = PacketType::kReset, .connection = packet.connection}, 0s);
  }
  if (random.generate_bool(conditions_.loss_probability)) return report_loss(packet.connection);
  if (is_signal) return schedule_delivery(std::move(packet), 0s);
  const auto generate_delay = [&] { return random.generate_duration(0s, conditions_.max_reorder_delay); };
  if (random.generate_bool(conditions_.repeat_probability)) schedule_delivery(packet, generate_delay());
  const bool is_reordered = random.generate_bool(conditions_.reorder_probability);
  schedule_delivery(std::move(packet), *filter_delay + (is_reordered ? generate_delay() : 0s));
}

void Network::report_loss(const std::shared_ptr<Connection>& connection) {
  if (!connection->has_carried_signal) return;
  scheduler_.schedule(kSilenceTimeout, [connection] {
    connection->client->receive_packet({.type = PacketType::kReset, .connection = connection});
  });
}

void Network::schedule_delivery(Packet packet, Duration additional_delay) {
  Connection& connection = *packet.connection;
  Duration& arrival =
      packet.is_to_server() ? connection.last_arrival_at_server : connection.last_arrival_at_client;
  const Duration latency =
      scheduler_.get_random().generate_duration(conditions_.min_latency, conditions_.max_latency);
  arrival = std::max(arrival, scheduler_.now() + latency);
  scheduler_.schedule(arrival - scheduler_.now() + additional_delay,
                      [this, packet = std::move(packet)]() mutable { deliver_packet(std::move(packet)); });
}

void Network::deliver_packet(Packet packet) {
  if (is_blocked(packet)) return report_loss(packet.connection);
  Connection& connection = *packet.connection;
  if (!packet.is_to_server()) {
    connection.client->receive_packet(std::move(packet));
    return;
  }
  const Host host = hosts_[connection.server_address];
  if (!host.has_power) return report_loss(packet.connection);
  if (connection.server == nullptr) connection.server = host.transport;
  if (host.transport != nullptr && host.transport == connection.server) {
    connection.server->receive_packet(std::move(packet));
  } else {
    send_packet({.type = PacketType::kReset, .connection = packet.connection});
  }
}

}  // namespace shoal::simulator
