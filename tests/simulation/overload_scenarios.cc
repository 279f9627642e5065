// Limits the requests with which many clients react to one slow, replaced or failed leader.
// journal/overload-feedback.md has the results. SHOAL_OVERLOAD_CLIENTS sets the number of clients.
#include "simulation/overload_scenarios.h"

#include "client/cache/file_cache.h"
#include "client/cache/file_watches.h"
#include "client/cache/proxy_caller.h"
#include "rpc/message_codec.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetCount = 8;
constexpr SetId kTargetSetId = 2;
constexpr int kSharedDirectoriesPerSet = 6;
constexpr int kSharedReadsPerOperation = 6;
constexpr Duration kMeanOperationPeriod = 540ms;
constexpr Duration kPhaseDuration = 10s;

int read_parameter(const char* variable_name, int default_value) {
  const char* text = std::getenv(variable_name);
  return text == nullptr ? default_value : std::stoi(text);
}

class WatchedFile final : public FileCache {
 public:
  explicit WatchedFile(EventLoop& loop) : loop_(loop) {}

  void add_attributes(const Attributes& /*attributes*/) override {}
  Task<> wait_until_applied() override { co_return; }
  [[nodiscard]] bool has_unapplied_attributes() const override { return false; }
  void add_content(std::uint64_t /*version*/, Bytes /*content*/) override {}
  void extend_watch(MonotonicTime expiry_time) override {
    if (expiry_time_ && loop_.now() >= *expiry_time_) ++expiry_count;
    expiry_time_ = expiry_time;
  }
  Task<> remove_pages(PageRanges /*pages*/) override { co_return; }
  [[nodiscard]] bool has_buffered_writes() const override { return false; }
  Task<> drain_writes() override { co_return; }

  int expiry_count = 0;

 private:
  EventLoop& loop_;
  std::optional<MonotonicTime> expiry_time_;
};

std::string classify_request(const simulator::Packet& packet, const pb::SetRequest& request) {
  if (packet.type == simulator::PacketType::kOneWay) return "announcement";
  if (request.ping().is_long_poll()) return "long_poll";
  if (request.ping().waits_for_leadership()) return "probe";
  if (request.has_get_permissions()) return "owner_read";
  const auto* field = pb::SetRequest::descriptor()->FindFieldByNumber(request.operation_case());
  return field == nullptr ? "unknown" : std::string(field->name());
}

struct PhaseResult {
  // `kind` is "DESTINATION.REQUEST". Without the destination, it matches all.
  [[nodiscard]] double get_count(std::string_view kind) const {
    double total_count = 0;
    for (const auto& [name, count] : counts_per_client) total_count += name.ends_with(kind) ? count : 0;
    return total_count;
  }
  void expect_count_below(std::string_view kind, double max_count) const {
    expect_true(get_count(kind) < max_count, "each client caused {:.2f} of {}, with a limit of {}",
                get_count(kind), kind, max_count);
  }
  void expect_no_stall() const {
    expect_true(expiry_count == 0, "{} watches expired", expiry_count);
    expect_true(max_read_latency < 1s, "a shared read took {} ms", max_read_latency / 1ms);
  }

  std::map<std::string, double> counts_per_client;
  int expiry_count = 0;
  Duration max_read_latency{};
  Duration last_queue_delay{};
};

// Each client watches one private file on each set. In an open loop, it reads shared directories through its
// proxy, and then one of its files at the owner.
class OverloadTestBed : public TestBed {
 public:
  explicit OverloadTestBed(Simulation& simulation, int default_client_count = 16)
      : TestBed(simulation, generate_cluster_options(simulation, kSetCount, kNeverWideningThreshold),
                kNoWorkers),
        client_count_(read_parameter("SHOAL_OVERLOAD_CLIENTS", default_client_count)) {
    std::vector<InodeId> parent_ids;
    for (SetId set_id = 1; set_id <= kSetCount; ++set_id) {
      parent_ids.push_back(create_owned_directory(set_id));
      for (int index = 0; index < kSharedDirectoriesPerSet; ++index)
        shared_ids_.push_back(create_owned_directory(set_id));
    }
    std::vector<std::pair<ClientConnection, std::vector<InodeId>>> clients;
    for (int index = 0; index < client_count_; ++index) {
      const ClientConnection connection = connect_client(fmt::format("mount{}", index));
      std::vector<InodeId> file_ids;
      for (SetId set_id = 1; set_id <= kSetCount; ++set_id) {
        const Location location = find_name_on_set(parent_ids[set_id - 1], set_id);
        file_ids.push_back(
            expect_value(simulation.run_task(connection.client.create(location, {})), "create").inode_id);
      }
      clients.emplace_back(connection, file_ids);
      proxy_ids.push_back(find_owner(ProxyCaller::get_candidate_slot(connection.client.get_id(), 0)));
    }
    for (const auto& [connection, file_ids] : clients)
      connection.machine.get_process().spawn(run_client(connection.client, file_ids));
    simulation.run_for(25s);
    target = get_cluster().find_leader(kTargetSetId);
    expect_true(target != nullptr, "set {} has no leader", kTargetSetId);
    for (const Node* node : get_cluster().list_members(kTargetSetId))
      queue_end_times_[node->get_address()] = {};
    simulation.get_network().set_filter(std::bind_front(&OverloadTestBed::filter_packet, this));
    start_phase();
    simulation.run_for(kPhaseDuration);
    steady_packet_period = Duration(kPhaseDuration) / packet_count_;
    finish_phase("steady");
  }
  ~OverloadTestBed() {
    get_simulation().get_network().set_filter(nullptr);
    get_simulation().end_all_processes();
  }

  // Prints and returns the requests of each client since the last call. The sender of a "proxy:" request is a
  // server.
  PhaseResult finish_phase(std::string_view name) {
    int expiry_count = 0;
    for (const std::shared_ptr<WatchedFile>& file : files_) expiry_count += file->expiry_count;
    Duration last_queue_delay{};
    for (const auto& [address, end_time] : queue_end_times_)
      last_queue_delay = std::max(last_queue_delay, end_time - get_simulation().now());
    std::string line =
        fmt::format("{} packets={:.2f} expiries={:.2f} max_latency_ms={} max_queue_ms={} last_queue_ms={}",
                    name, 1.0 * packet_count_ / client_count_, 1.0 * expiry_count / client_count_,
                    max_latency_ / 1ms, max_queue_delay_ / 1ms, last_queue_delay / 1ms);
    PhaseResult result{.expiry_count = expiry_count,
                       .max_read_latency = max_read_latency_,
                       .last_queue_delay = last_queue_delay};
    for (const auto& [kind, count] : request_counts_)
      line += fmt::format(" {}={:.2f}", kind, result.counts_per_client[kind] = 1.0 * count / client_count_);
    fmt::print("{}\n", line);
    std::fflush(stdout);
    expect_true(failure_count_ == 0, "{} operations failed", failure_count_);
    start_phase();
    return result;
  }
  PhaseResult run_phase(std::string_view name) {
    get_simulation().run_for(kPhaseDuration);
    return finish_phase(name);
  }

  Node* target = nullptr;
  std::vector<SetId> proxy_ids;  // Of each client.
  Duration steady_packet_period{};
  // These apply to requests, replies and pushes, and not to replication.
  Duration packet_delay{};         // At the target.
  Duration set_packet_delay{};     // At each member of its set.
  Duration packet_service_time{};  // At each member of its set, in one queue for both directions.
  std::function<bool(const simulator::Packet&, const pb::SetRequest&)> should_drop_request;

 private:
  InodeId create_owned_directory(SetId owner_id) {
    while (true) {
      const InodeId inode_id = create_file(find_name_on_set(kRootInodeId, owner_id), S_IFDIR);
      if (find_owner(get_slot(inode_id)) == owner_id) return inode_id;
    }
  }

  void start_phase() {
    request_counts_.clear();
    packet_count_ = 0;
    max_latency_ = max_read_latency_ = max_queue_delay_ = {};
    for (const std::shared_ptr<WatchedFile>& file : files_) file->expiry_count = 0;
  }

  std::optional<Duration> filter_packet(const simulator::Packet& packet) {
    if (packet.service != Service::kSet && packet.service != Service::kClient &&
        packet.service != Service::kRelay)
      return 0s;
    const bool is_at_target = packet.connection->server_address == target->get_address();
    if (packet.is_to_server() && packet.service == Service::kSet) {
      const pb::SetRequest request = *decode_body<pb::SetRequest>(packet.message.body);
      const bool is_from_client = packet.get_source().starts_with("mount");
      const std::string_view destination = is_at_target                       ? "target"
                                           : request.set_id() == kTargetSetId ? "peer"
                                                                              : "other";
      ++request_counts_[fmt::format("{}.{}{}", destination,
                                    is_from_client ? "" : "proxy:", classify_request(packet, request))];
      if (should_drop_request && should_drop_request(packet, request)) return std::nullopt;
    }
    Duration delay{};
    const Duration now = get_simulation().now();
    for (auto& [address, end_time] : queue_end_times_) {
      if (address != packet.get_source() && address != packet.get_destination()) continue;
      end_time = std::max(end_time, now) + packet_service_time;
      max_queue_delay_ = std::max(max_queue_delay_, end_time - now);
      delay = std::max(delay, end_time - now + set_packet_delay);
    }
    if (packet.get_source() != target->get_address() && packet.get_destination() != target->get_address())
      return delay;
    ++packet_count_;
    return delay + packet_delay;
  }

  Task<> run_client(Client& client, std::vector<InodeId> file_ids) {
    EventLoop& loop = client.get_router().get_loop();
    co_await sleep_for(loop, get_simulation().get_random().generate_duration(0s, 5s));
    std::vector<std::unique_ptr<OpenFile>> handles;
    for (const InodeId inode_id : file_ids) {
      const auto file = std::make_shared<WatchedFile>(loop);
      files_.push_back(file);
      handles.push_back(client.open_file(inode_id));
      const Status status = co_await client.get_watches().start_watch(inode_id, file, {});
      if (!status) ++failure_count_;
    }
    TaskScope operations;
    while (true) {
      co_await sleep_for(loop, get_simulation().get_random().generate_duration(0s, 2 * kMeanOperationPeriod));
      operations.spawn(run_reads(client, *handles[loop.generate_random() % handles.size()]));
    }
  }

  Task<> run_reads(Client& client, OpenFile& file) {
    EventLoop& loop = client.get_router().get_loop();
    const MonotonicTime start_time = loop.now();
    for (int index = 0; index < kSharedReadsPerOperation; ++index) {
      const MonotonicTime read_time = loop.now();
      const auto permissions =
          co_await client.get_permissions(shared_ids_[loop.generate_random() % shared_ids_.size()]);
      if (!permissions) ++failure_count_;
      max_read_latency_ = std::max(max_read_latency_, loop.now() - read_time);
    }
    const Result<Bytes> content = co_await file.read(0, 1);
    if (!content) ++failure_count_;
    max_latency_ = std::max(max_latency_, loop.now() - start_time);
  }

  const int client_count_;
  std::vector<InodeId> shared_ids_;
  std::vector<std::shared_ptr<WatchedFile>> files_;
  std::map<std::string, int> request_counts_;
  int packet_count_ = 0;
  int failure_count_ = 0;
  Duration max_latency_{};
  Duration max_read_latency_{};
  Duration max_queue_delay_{};
  std::map<Address, Duration> queue_end_times_;
};

void run_renewals_at_slow_leader(Simulation& simulation) {
  OverloadTestBed test_bed(simulation);
  test_bed.packet_delay = 75ms;
  const PhaseResult result = test_bed.run_phase("delay150");
  result.expect_no_stall();
  result.expect_count_below("target.renew_leases", 3);
  result.expect_count_below("target.announcement", 0.5);

  test_bed.packet_delay = 200ms;
  expect_true(test_bed.run_phase("delay400").expiry_count == 0, "a watch expired");
}

void run_lost_renewal_repetitions(Simulation& simulation) {
  OverloadTestBed test_bed(simulation);
  test_bed.packet_delay = 75ms;
  test_bed.should_drop_request = [](const simulator::Packet& /*packet*/, const pb::SetRequest& request) {
    return request.heartbeat().is_repetition();
  };
  const PhaseResult result = test_bed.run_phase("lost_repetitions");
  result.expect_no_stall();
  result.expect_count_below("target.announcement", 0.5);
  expect_true(result.get_count("target.renew_leases") > 3, "the clients did not renew directly");
}

// The round trip is too long for the proxies to keep their leases.
void run_reads_at_slow_set(Simulation& simulation) {
  OverloadTestBed test_bed(simulation);
  test_bed.set_packet_delay = 900ms;
  test_bed.run_phase("delay1800");
  test_bed.run_phase("delay1800_later").expect_count_below(".owner_read", 3);
}

// One proxy answers its clients, but gets no answer from the target's set, which the clients reach.
void run_proxy_without_owner(Simulation& simulation) {
  OverloadTestBed test_bed(simulation);
  SetId proxy_id = kTargetSetId;
  for (std::size_t index = 0; proxy_id == kTargetSetId; ++index) proxy_id = test_bed.proxy_ids.at(index);
  // Probes pass at even seeds, so that the proxy considers the set reachable.
  const bool drops_probes = simulation.get_seed() % 2 != 0;
  test_bed.should_drop_request = [&](const simulator::Packet& packet, const pb::SetRequest& request) {
    if (request.set_id() != kTargetSetId) return false;
    return request.lease_request().proxy_set_id() == proxy_id || request.renew_coverage() == proxy_id ||
           (drops_probes && request.has_ping() && !packet.get_source().starts_with("mount"));
  };
  // A stalled read counts only once it has returned.
  simulation.run_for(kPhaseDuration);
  const PhaseResult result = test_bed.run_phase("cut_off_proxy");
  result.expect_no_stall();
  expect_true(result.get_count("target.owner_read") > 0, "no read fell back to the owner");
}

void run_reactions_to_new_leader(Simulation& simulation) {
  OverloadTestBed test_bed(simulation);
  // Renewals also acknowledge recalls. A new leader may add one for each client.
  const double max_renewal_count = test_bed.run_phase("unchanged").get_count(".renew_session") + 1;
  Cluster::stop_node(*test_bed.target, [] {});
  test_bed.run_phase("handover").expect_count_below(".renew_session", max_renewal_count);
  test_bed.get_cluster().start_all_nodes();
  // Longer than the exclusion of a proxy.
  simulation.run_for(35s);
  test_bed.finish_phase("recovery");
  test_bed.target = test_bed.get_cluster().find_leader(kTargetSetId);
  expect_true(test_bed.target != nullptr, "set {} has no leader", kTargetSetId);

  simulation.get_network().isolate(test_bed.target->get_address());
  test_bed.run_phase("failover").expect_count_below(".renew_session", max_renewal_count);
}

// For 2 s, each member of one set handles half of the leader's steady packet rate, and then
// SHOAL_OVERLOAD_CAPACITY times that rate. That suffices for the steady load, so the queue must drain.
void cap_set_until_drained(Simulation& simulation, OverloadTestBed& test_bed) {
  test_bed.packet_service_time = 2 * test_bed.steady_packet_period;
  simulation.run_for(2s);
  test_bed.packet_service_time = test_bed.steady_packet_period / read_parameter("SHOAL_OVERLOAD_CAPACITY", 2);
  simulation.run_for(kPhaseDuration - 2s);
  test_bed.finish_phase("capped");
  simulation.run_for(2 * kPhaseDuration);
  test_bed.finish_phase("capped_middle");
  simulation.run_for(kPhaseDuration);
  const PhaseResult result = test_bed.finish_phase("capped_later");
  expect_true(result.last_queue_delay < 1s, "a queue still holds {} ms", result.last_queue_delay / 1ms);
}

constexpr int kCappedSetClientCount = 160;

void run_reactions_to_capped_set(Simulation& simulation) {
  OverloadTestBed test_bed(simulation, kCappedSetClientCount);
  cap_set_until_drained(simulation, test_bed);
}

const DirectedScenarios kScenarios{{"renewals-at-slow-leader", run_renewals_at_slow_leader},
                                   {"lost-renewal-repetitions", run_lost_renewal_repetitions},
                                   {"reads-at-slow-set", run_reads_at_slow_set},
                                   {"proxy-without-owner", run_proxy_without_owner},
                                   {"reactions-to-new-leader", run_reactions_to_new_leader},
                                   {"reactions-to-capped-set", run_reactions_to_capped_set}};

}  // namespace

void run_recovery_of_capped_set(Simulation& simulation) {
  OverloadTestBed test_bed(simulation, kCappedSetClientCount);
  cap_set_until_drained(simulation, test_bed);
  // An expiry is counted when its watch returns, after a backoff of up to 24 s.
  simulation.run_for(3 * kPhaseDuration);
  test_bed.finish_phase("end_of_backoff");
  test_bed.run_phase("recovered").expect_no_stall();
}

}  // namespace shoal::simulation
