// A closed, unlinked file is freed within 10 s and an open one is kept, whichever leader recorded their uses.
#include <set>

#include "protocol/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

// Two files on set 1 are used before `change_cluster`, and unlinked after it. The reader of the closed file
// sends no further request by itself. The holder of the open file may be cut off before its first renewal.
void check_removal_after(Simulation& simulation,
                         const std::function<void(TestBed&, InodeId)>& change_cluster) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, 1);
  const auto create_used_file = [&](const std::string& name, Client& user) {
    const auto file = client.open_file(
        expect_value(simulation.run_task(client.create({directory_id, name}, {})), "create").inode_id);
    expect_value(simulation.run_task(file->write(kChunkSize, Bytes(name))), "write");
    return expect_value(simulation.run_task(user.lookup({directory_id, name})), "lookup").inode_id;
  };
  Client& holder = test_bed.connect_client("holder").client;
  const InodeId closed_id = create_used_file("closed", test_bed.connect_client("reader").client);
  std::unique_ptr<OpenFile> open_file = holder.open_file(create_used_file("open", holder));
  if (simulation.get_random().generate_bool()) simulation.get_network().isolate("holder");
  Timer reconnection(client.get_router().get_loop());
  reconnection.start(kMaxHolderOutage - 2s, [&] { simulation.get_network().heal(); });

  change_cluster(test_bed, closed_id);
  for (const char* name : {"closed", "open"})
    expect_value(simulation.run_task(client.unlink({directory_id, name})), "unlink");
  simulation.run_for(9s);
  expect_code(simulation.run_task(client.get_attributes(closed_id)), ErrorCode::kNotFound,
              "getattr of the closed file");
  simulation.run_for(kOrphanGracePeriod);
  const Bytes content =
      expect_value(simulation.run_task(open_file->read(kChunkSize, 4)), "reading an unlinked file");
  expect_true(content.view() == "open", "an unlinked file has wrong content");
  open_file = nullptr;
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

void run_removal_after_exit(Simulation& simulation) {
  check_removal_after(simulation, [&](TestBed& test_bed, InodeId inode_id) {
    const ClientConnection user = test_bed.connect_client("exiting");
    expect_value(simulation.run_task(user.client.get_attributes(inode_id)), "getattr");
    simulation.run_task(user.client.disconnect(2s));
    user.machine.lose_power();
  });
}

void run_removal_after_handover(Simulation& simulation) {
  check_removal_after(simulation, [&](TestBed& test_bed, InodeId /*inode_id*/) {
    Node& leader = *test_bed.get_cluster().find_leader(1);
    const Slot foreign_slot = get_slot(create_unrecorded_directory_on_set(test_bed, 2));
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      const auto has_foreign_slot = [&](const pb::FileUses::Gap& gap) {
        return SlotSet(gap.slots()).contains(foreign_slot);
      };
      if (packet.is_request(pb::SetRequest::kTransferFileUses) && packet.request.set_id() == 1) {
        expect_true(std::ranges::any_of(packet.request.transfer_file_uses().gaps(), has_foreign_slot),
                    "a leader's file uses are complete for a slot that it does not own");
      }
      return 0s;
    });
    Cluster::stop_node(leader, [] {});
    expect_true(simulation.run_until([&] { return !leader.machine.is_running(); }, 1min),
                "the leader did not stop");
  });
}

// The files either move, or their set acquires other slots.
void run_removal_after_move(Simulation& simulation) {
  check_removal_after(simulation, [&](TestBed& test_bed, InodeId /*inode_id*/) {
    const SetId set_id = simulation.get_random().generate_bool() ? 1 : 2;
    expect_value(simulation.run_task(test_bed.get_cluster().drain_set(set_id)), "drain");
    test_bed.get_cluster().wait_until_healthy();
  });
}

// Slots leave set 2 and return several times. Their uses and gaps must not be counted again at each return.
void run_removal_after_returning_moves(Simulation& simulation) {
  constexpr int kRoundTripCount = 5;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  Client& client = test_bed.get_client();
  const Location location{create_unrecorded_directory_on_set(test_bed, 1), "open"};
  const InodeId inode_id =
      expect_value(simulation.run_task(client.create(location, {.content = Bytes(std::string("data"))})),
                   "create")
          .inode_id;
  std::unique_ptr<OpenFile> open_file = client.open_file(inode_id);

  bool holds_imports = false;
  std::set<std::uint64_t> file_move_epochs;
  PacketGate gate(simulation, [&](const SetPacket& packet) {
    if (!packet.is_request(pb::SetRequest::kImportBatch)) return false;
    const pb::FileUses& uses = packet.request.moved_file_uses();
    if (uses.inode_ids().empty()) return holds_imports;
    file_move_epochs.insert(packet.request.import_batch().move().epoch());
    // Each owner adds at most one gap, and records a session's use of a file at most once a second.
    const auto owner_count = std::ssize(file_move_epochs);
    expect_true(
        uses.gaps_size() <= owner_count && uses.inode_ids_size() <= owner_count + simulation.now() / 1s,
        "a handoff has duplicates: gap_count={} use_count={} owner_count={}", uses.gaps_size(),
        uses.inode_ids_size(), owner_count);
    return holds_imports;
  });
  for (int round_index = 0; round_index < kRoundTripCount; ++round_index) {
    holds_imports = true;
    expect_value(simulation.run_task(cluster.drain_set(2)), "drain");
    gate.expect_packet();
    expect_value(simulation.run_task(cluster.drain_set(2, /*cancel=*/true)), "cancelling the drain");
    holds_imports = false;
    gate.send_packets(gate.take_packets());
    cluster.wait_until_healthy();
  }
  gate.release();
  expect_true(std::ssize(file_move_epochs) > kRoundTripCount, "the file moved {} times",
              file_move_epochs.size());

  expect_value(simulation.run_task(test_bed.connect_client("remover").client.unlink(location)), "unlink");
  simulation.run_for(2 * kOrphanGracePeriod);
  const Bytes content = expect_value(simulation.run_task(open_file->read(0, 4)), "reading an unlinked file");
  expect_true(content.view() == "data", "an unlinked file has wrong content");
  open_file = nullptr;
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"removal-after-returning-moves", run_removal_after_returning_moves},
                                   {"removal-after-exit", run_removal_after_exit},
                                   {"removal-after-handover", run_removal_after_handover},
                                   {"removal-after-move", run_removal_after_move}};

}  // namespace
}  // namespace shoal::simulation
