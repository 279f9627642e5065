// Whole replicas under load and random faults. SHOAL_RAFT_SEEDS=FIRST:COUNT selects other seeds.
//
// At most one disk at a time is wiped, damaged or rolled back. Nobody confirms a disk in the runs that
// have rollbacks without a trace, because a false confirmation is outside the fault model.
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "base/runtime/async.h"
#include "group.h"

namespace shoal::raft_test {
namespace {

constexpr int kFaultCount = 60;
constexpr int kClientsPerServer = 3;
constexpr std::uint32_t kKeyCount = 24;

class FaultRun {
 public:
  explicit FaultRun(std::uint64_t seed)
      : voter_count_(seed % 4 == 0 ? 5 : 3),
        has_traceless_rollbacks_(seed % 3 == 0),
        group_(seed, voter_count_ + 2),
        random_(group_.simulation.get_random()),
        network_(group_.simulation.get_network()) {
    group_.replica_options.replace_empty_disks = true;
    group_.storage_options.max_retained_log_bytes =
        random_.choose_value<std::uint64_t>({0, 256 * kKiB, kGiB});
    group_.storage_options.memory_bytes = random_.choose_value<std::uint64_t>({256 * kKiB, 64 * kMiB});
    for (Server& server : group_.servers) {
      server.machine.set_clock_drift(random_.choose_value({-1, 0, 1}) * simulator::kMaxClockDriftPpm);
    }
    group_.on_start = [this](Server& server) {
      server.machine.get_process().spawn(record_member_id(server));
      server.machine.get_process().spawn(scrub_until_clean(server));
      if (!has_traceless_rollbacks_) server.machine.get_process().spawn(confirm_disk(server));
      for (int index = 0; index < kClientsPerServer; ++index) {
        server.machine.get_process().spawn(run_client(server));
      }
    };
  }

  // Returns the first violation, or nothing.
  std::string run() {
    select_faults();
    group_.bootstrap_members(voter_count_);
    for (int index = 0; index < kFaultCount && group_.checker.get_first_violation().empty(); ++index) {
      inject_fault();
      group_.simulation.run_for(
          random_.generate_duration(0ms, random_.choose_value<Duration>({5ms, 300ms, 2s})));
      if (group_.is_healthy()) has_disk_fault_ = false;
      erase_removed_members();
    }
    is_load_running_ = false;
    repair_everything();
    group_.simulation.run_for(5s);
    group_.start_stopped_servers();
    return wait_for_membership() ? group_.check_convergence() : "membership: " + group_.check_convergence();
  }

  [[nodiscard]] std::uint64_t get_trace_hash() const { return group_.simulation.get_trace_hash(); }
  [[nodiscard]] std::uint64_t get_acknowledged_count() const { return group_.checker.get_floor(); }

 private:
  using Fault = void (FaultRun::*)(Server&);

  Task<> run_client(Server& server) {
    EventLoop& loop = server.get_loop();
    while (is_load_running_) {
      co_await sleep_for(loop,
                         random_.generate_duration(0ms, server.state_machine->is_leading() ? 60ms : 200ms));
      const auto key = static_cast<std::uint32_t>(random_.generate_below(kKeyCount));
      if (is_read_only_ || random_.generate_bool()) {
        static_cast<void>(co_await group_.read(server, key));
        continue;
      }
      const std::size_t payload_size =
          random_.generate_bool(0.02) ? 70 * kKiB : random_.choose_value<std::size_t>({0, 0, 100, 3000});
      const Urgency urgency = random_.generate_bool(0.1) ? Urgency::kDeferred : Urgency::kImmediate;
      static_cast<void>(co_await group_.write(server, key, payload_size, urgency));
    }
  }

  Server& select_server() {
    Server* leader = group_.find_leader();
    return leader != nullptr && random_.generate_bool(0.4) ? *leader : random_.choose_element(group_.servers);
  }

  // Each run uses a random subset, which reaches states that the other faults would disturb.
  void select_faults() {
    for (const Fault fault : {&FaultRun::stop_process, &FaultRun::restart_process, &FaultRun::pause_process,
                              &FaultRun::cut_links, &FaultRun::degrade_network, &FaultRun::degrade_disk,
                              &FaultRun::copy_disk, &FaultRun::replace_disk, &FaultRun::change_members,
                              &FaultRun::stop_gracefully, &FaultRun::damage_disk, &FaultRun::toggle_writes,
                              &FaultRun::roll_back_next_to_deposed_leader, &FaultRun::isolate_new_leaders}) {
      faults_.insert(faults_.end(), random_.choose_value<std::size_t>({0, 1, 1, 3}), fault);
    }
    faults_.push_back(&FaultRun::cut_links);
  }

  void inject_fault() {
    if (random_.generate_bool(0.25)) {
      repair_everything();
    } else if (random_.generate_bool(0.02)) {
      for (Server& server : group_.servers) server.machine.lose_power();
    } else {
      (this->*random_.choose_element(faults_))(select_server());
    }
  }

  // Lets the group become idle, which changes its heartbeats and leases.
  void toggle_writes(Server& /*server*/) {
    is_read_only_ = random_.generate_bool(0.3);
    if (is_read_only_) group_.simulation.run_for(3s);
  }

  void stop_process(Server& server) {
    if (random_.generate_bool()) {
      server.machine.crash();
    } else {
      server.machine.lose_power();
    }
  }

  void restart_process(Server& server) {
    stop_process(server);
    group_.start(server);
  }

  void stop_gracefully(Server& server) {
    if (!server.is_running()) return;
    server.machine.get_process().spawn(hand_over_and_exit(server));
  }

  static Task<> hand_over_and_exit(Server& server) {
    co_await server.replica->prepare_to_stop();
    server.machine.exit_process();
  }

  void pause_process(Server& server) {
    if (!server.is_running()) return;
    simulator::SimulatedEventLoop& loop = server.get_loop();
    loop.pause();
    group_.simulation.schedule(random_.generate_duration(10ms, 3s), [&loop] { loop.resume(); });
  }

  void cut_links(Server& server) {
    const bool cuts_input = random_.generate_bool(0.7);
    const bool cuts_output = !cuts_input || random_.generate_bool(0.7);
    for (const Server& other : group_.servers) {
      if (random_.generate_bool(0.25)) continue;
      if (cuts_input) network_.block_link(other.get_address(), server.get_address());
      if (cuts_output) network_.block_link(server.get_address(), other.get_address());
    }
  }

  void degrade_network(Server& /*server*/) {
    network_.get_conditions() = {.max_latency = random_.choose_value<Duration>({300us, 20ms}),
                                 .loss_probability = random_.choose_value({0.0, 0.02, 0.2}),
                                 .repeat_probability = random_.choose_value({0.0, 0.2}),
                                 .reorder_probability = random_.choose_value({0.0, 0.2}),
                                 .max_reorder_delay = random_.choose_value<Duration>({10ms, 300ms, 3s}),
                                 .reset_probability = random_.choose_value({0.0, 0.02})};
  }

  void degrade_disk(Server& server) {
    server.machine.get_disk_conditions() = {.max_latency = random_.choose_value<Duration>({1ms, 50ms}),
                                            .stall_probability = random_.choose_value({0.0, 0.05})};
  }

  // A copy from before the member id was saved would be an empty disk.
  void copy_disk(Server& server) {
    if (durable_ids_.contains(server.member_id))
      disk_copies_[server.member_id] = server.machine.get_disk_image().clone();
  }

  // A copied or damaged disk refuses it.
  static Task<Status> confirm_disk(Server& server) {
    co_await sleep_for(server.get_loop(), 1s);
    co_return server.replica->confirm_disk(server.member_id);
  }

  Task<> record_member_id(Server& server) { durable_ids_.insert(co_await server.replica->get_member_id()); }

  // A flipped bit stays latent until it is read. More than one could destroy every copy of a blob.
  Task<> scrub_until_clean(Server& server) {
    while (flipped_server_ == &server) {
      co_await sleep_for(server.get_loop(), 1s);
      const Result<ScrubReport> report = co_await server.engine->scrub();
      if (report && report->unrepairable_count == 0) flipped_server_ = nullptr;
    }
  }

  void damage_disk(Server& server) {
    if (!durable_ids_.contains(server.member_id) || std::exchange(has_disk_fault_, true)) return;
    server.machine.lose_power();
    simulator::DiskImage& image = server.machine.get_disk_image();
    std::string damage = "index";
    if (flipped_server_ == nullptr && random_.generate_bool()) {
      flipped_server_ = &server;
      damage = image.flip_random_bit(random_);
    } else {
      for (auto& [name, index] : image.get_indexes()) index->corrupt();
    }
    group_.start(server);
    server.get_loop().get_logger().info("test: damaged: {}", damage);
  }

  void replace_disk(Server& server) {
    if (has_disk_fault_) return;
    const auto copy = disk_copies_.find(server.member_id);
    const bool has_copy = copy != disk_copies_.end();
    if (!has_copy && has_traceless_rollbacks_) return copy_disk(server);
    has_disk_fault_ = true;
    stop_process(server);
    simulator::DiskImage& image = server.machine.get_disk_image();
    if (has_copy) {
      image = copy->second.clone();
      image.crash_process(random_);
      if (!has_traceless_rollbacks_) image.renew_identities(random_);
    } else {
      image = {};
    }
    group_.start(server);
  }

  void roll_back_next_to_deposed_leader(Server& server) {
    Server* old_leader = group_.find_leader();
    if (old_leader == nullptr || old_leader == &server) return;
    copy_disk(server);
    network_.isolate(old_leader->get_address());
    group_.simulation.run_for(random_.generate_duration(300ms, 800ms));
    if (const Server* leader = group_.find_leader()) network_.isolate(leader->get_address());
    replace_disk(server);
    network_.reconnect(old_leader->get_address());
  }

  // Leaves entries of several terms on minorities.
  void isolate_new_leaders(Server& /*server*/) {
    for (int leader_count = 0; leader_count < 4; ++leader_count) {
      const Server* leader = nullptr;
      const auto has_new_leader = [&] {
        for (const Server& server : group_.servers) {
          if (!server.is_running() || server.replica->get_term() <= isolated_term_) continue;
          if (server.replica->get_leader_address() == server.get_address()) leader = &server;
        }
        return leader != nullptr;
      };
      if (!group_.simulation.run_until(has_new_leader, 2s)) return;
      isolated_term_ = leader->replica->get_term();
      network_.heal();
      if (random_.generate_bool()) group_.simulation.run_for(random_.generate_duration(0ms, 3ms));
      network_.isolate(leader->get_address());
    }
  }

  void change_members(Server& /*server*/) {
    std::vector<Server*> candidates;
    candidates.reserve(group_.servers.size());
    for (Server& server : group_.servers) candidates.push_back(&server);
    while (std::cmp_greater(candidates.size(), voter_count_)) {
      std::erase(candidates, +random_.choose_element(candidates));
    }
    group_.set_desired_members(++desired_version_, candidates);
    desired_servers_ = std::move(candidates);
  }

  // Erasing a removed member's disk is its owner's job.
  void erase_removed_members() {
    for (Server& server : group_.servers) {
      if (!server.is_running() || server.get_status().role() != pb::ReplicaStatus::REMOVED) continue;
      Group::erase_disk(server);
      group_.start(server);
    }
  }

  void repair_everything() {
    network_.heal();
    network_.get_conditions() = {};
    for (Server& server : group_.servers) server.machine.get_disk_conditions() = {};
    group_.start_stopped_servers();
  }

  bool wait_for_membership() {
    if (desired_version_ != 0) group_.set_desired_members(++desired_version_, desired_servers_);
    return group_.wait_until([this] {
      erase_removed_members();
      if (!group_.is_healthy()) return false;
      const pb::ReplicaStatus status = group_.find_leader()->get_status();
      return status.converged_version() == desired_version_ && status.members_size() == voter_count_;
    });
  }

  const int voter_count_;
  const bool has_traceless_rollbacks_;
  std::vector<Fault> faults_;
  bool is_load_running_ = true;
  bool is_read_only_ = false;
  bool has_disk_fault_ = false;
  const Server* flipped_server_ = nullptr;
  Term isolated_term_ = 0;
  std::uint64_t desired_version_ = 0;
  std::vector<Server*> desired_servers_;
  std::set<std::uint64_t> durable_ids_;
  std::map<std::uint64_t, simulator::DiskImage> disk_copies_;  // By member id.
  Group group_;
  simulator::Random& random_;
  simulator::Network& network_;
};

TEST(RandomFaultTest, HistoriesAreLinearizableAndReplicasConverge) {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  if (const char* seeds = std::getenv("SHOAL_RAFT_SEEDS")) {
    char separator = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first_seed >> separator >> seed_count) << seeds;
  }
  std::uint64_t acknowledged_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    FaultRun run(seed);
    EXPECT_EQ(run.run(), "") << "seed=" << seed;
    acknowledged_count += run.get_acknowledged_count();
  }
  EXPECT_GT(acknowledged_count, seed_count);
  fmt::print("seed_count={} acknowledged_count={}\n", seed_count, acknowledged_count);
}

TEST(RandomFaultTest, SeedReplaysExactly) {
  FaultRun first(5);
  FaultRun second(5);
  EXPECT_EQ(first.run(), second.run());
  EXPECT_EQ(first.get_trace_hash(), second.get_trace_hash());
}

}  // namespace
}  // namespace shoal::raft_test
