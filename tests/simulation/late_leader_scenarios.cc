// A late leader or a new set gets no crowd of requests or connections, and a failed leader is still found in
// time.
#include "routing/standby_connections.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr int kClientCount = 32;
constexpr Duration kMeanCallInterval = 3s;  // Of one client, as that of a mount at one of 133 sets.
constexpr Duration kPhaseDuration = 60s;

struct PhaseResult {
  int call_count = 0;
  int leader_ping_count = 0;
  int follower_ping_count = 0;
  Duration max_latency{};
};

// Clients that read from one set in an open loop.
class ReadLoad {
 public:
  explicit ReadLoad(Simulation& simulation)
      : simulation_(simulation),
        test_bed_(simulation, make_options(simulation), kNoWorkers),
        traffic_(simulation, std::bind_front(&ReadLoad::delay_packet, this)) {
    for (int index = 1; index <= kClientCount; ++index) {
      clients_.push_back(test_bed_.connect_client(fmt::format("reader{}", index)));
      simulation.run_task(read_set(clients_.back().client));
    }
    leader_ = test_bed_.get_cluster().find_leader(1);
  }

  Node& get_leader() { return *leader_; }
  // An idle group has a longer election timeout.
  void commit_changes() {
    for (int index = 0; index < 20; ++index) {
      test_bed_.create_unrecorded_file();
      simulation_.run_for(20ms);
    }
  }

  // The leader's replies to clients pass a queue that grows to `delay` and drains, again and again.
  PhaseResult run_phase(Duration delay, Duration duration) {
    delay_ = delay;
    result_ = {};
    for (const Duration end_time = simulation_.now() + duration; simulation_.now() < end_time;) {
      start_read(clients_[simulation_.get_random().generate_below(kClientCount)]);
      simulation_.run_for(
          simulation_.get_random().generate_duration(0s, 2 * kMeanCallInterval / kClientCount));
    }
    wait_for_reads();
    fmt::print("delay_ms={} calls={} leader_pings={} follower_pings={} max_latency_ms={}\n", delay / 1ms,
               result_.call_count, result_.leader_ping_count, result_.follower_ping_count,
               result_.max_latency / 1ms);
    return result_;
  }

  // Returns the time after which each client's read has returned.
  Duration read_on_all_clients() {
    result_ = {};
    for (const ClientConnection& connection : clients_) start_read(connection);
    wait_for_reads();
    return result_.max_latency;
  }

 private:
  static ClusterOptions make_options(Simulation& simulation) {
    ClusterOptions options = generate_cluster_options(simulation, 1, kNeverWideningThreshold);
    options.storage = {};
    return options;
  }

  Duration delay_packet(const SetPacket& packet) {
    if (leader_ == nullptr) return 0s;
    const bool is_at_leader = packet.packet.connection->server_address == leader_->get_address();
    if (packet.is_request(pb::SetRequest::kPing) && packet.request.ping().waits_for_leadership())
      ++(is_at_leader ? result_.leader_ping_count : result_.follower_ping_count);
    if (!is_at_leader || !packet.packet.get_destination().starts_with("reader") || delay_ == 0s) return 0s;
    return std::chrono::abs(simulation_.now() % (4 * delay_) - 2 * delay_) / 2;
  }

  Task<> read_set(Client& client) {
    const Duration start_time = simulation_.now();
    ++pending_count_;
    pb::SetRequest request;
    request.mutable_ping();
    const SetReply reply = co_await client.get_router().call_set(1, std::move(request));
    expect_value(reply.get_status(), "ping");
    --pending_count_;
    ++result_.call_count;
    result_.max_latency = std::max(result_.max_latency, simulation_.now() - start_time);
  }

  void start_read(const ClientConnection& connection) {
    connection.machine.get_process().spawn(read_set(connection.client));
  }

  void wait_for_reads() {
    simulation_.run_for(1ms);
    expect_true(simulation_.run_until([this] { return pending_count_ == 0; }, 1min), "a read did not return");
  }

  Simulation& simulation_;
  TestBed test_bed_;
  Node* leader_ = nullptr;
  Duration delay_{};
  PhaseResult result_;
  int pending_count_ = 0;
  SetTraffic traffic_;
  std::vector<ClientConnection> clients_;
};

void run_pings_at_late_leader(Simulation& simulation) {
  ReadLoad load(simulation);
  for (const Duration delay : {300ms, 1000ms}) {
    const PhaseResult result = load.run_phase(delay, kPhaseDuration);
    expect_true(result.leader_ping_count == 0, "the leader received {} pings", result.leader_ping_count);
    expect_true(result.follower_ping_count <= kClientCount * (kPhaseDuration / kLongPollDuration + 1),
                "the followers received {} pings", result.follower_ping_count);
  }
  for (const Duration delay : {2s, 5s}) {
    const PhaseResult result = load.run_phase(delay, kPhaseDuration);
    expect_true(result.leader_ping_count <= result.call_count / 10,
                "the leader received {} pings for {} calls", result.leader_ping_count, result.call_count);
  }
}

// In half of the seeds, the leader has been late before it fails.
template <bool kIsKilled>
void run_failure_of_late_leader(Simulation& simulation) {
  ReadLoad load(simulation);
  if (simulation.get_seed() % 2 == 0) load.run_phase(1s, 10s);
  load.run_phase(0s, 1s);
  load.commit_changes();
  load.read_on_all_clients();
  kIsKilled ? load.get_leader().machine.crash() : load.get_leader().machine.lose_power();
  const Duration stall = load.read_on_all_clients();
  fmt::print("stall_ms={}\n", stall / 1ms);
  expect_true(stall < (kIsKilled ? 300ms : 600ms), "the failover took {} ms", stall / 1ms);
}

void run_connection_window_of_new_set(Simulation& simulation) {
  constexpr std::size_t kSetCount = 28;
  TestBed test_bed(simulation, generate_cluster_options(simulation, kSetCount), kNoWorkers);
  Client& client = test_bed.get_client();
  bool has_move_started = false;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    has_move_started |= packet.is_request(pb::SetRequest::kImportBatch);
    return Duration::zero();
  });
  expect_value(simulation.run_task(test_bed.get_cluster().add_servers(1, 0)), "adding a set");
  std::optional<Duration> notice_time;
  const Duration deadline = simulation.now() + 1min;
  while (!has_move_started) {
    simulation.run_for(50ms);
    expect_true(simulation.now() < deadline, "no move has started");
    pb::SetRequest request;
    request.mutable_ping();
    static_cast<void>(simulation.run_task(client.get_router().call_set(1, std::move(request))));
    if (!notice_time && client.get_router().get_layout().find_set(kSetCount + 1) != nullptr)
      notice_time = simulation.now();
  }
  const Duration lead_time = simulation.now() - notice_time.value_or(simulation.now());
  expect_true(lead_time >= get_connection_window(kSetCount) * 2 / 3,
              "the client learned of the set {} ms before its first move", lead_time / 1ms);
}

const DirectedScenarios kScenarios{{"pings-at-late-leader", run_pings_at_late_leader},
                                   {"killed-late-leader", run_failure_of_late_leader<true>},
                                   {"silent-late-leader", run_failure_of_late_leader<false>},
                                   {"connection-window-of-new-set", run_connection_window_of_new_set}};

}  // namespace
}  // namespace shoal::simulation
