// Carries packets between simulated transports, with latency and injected faults.
// Without injected reordering, each direction of a connection is first in, first out.
// Admission relies on TCP. So its signals are never filtered, repeated or reordered, and a connection that
// has carried one fails if it loses a packet.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>

#include "rpc/admission_signal.h"
#include "rpc/transport.h"
#include "simulator/scheduler.h"

namespace shoal::simulator {

class SimulatedTransport;

// A change takes effect at once. Probabilities are for each packet.
struct NetworkConditions {
  Duration min_latency = 20us;
  Duration max_latency = 300us;
  double loss_probability = 0;
  double repeat_probability = 0;
  double reorder_probability = 0;
  Duration max_reorder_delay = 50ms;  // Also the delay of a repetition.
  double reset_probability = 0;       // The connection fails; the packet may still arrive.
};

struct Connection {
  ConnectionId id = 0;
  SimulatedTransport* client = nullptr;
  SimulatedTransport* server = nullptr;  // Null until a packet reaches a process at server_address.
  Address server_address;
  Channel channel = Channel::kDefault;
  Duration last_arrival_at_client{0};
  Duration last_arrival_at_server{0};
  bool has_carried_signal = false;
};

// kReset tells the client that the connection has failed, and kClose the server.
enum class PacketType : std::uint8_t {
  kRequest,
  kOneWay,
  kReply,
  kRefusal,
  kPush,
  kReset,
  kClose,
  kClientSignal,
  kServerSignal
};

struct Packet {
  [[nodiscard]] bool is_to_server() const {
    return type == PacketType::kRequest || type == PacketType::kOneWay || type == PacketType::kClose ||
           type == PacketType::kClientSignal;
  }
  [[nodiscard]] const Address& get_source() const;
  [[nodiscard]] const Address& get_destination() const;

  PacketType type = PacketType::kReset;
  std::shared_ptr<Connection> connection;
  Service service{};
  std::uint64_t call_id = 0;
  Message message;
  AdmissionSignal signal{};
};

// Sees each packet when it is sent. Returns its additional delay, or nullopt to drop it.
// It may schedule events, but must not end a process.
using PacketFilter = std::function<std::optional<Duration>(const Packet&)>;

class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  NetworkConditions& get_conditions() { return conditions_; }
  void set_filter(PacketFilter filter) { filter_ = std::move(filter); }

  // Silently drops the packets from `source` to `destination`, also those in flight.
  void block_link(const Address& source, const Address& destination);
  void unblock_link(const Address& source, const Address& destination);
  // Blocks both directions between `address` and every other address.
  void isolate(const Address& address) { isolated_addresses_.insert(address); }
  void reconnect(const Address& address) { isolated_addresses_.erase(address); }
  // Unblocks every link and address.
  void heal();

  // For Machine. A host without a transport refuses connections; one without power is silent.
  void set_host(const Address& address, SimulatedTransport* transport, bool has_power);
  // For SimulatedTransport.
  std::shared_ptr<Connection> create_connection(SimulatedTransport& client, const Address& address,
                                                Channel channel);
  void send_packet(Packet packet);
  // If `connection` has carried a signal, its client sees it fail as after unanswered keepalive probes.
  void report_loss(const std::shared_ptr<Connection>& connection);

 private:
  struct Host {
    SimulatedTransport* transport = nullptr;
    bool has_power = false;
  };

  [[nodiscard]] bool is_blocked(const Packet& packet) const;
  void schedule_delivery(Packet packet, Duration additional_delay);
  void deliver_packet(Packet packet);

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  PacketFilter filter_;
  ConnectionId last_connection_id_ = 0;
  absl::flat_hash_map<Address, Host> hosts_;
  absl::btree_set<std::pair<Address, Address>> blocked_links_;
  absl::btree_set<Address> isolated_addresses_;
};

}  // namespace shoal::simulator
