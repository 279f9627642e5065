// A closed, unlinked file is freed within 10 s and an open one is kept, whichever leader recorded their uses.
#include "layout/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"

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
    expect_value(simulation.run_task(file->sync()), "sync");
    return expect_value(simulation.run_task(user.lookup({directory_id, name})), "lookup").inode_id;
  };
  Client& holder = test_bed.connect_client("holder").client;
  const InodeId closed_id = create_used_file("closed", test_bed.connect_client("reader").client);
  std::unique_ptr<OpenFile> open_file = holder.open_file(create_used_file("open", holder));
  if (simulation.get_random().generate_bool()) simulation.get_network().isolate("holder");
  Timer reconnection(client.get_router().get_loop());
  reconnection.start(kOrphanGracePeriod - 2s, [&] { simulation.get_network().heal(); });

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

const DirectedScenarios kScenarios{{"removal-after-exit", run_removal_after_exit},
                                   {"removal-after-handover", run_removal_after_handover},
                                   {"removal-after-move", run_removal_after_move}};

}  // namespace
}  // namespace shoal::simulation
