// One slow member does not slow its set's clients, and a fault that is not one member's moves no leader.
#include <algorithm>

#include "protocol/member_status.h"
#include "rpc/frame.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr int kClientCount = 8;
constexpr Duration kMeanRequestInterval = 4ms;
constexpr Duration kRecoveryTime = 3s;
constexpr Duration kMeasurementDuration = 3s;
constexpr Duration kRetransmissionTimeout = 205ms;
constexpr std::size_t kPacketOverheadBytes = 100;

// Of the packets that one address sends.
struct LinkFault {
  Duration delay{};
  double loss_probability = 0;
  Address undelayed_destination{};     // `delay` does not apply to it.
  std::uint64_t bytes_per_second = 0;  // 0: unlimited.
};

// One set under an open-loop load of creates.
class LoadedSet {
 public:
  explicit LoadedSet(Simulation& simulation)
      : simulation_(simulation),
        test_bed_(simulation, make_options(simulation), kNoWorkers),
        directory_id_(test_bed_.create_unrecorded_directory()) {
    for (int index = 1; index <= kClientCount; ++index)
      clients_.push_back(test_bed_.connect_client(fmt::format("client{}", index)));
    simulation.get_network().set_filter(
        [this](const simulator::Packet& packet) { return delay_packet(packet); });
    run_load(3s);
    links_.clear();
    steady_p99_ = measure_p99();
    first_leader_ = test_bed_.get_cluster().find_leader(1);
    first_term_ = first_leader_->get_replica_status().term();
    steady_bytes_per_second_ = links_[first_leader_->get_address()].sent_bytes / (kMeasurementDuration / 1s);
  }

  Node& get_first_leader() { return *first_leader_; }
  NodeList list_members() { return test_bed_.get_cluster().list_members(1); }
  Node& get_follower() { return *list_members()[list_members()[0] == first_leader_ ? 1 : 0]; }
  // The rate at which the leader sends.
  [[nodiscard]] std::uint64_t get_steady_bytes_per_second() const { return steady_bytes_per_second_; }

  void set_link_fault(const Node& node, LinkFault fault) { links_[node.get_address()].fault = fault; }
  void disconnect_clients(int client_count) {
    for (int index = 0; index < client_count; ++index) {
      const Address& address = clients_[index].machine.get_address();
      simulation_.get_network().block_link(address, first_leader_->get_address());
      simulation_.get_network().block_link(first_leader_->get_address(), address);
    }
  }

  void run_load(Duration duration, std::vector<Duration>* latencies = nullptr) {
    for (const Duration end_time = simulation_.now() + duration; simulation_.now() < end_time;) {
      const ClientConnection& connection = clients_[++request_count_ % kClientCount];
      connection.machine.get_process().spawn(create_file(connection.client, latencies));
      simulation_.run_for(simulation_.get_random().generate_duration(0s, 2 * kMeanRequestInterval));
    }
  }

  void expect_recovery(Node& slow_node, pb::SlowCause cause) {
    run_load(kRecoveryTime);
    const Duration p99 = measure_p99();
    expect_true(p99 <= 2 * steady_p99_, "a slow member delays clients: p99_us={} steady_p99_us={}", p99 / 1us,
                steady_p99_ / 1us);
    expect_slow_members(fmt::format("{}:{}", slow_node.name, get_slow_cause_name(cause)));
    expect_handovers(&slow_node == first_leader_ ? 1 : 0);
    finish_scenario();
  }

  void expect_no_handover() {
    expect_handovers(0);
    expect_slow_members("");
    finish_scenario();
  }

 private:
  struct Link {
    LinkFault fault;
    Duration idle_time{};
    std::uint64_t sent_bytes = 0;
    std::map<ConnectionId, Duration> delivery_times;
  };

  // With the random options, background writes and rebuilds would dominate the latency.
  static ClusterOptions make_options(Simulation& simulation) {
    ClusterOptions options = generate_cluster_options(simulation, 1, kNeverWideningThreshold);
    options.storage = {};
    return options;
  }

  // As in TCP, a lost packet is retransmitted, and delays the later ones of its connection.
  Duration delay_packet(const simulator::Packet& packet) {
    Link& link = links_[packet.get_source()];
    const std::uint64_t byte_count = get_message_size(packet.message) + kPacketOverheadBytes;
    link.sent_bytes += byte_count;
    link.idle_time = std::max(link.idle_time, simulation_.now());
    if (link.fault.bytes_per_second != 0)
      link.idle_time += Duration(byte_count * (1s / 1ns) / link.fault.bytes_per_second);
    const bool is_lost = simulation_.get_random().generate_bool(link.fault.loss_probability);
    const Duration delay =
        packet.get_destination() == link.fault.undelayed_destination ? 0s : link.fault.delay;
    Duration& delivery_time = link.delivery_times[packet.connection->id];
    delivery_time = std::max(delivery_time, link.idle_time + delay + (is_lost ? kRetransmissionTimeout : 0s));
    return delivery_time - simulation_.now();
  }

  Task<> create_file(Client& client, std::vector<Duration>* latencies) {
    const Duration start_time = simulation_.now();
    const Location location{directory_id_, fmt::format("file{}", request_count_)};
    expect_value(co_await client.create(location, {}), "create");
    if (latencies != nullptr) latencies->push_back(simulation_.now() - start_time);
    ++reply_count_;
  }

  void wait_for_replies() {
    expect_true(simulation_.run_until([this] { return reply_count_ == request_count_; }, 1min),
                "a create did not return");
  }

  Duration measure_p99() {
    std::vector<Duration> latencies;
    run_load(kMeasurementDuration, &latencies);
    wait_for_replies();
    std::ranges::sort(latencies);
    return latencies[latencies.size() * 99 / 100];
  }

  void expect_handovers(std::uint64_t expected_count) {
    const std::uint64_t count = get_follower().get_replica_status().term() - first_term_;
    expect_true(count == expected_count, "handover_count={}, expected {}", count, expected_count);
  }

  void expect_slow_members(const std::string& expected) {
    const pb::ClusterStatus status = test_bed_.get_cluster().fetch_status();
    std::string actual;
    for (const pb::MemberStatus& member : status.sets(0).members()) {
      if (member.slow_cause() != pb::SLOW_CAUSE_NONE)
        actual += fmt::format("{}:{}", member.member().name(), get_slow_cause_name(member.slow_cause()));
    }
    expect_true(actual == expected, "the slow members are \"{}\", expected \"{}\"", actual, expected);
  }

  void finish_scenario() {
    for (Node* node : list_members()) {
      set_link_fault(*node, {});
      node->machine.get_disk_conditions() = {};
    }
    simulation_.get_network().heal();
    wait_for_replies();
    test_bed_.get_cluster().wait_until_healthy();
    test_bed_.get_cluster().expect_clean_fsck();
  }

  Simulation& simulation_;
  std::map<Address, Link> links_;
  TestBed test_bed_;
  InodeId directory_id_;
  std::vector<ClientConnection> clients_;
  std::uint64_t request_count_ = 0;
  std::uint64_t reply_count_ = 0;
  Node* first_leader_ = nullptr;
  std::uint64_t first_term_ = 0;
  Duration steady_p99_{};
  std::uint64_t steady_bytes_per_second_ = 0;
};

// 50 IOPS.
void throttle_disk(Node& node) {
  node.machine.get_disk_conditions() = {.min_latency = 20ms, .max_latency = 20ms};
}

template <bool kIsLeader>
void run_slow_disk(Simulation& simulation) {
  LoadedSet set(simulation);
  Node& node = kIsLeader ? set.get_first_leader() : set.get_follower();
  throttle_disk(node);
  set.expect_recovery(node, pb::SLOW_CAUSE_DISK);
}

template <bool kIsLeader>
void run_delayed_link(Simulation& simulation) {
  LoadedSet set(simulation);
  Node& node = kIsLeader ? set.get_first_leader() : set.get_follower();
  set.set_link_fault(node, {.delay = 80ms});
  set.expect_recovery(node, pb::SLOW_CAUSE_NETWORK);
}

void run_leader_with_capped_link(Simulation& simulation) {
  LoadedSet set(simulation);
  set.set_link_fault(set.get_first_leader(),
                     {.bytes_per_second = set.get_steady_bytes_per_second() * 9 / 10});
  set.expect_recovery(set.get_first_leader(), pb::SLOW_CAUSE_NETWORK);
}

void run_leader_with_packet_loss(Simulation& simulation) {
  LoadedSet set(simulation);
  set.set_link_fault(set.get_first_leader(), {.loss_probability = 0.05});
  set.expect_recovery(set.get_first_leader(), pb::SLOW_CAUSE_NETWORK);
}

// As random loss can, the fault spares one of the leader's links in many heartbeat intervals.
void run_leader_with_intermittent_delay(Simulation& simulation) {
  LoadedSet set(simulation);
  Node& leader = set.get_first_leader();
  const auto is_leading = [&] { return leader.get_replica_status().role() == pb::ReplicaStatus::LEADER; };
  for (int period_index = 0; period_index < 30 && is_leading(); ++period_index) {
    set.set_link_fault(leader, {.delay = 15ms});
    set.run_load(290ms);
    set.set_link_fault(leader, {.delay = 15ms, .undelayed_destination = set.get_follower().get_address()});
    set.run_load(310ms);
  }
  expect_true(!is_leading(), "{} still leads", leader.name);
  set.expect_recovery(leader, pb::SLOW_CAUSE_NETWORK);
}

void run_leader_without_clients(Simulation& simulation) {
  LoadedSet set(simulation);
  set.disconnect_clients(kClientCount);
  set.expect_recovery(set.get_first_leader(), pb::SLOW_CAUSE_UNREACHABLE);
}

void run_one_disconnected_client(Simulation& simulation) {
  LoadedSet set(simulation);
  set.disconnect_clients(1);
  set.run_load(5s);
  simulation.run_for(10s);  // Only the disconnected client has requests.
  set.expect_no_handover();
}

void run_all_disks_slow(Simulation& simulation) {
  LoadedSet set(simulation);
  for (Node* node : set.list_members()) throttle_disk(*node);
  set.run_load(15s);
  set.expect_no_handover();
}

void run_all_links_slow(Simulation& simulation) {
  LoadedSet set(simulation);
  const LinkFault fault = simulation.get_random().generate_bool() ? LinkFault{.delay = 80ms}
                                                                  : LinkFault{.loss_probability = 0.01};
  for (Node* node : set.list_members()) set.set_link_fault(*node, fault);
  set.run_load(15s);
  set.expect_no_handover();
}

void run_noisy_members(Simulation& simulation) {
  LoadedSet set(simulation);
  for (Node* node : set.list_members())
    node->machine.get_disk_conditions() = {.stall_probability = 0.02, .max_stall = 100ms};
  simulation.get_network().get_conditions().max_latency = 10ms;
  set.run_load(30s);
  set.expect_no_handover();
}

// Each iteration of the leader's event loop takes up to 60 ms.
void run_busy_leader(Simulation& simulation) {
  LoadedSet set(simulation);
  simulator::SimulatedEventLoop& loop = set.get_first_leader().machine.get_process().get_loop();
  set.get_first_leader().is_busy = true;
  for (int iteration = 0; iteration < 400; ++iteration) {
    loop.pause();
    set.run_load(simulation.get_random().generate_duration(20ms, 60ms));
    loop.resume();
    simulation.run_for(50us);
  }
  set.expect_no_handover();
}

// Nothing is written, so only a read can reveal the fault.
void run_read_from_hung_disk(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1, kNeverWideningThreshold);
  options.storage.memory_bytes = 256 * kKiB;  // Too little to cache the file.
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const std::string content(100 * kKiB, 'x');
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"}, S_IFREG, content);
  simulation.run_for(1min);

  Node& leader = *cluster.find_leader(1);
  leader.machine.get_disk_conditions() = {.min_latency = 1h, .max_latency = 1h};
  // Each read goes to a random member. A new client has cached nothing.
  for (int index = 0; index < 60 && cluster.find_leader(1) == &leader; ++index) {
    const ClientConnection reader = test_bed.connect_client(fmt::format("reader{}", index));
    const Duration start_time = simulation.now();
    const Operation& read = test_bed.wait_for_return(test_bed.start_operation(
        reader, {.type = OperationType::kRead, .inode_id = inode_id, .length = content.size()}));
    expect_true(read.content == content, "the read returned {} bytes or other content", read.content.size());
    const Duration latency = simulation.now() - start_time;
    expect_true(latency < 20s, "the read took {} ms", latency / 1ms);
  }
  expect_true(cluster.find_leader(1) != &leader, "{} still leads with a hung disk", leader.name);
  leader.machine.crash();
  leader.machine.get_disk_conditions() = {};
  cluster.start_node(leader);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"read-from-hung-disk", run_read_from_hung_disk},
                                   {"leader-with-slow-disk", run_slow_disk<true>},
                                   {"leader-with-delayed-link", run_delayed_link<true>},
                                   {"leader-with-capped-link", run_leader_with_capped_link},
                                   {"leader-with-packet-loss", run_leader_with_packet_loss},
                                   {"leader-with-intermittent-delay", run_leader_with_intermittent_delay},
                                   {"leader-without-clients", run_leader_without_clients},
                                   {"follower-with-slow-disk", run_slow_disk<false>},
                                   {"follower-with-delayed-link", run_delayed_link<false>},
                                   {"one-disconnected-client", run_one_disconnected_client},
                                   {"all-disks-slow", run_all_disks_slow},
                                   {"all-links-slow", run_all_links_slow},
                                   {"noisy-members", run_noisy_members},
                                   {"busy-leader", run_busy_leader}};

}  // namespace
}  // namespace shoal::simulation
