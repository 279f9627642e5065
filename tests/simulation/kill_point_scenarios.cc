// Each scenario repeats one operation, and kills a party at the first message of the first repetition, at the
// second message of the second, and so on until a repetition has no such message. The seed chooses the party.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;
using simulator::Packet;

enum class Party : std::uint8_t { kSender, kReceiver, kSendersGroup, kReceiversGroup, kInitiator };
constexpr int kPartyCount = 5;

// Kills and restarts a party at one of the packets that it is shown.
class KillPoint {
 public:
  // `kill_initiator` ends the client or the configuration store.
  KillPoint(TestBed& test_bed, Party party, std::size_t step_index, Callback kill_initiator)
      : simulation_(test_bed.get_simulation()),
        cluster_(test_bed.get_cluster()),
        party_(party),
        remaining_count_(step_index + 1),
        kill_initiator_(std::move(kill_initiator)) {}

  void count_packet(const Packet& packet) {
    if (remaining_count_ == 0) return;
    if (--remaining_count_ > 0) return;
    const bool is_sender = party_ == Party::kSender || party_ == Party::kSendersGroup;
    node_ = cluster_.find_node(is_sender ? packet.get_source() : packet.get_destination());
  }

  // Advances the simulation until the kill point, or until `is_finished`. Returns true if it killed.
  bool kill_unless(absl::FunctionRef<bool()> is_finished) {
    simulation_.run_until([&] { return remaining_count_ == 0 || is_finished(); }, TestBed::kOperationTimeout);
    if (remaining_count_ > 0) return false;
    simulator::Random& random = simulation_.get_random();
    // The packet and the write that it causes may or may not complete.
    simulation_.run_for(random.generate_duration(0us, random.choose_value({0us, 1500us})));
    if (party_ == Party::kInitiator || node_ == nullptr) {
      kill_initiator_();
    } else {
      const bool is_group = party_ >= Party::kSendersGroup;
      for (Node* node :
           is_group ? cluster_.list_members(node_->get_replica_status().group_id()) : NodeList{node_}) {
        random.generate_bool() ? node->machine.crash() : node->machine.lose_power();
      }
    }
    simulation_.run_for(random.generate_duration(0s, random.choose_value({10ms, 3000ms})));
    cluster_.start_all_nodes();
    return true;
  }

 private:
  Simulation& simulation_;
  Cluster& cluster_;
  Party party_;
  std::size_t remaining_count_;
  Callback kill_initiator_;
  Node* node_ = nullptr;
};

Party choose_party(Simulation& simulation) { return static_cast<Party>(simulation.get_seed() % kPartyCount); }

ClusterOptions generate_options(Simulation& simulation, std::size_t set_count) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = set_count;
  options.spare_count = 0;
  options.widening_threshold = 0;
  return options;
}

// Returns a rename between two sets that replaces an inode.
template <std::uint32_t kFileType>
Operation prepare_replacing_rename(TestBed& test_bed, std::size_t step_index) {
  const InodeId source_parent_id =
      test_bed.create_file({kRootInodeId, fmt::format("source{}", step_index)}, S_IFDIR);
  const InodeId destination_parent_id =
      test_bed.create_file({kRootInodeId, fmt::format("destination{}", step_index)}, S_IFDIR);
  const Location source = test_bed.find_name_on_set(source_parent_id, 1);
  const Location destination = test_bed.find_name_on_set(destination_parent_id, 2);
  test_bed.create_file(source, kFileType);
  // The replaced inode is on a third set.
  const Location former_location = test_bed.find_name_on_set(destination_parent_id, 3);
  test_bed.create_file(former_location, kFileType);
  test_bed.expect_success({.type = kRename, .location = former_location, .destination = destination});
  return {.type = kRename, .location = source, .destination = destination};
}

// Returns a rename between two sets to a new name.
Operation prepare_rename(TestBed& test_bed, std::size_t step_index) {
  const InodeId parent_id =
      test_bed.create_file({kRootInodeId, fmt::format("parent{}", step_index)}, S_IFDIR);
  const Location source = test_bed.find_name_on_set(parent_id, 1);
  test_bed.create_file(source);
  return {.type = kRename, .location = source, .destination = test_bed.find_name_on_set(parent_id, 2)};
}

// Returns the unlink of a name whose inode is on another set.
Operation prepare_unlink(TestBed& test_bed, std::size_t step_index) {
  const Operation rename = prepare_rename(test_bed, step_index);
  test_bed.expect_success(rename);
  return {.type = kUnlink, .location = rename.destination, .destination = rename.location};
}

// With `kLooksUpFirst`, the client knows the inode, and so commits in parallel.
template <Operation (*kPrepare)(TestBed&, std::size_t), bool kLooksUpFirst>
void run_killed_operation(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 3), {0, 0});
  bool was_parallel = false;
  for (std::size_t step_index = 0;; ++step_index) {
    const Operation operation = kPrepare(test_bed, step_index);
    const ClientConnection connection = test_bed.connect_client(fmt::format("initiator{}", step_index));
    if (kLooksUpFirst) {
      test_bed.wait_for_return(
          test_bed.start_operation(connection, {.type = kLookup, .location = operation.location}));
    }
    simulation.run_for(1s);
    KillPoint kill_point(test_bed, choose_party(simulation), step_index, [&] { connection.machine.crash(); });
    std::optional<SetTraffic> traffic(std::in_place, simulation, [&](const SetPacket& packet) {
      kill_point.count_packet(packet.packet);
      was_parallel |= packet.request.prepare().transaction().has_peer_slot();
      return 0s;
    });
    const Operation& record = test_bed.start_operation(connection, operation);
    // Intents are resolved after the return.
    if (!kill_point.kill_unless(
            [&] { return !record.is_indeterminate() && simulation.now() > record.return_time + 1s; }))
      break;
    traffic.reset();
    for (const Location& location : {operation.destination, operation.location, operation.destination}) {
      test_bed.run_operation({.type = kLookup, .location = location});
    }
    if (connection.machine.is_running()) {
      expect_true(test_bed.wait_for_return(record).code == ErrorCode::kOk, "{}", record.describe());
    }
    test_bed.get_cluster().wait_until_healthy();
  }
  expect_true(was_parallel == kLooksUpFirst, "was_parallel={}", was_parallel);
  test_bed.verify_convergence();
}

void run_killed_move(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1), {2, 1});
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(20);
  for (std::size_t step_index = 0;; ++step_index) {
    KillPoint kill_point(test_bed, choose_party(simulation), step_index, [&cluster] {
      for (Node* node : cluster.list_config_nodes()) node->machine.lose_power();
    });
    std::optional<SetTraffic> traffic(std::in_place, simulation, [&](const SetPacket& packet) {
      const pb::SetRequest& request = packet.request;
      if (request.has_initialize_set() || request.has_run_move() || request.has_import_batch())
        kill_point.count_packet(packet.packet);
      if (packet.is_request(pb::SetRequest::kRunMove)) test_bed.get_driver().start_burst(2);
      return 0s;
    });
    // Alternates between one set and two, on the same six servers.
    const pb::ClusterStatus status = cluster.fetch_status();
    cluster.spawn_admin_task(status.sets_size() == 1 ? cluster.add_set_from_spares()
                                                     : cluster.drain_set(status.sets(0).id()));
    const Duration deadline = simulation.now() + 10s;
    const bool is_killed = kill_point.kill_unless([&] { return simulation.now() > deadline; });
    traffic.reset();
    while (cluster.wait_until_healthy().sets_size() == status.sets_size()) simulation.run_for(1s);
    if (!is_killed) break;
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"killed-file-rename", run_killed_operation<prepare_replacing_rename<S_IFREG>, false>},
    {"killed-directory-rename", run_killed_operation<prepare_replacing_rename<S_IFDIR>, false>},
    {"killed-parallel-rename", run_killed_operation<prepare_rename, true>},
    {"killed-parallel-unlink", run_killed_operation<prepare_unlink, true>},
    {"killed-move", run_killed_move}};

}  // namespace
}  // namespace shoal::simulation
