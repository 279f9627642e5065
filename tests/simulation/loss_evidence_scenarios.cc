// A recovery marks the damaged files although the usual evidence is missing or on another set.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_loss.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

constexpr std::uint64_t kFileSize = 3 * kChunkSize;

class EvidenceTestBed {
 public:
  explicit EvidenceTestBed(Simulation& simulation)
      : test_bed(simulation, make_options(), kNoWorkers), simulation_(simulation) {}

  // Returns a file that is filled with 'o'.
  InodeId create_file(InodeId directory_id) {
    const Location location{directory_id, fmt::format("file{}", ++file_count_)};
    const InodeId inode_id =
        expect_value(simulation_.run_task(test_bed.get_client().create(location, {})), "create").inode_id;
    fill_file(inode_id, 'o');
    return inode_id;
  }

  void fill_file(InodeId inode_id, char value) {
    const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
    expect_value(simulation_.run_task(file->write(0, Bytes(std::string(kFileSize, value)))), "write");
  }

  Result<Bytes> read_file(InodeId inode_id) {
    const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
    return simulation_.run_task(file->read(0, kFileSize));
  }

  TestBed test_bed;
  Cluster& cluster = test_bed.get_cluster();

 private:
  static ClusterOptions make_options() {
    ClusterOptions options{.set_count = 2};
    options.controller.replacement_delay = 1h;
    return options;
  }

  Simulation& simulation_;
  int file_count_ = 0;
};

void run_forced_recovery_finds_missing_chunk(Simulation& simulation) {
  EvidenceTestBed bed(simulation);
  const InodeId intact_id = bed.create_file(kRootInodeId);
  const InodeId damaged_id = bed.create_file(kRootInodeId);
  Client& server = bed.cluster.start_client(simulation.add_machine("collector", Role::kServer));
  expect_value(simulation.run_task(server.connect(1min)), "connect");
  pb::SetRequest removal;
  removal.mutable_trim_chunks()->set_inode_id(damaged_id);
  removal.mutable_trim_chunks()->add_chunk_indexes(1);
  const Slot slot = get_chunk_slot(damaged_id, 1);
  expect_value(simulation.run_task(server.get_router().call_owners(SlotSet({slot, slot + 1}), removal)),
               "removing a chunk");

  pb::ConfigRequest recovery;
  recovery.mutable_start_recovery();
  expect_value(simulation.run_task(bed.cluster.get_admin().call(recovery)), "starting a recovery");
  bed.test_bed.wait_for_recovery();
  expect_code(bed.read_file(damaged_id), ErrorCode::kIo, "reading the damaged file");
  expect_value(bed.read_file(intact_id), "reading the intact file");
}

// Only the survivor of set 2 has the entry of a handoff. The other members cancel the move instead, and
// accept overwrites in its slots. The revived set then hands the old records to set 1.
void run_revival_with_cancelled_handoff(Simulation& simulation) {
  EvidenceTestBed bed(simulation);
  std::vector<InodeId> inode_ids(12);
  for (InodeId& inode_id : inode_ids)
    inode_id = bed.create_file(create_unrecorded_directory_on_set(bed.test_bed, 2));
  simulation.run_for(10s);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(pb::SetRequest::kImportBatch) &&
           packet.request.import_batch().previous().scan_finished() &&
           packet.request.import_batch().has_expected_checksum();
  });
  expect_value(simulation.run_task(bed.cluster.drain_set(2)), "draining a set");
  gate.expect_packet();
  std::vector<SetLoss> losses;
  losses.emplace_back(bed.test_bed, 2, SetLoss::Kind::kLeader);
  Node& survivor = *losses[0].members[0];
  for (const Node* node : losses[0].members)
    simulation.get_network().block_link(survivor.get_address(), node->get_address());
  const std::uint64_t last_index = survivor.get_replica_status().last_index();
  gate.send_packets(gate.take_packets());
  simulation.run_for(50ms);
  expect_true(survivor.get_replica_status().last_index() > last_index, "the survivor has no handoff");
  survivor.machine.crash();
  simulation.get_network().heal();

  gate.set_predicate([](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kImportBatch) &&
           !packet.request.import_batch().move().has_cancellation();
  });
  expect_value(simulation.run_task(bed.cluster.drain_set(2, /*cancel=*/true)), "cancelling the drain");
  simulation.run_for(2min);
  for (const InodeId inode_id : inode_ids) bed.fill_file(inode_id, 'n');
  gate.open();
  recover_sets(bed.test_bed, losses);
  for (const InodeId inode_id : inode_ids) {
    const Result<Bytes> content = bed.read_file(inode_id);
    expect_true(content ? content->view() == std::string(kFileSize, content->view().front())
                        : content.code() == ErrorCode::kIo,
                "inode {:x} mixes two versions", inode_id);
  }
}

const DirectedScenarios kScenarios{
    {"forced-recovery-finds-missing-chunk", run_forced_recovery_finds_missing_chunk},
    {"revival-with-cancelled-handoff", run_revival_with_cancelled_handoff}};

}  // namespace
}  // namespace shoal::simulation
