// File times follow the true time whatever one wall clock shows, and recover once most clocks are right
// again.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr Duration kTenYears = std::chrono::years(10);
constexpr SetId kSetCount = 2;

void set_clock_offset(const Node& node, Duration offset) {
  node.machine.get_process().get_loop().set_wall_clock_offset(offset);
}

Duration generate_clock_error(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  return random.choose_value<Duration>({3s, 1h, kTenYears}) * random.choose_value({-1, 1});
}

// A volume with a wide root, and a client whose wall clock is right.
class ClockTestBed : public TestBed {
 public:
  explicit ClockTestBed(Simulation& simulation)
      : TestBed(simulation, generate_cluster_options(simulation, kSetCount), kNoWorkers),
        observer_(connect_client("observer")) {
    // This needs the configuration store.
    for (SetId set_id = 1; set_id <= kSetCount; ++set_id)
      locations_.push_back(find_name_on_set(kRootInodeId, set_id));
  }

  Attributes get_attributes(InodeId inode_id) {
    return expect_value(get_simulation().run_task(get_client().get_attributes(inode_id)), "get_attributes");
  }

  void expect_current_time(std::int64_t time, std::string_view description) const {
    const Duration error =
        Duration(time) - Duration(observer_.machine.get_process().get_loop().get_wall_time_ns());
    expect_true(std::chrono::abs(error) <= 1s, "{} is wrong by {} ms", description, error / 1ms);
  }

  // Changes files and directories on every set, also across sets.
  void expect_current_file_times() {
    for (SetId set_id = 1; set_id <= kSetCount; ++set_id) {
      const Location& location = locations_[set_id - 1];
      const InodeId inode_id = create_file(location);
      expect_current_time(get_attributes(inode_id).modification_time, "a new file's time");
      expect_current_time(get_attributes(kRootInodeId).modification_time, "its directory's time");
      const Location& other_location = locations_[set_id % kSetCount];
      expect_success({.type = kLink, .location = other_location, .inode_id = inode_id});
      expect_current_time(get_attributes(inode_id).change_time, "the change time of a link");
      for (const Location& name : {location, other_location})
        expect_success({.type = kUnlink, .location = name});
    }
  }

  // Reads often enough for the observer to cache the content.
  void expect_content(InodeId inode_id, std::string_view expected) {
    for (int index = 0; index < 20; ++index) {
      const Operation& read =
          wait_for_return(start_operation(observer_, {.type = kRead, .inode_id = inode_id, .length = 8}));
      expect_true(read.content == expected, "expected \"{}\": {}", expected, read.describe());
    }
  }

  void expect_only_clock_error(const Node& node, Duration error) {
    const pb::ClusterStatus status = get_cluster().fetch_status();
    for (const pb::ServerStatus& server : status.servers()) {
      const Duration expected = server.server().name() == node.name ? error : 0s;
      expect_true(std::chrono::abs(server.clock_offset_ms() * 1ms - expected) < 500ms,
                  "the status has clock_offset_ms={} for {}", server.clock_offset_ms(),
                  server.server().name());
    }
  }

 private:
  ClientConnection observer_;
  std::vector<Location> locations_;  // One on each set.
};

// The server with the wrong clock leads or follows, first with both peers and then with one.
void run_wrong_clock(Simulation& simulation) {
  ClockTestBed test_bed(simulation);
  Cluster& cluster = test_bed.get_cluster();
  simulation.run_for(3s);
  const NodeList members = cluster.list_members(1);
  const Node& wrong_node = *members[simulation.get_seed() % members.size()];
  const Duration error = generate_clock_error(simulation);
  set_clock_offset(wrong_node, error);
  test_bed.expect_current_file_times();
  simulation.run_for(3s);
  test_bed.expect_current_file_times();
  test_bed.expect_only_clock_error(wrong_node, error);

  if (simulation.get_seed() % 2 == 0) {
    for (Node* node : cluster.list_config_nodes()) node->machine.crash();
  }
  for (Node* node : members) {
    if (node == &wrong_node) continue;
    node->machine.crash();
    for (const Duration delay : {2s, 60s}) {
      simulation.run_for(delay);
      test_bed.expect_current_file_times();
    }
    cluster.start_node(*node);
    simulation.run_for(5s);
  }
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

// Neither of the two members that return has seen the other's clock before.
void run_wrong_clock_after_restart(Simulation& simulation) {
  ClockTestBed test_bed(simulation);
  Cluster& cluster = test_bed.get_cluster();
  simulation.run_for(3s);
  const NodeList members = cluster.list_members(1);
  for (Node* node : members) node->machine.crash();
  for (const std::size_t index : {0, 1}) cluster.start_node(*members[index]);
  set_clock_offset(*members[simulation.get_seed() % 2], generate_clock_error(simulation));
  simulation.run_for(2s);
  test_bed.expect_current_file_times();
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

// All clocks of one set are wrong for a while, which raises the logical clock of every set for good.
void run_recovery_from_future_clock(Simulation& simulation) {
  ClockTestBed test_bed(simulation);
  Cluster& cluster = test_bed.get_cluster();
  const auto set_clock_offsets = [&](SetId set_id, Duration offset) {
    for (const Node* node : cluster.list_members(set_id)) set_clock_offset(*node, offset);
    simulation.run_for(2s);
  };
  const auto create_file_on_set = [&](SetId set_id) {
    return test_bed.get_attributes(
        test_bed.create_file(test_bed.find_name_on_set(kRootInodeId, set_id), S_IFREG, "old"));
  };
  set_clock_offsets(1, kTenYears);
  const InodeId future_id = create_file_on_set(1).inode_id;
  test_bed.expect_current_time(create_file_on_set(2).modification_time, "the other set's time");
  test_bed.expect_content(future_id, "old");

  set_clock_offsets(1, 0s);
  test_bed.expect_current_file_times();
  test_bed.expect_success({.type = kWrite, .inode_id = future_id, .content = "new"});
  test_bed.expect_current_time(test_bed.get_attributes(future_id).modification_time,
                               "a rewritten file's time");
  test_bed.expect_current_time(test_bed.get_attributes(future_id).change_time, "its change time");
  test_bed.expect_content(future_id, "new");

  // An output is newer than its input again, although the clocks of the sets differ by more than a commit
  // takes.
  set_clock_offsets(2, -200ms);
  for (int index = 0; index < 2; ++index) {
    simulation.run_for(31s);
    test_bed.expect_current_file_times();
  }
  const std::int64_t input_time = create_file_on_set(1).modification_time;
  const std::int64_t output_time = create_file_on_set(2).modification_time;
  expect_true(output_time > input_time, "an output is {} ns older than its input", input_time - output_time);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"wrong-clock", run_wrong_clock},
                                   {"wrong-clock-after-restart", run_wrong_clock_after_restart},
                                   {"recovery-from-future-clock", run_recovery_from_future_clock}};

}  // namespace
}  // namespace shoal::simulation
