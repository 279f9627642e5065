// Changes by other clients during the removal of a tree.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"
#include "tools/tree/tree_removal.h"

namespace shoal::simulation {
namespace {

// A subdirectory leaves the tree while the removal lists its parent (ListedDepth 0), itself (1) or its child
// (2). By the seed, its name is then missing, or that of a new directory or file.
template <std::size_t ListedDepth>
void run_rename_out_of_removed_tree(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  Client& client = test_bed.get_client();
  const auto create_inode = [&](const Location& location, std::uint32_t file_type) {
    return expect_value(simulation.run_task(client.create(location, {.mode = file_type | 0700})), "create")
        .inode_id;
  };
  const InodeId parent_id = test_bed.create_unrecorded_directory();
  const Location source{create_inode({parent_id, "tree"}, S_IFDIR), "results"};
  const InodeId moved_id = create_inode(source, S_IFDIR);
  const Location file{create_inode({moved_id, "inner"}, S_IFDIR), "file"};
  create_inode(file, S_IFREG);

  const ClientConnection remover = test_bed.connect_client("remover");
  const Caller caller;
  const Attributes parent = expect_value(simulation.run_task(client.get_attributes(parent_id)), "stat");
  tree::Progress progress{.report_error = [](const std::string&, const Error&) {}};
  std::optional<Status> status;
  const auto run_removal = [&]() -> Task<> {
    const tree::VolumeLocation location{remover.client, caller, parent, "tree"};
    status = co_await tree::remove_tree(remover.client.get_router().get_loop(), location, location.name,
                                        /*is_recursive=*/true, progress);
  };
  const InodeId listed_id = std::array{source.directory_id, moved_id, file.directory_id}.at(ListedDepth);
  // The held reply must be the leader's.
  expect_value(simulation.run_task(remover.client.get_permissions(listed_id)), "stat");
  PacketGate gate(simulation, [&](const SetPacket& packet) {
    return packet.is_reply(pb::SetRequest::kListNarrowDirectory) &&
           packet.request.list_narrow_directory() == listed_id;
  });
  remover.machine.get_process().spawn(run_removal());
  gate.expect_packet();
  expect_value(simulation.run_task(client.rename(source, {parent_id, "results"}, RenameMode::kNoReplace)),
               "rename");
  const bool is_replaced = simulation.get_seed() % 3 != 0;
  if (is_replaced) create_inode(source, simulation.get_seed() % 3 == 1 ? S_IFDIR : S_IFREG);
  gate.release();
  expect_true(simulation.run_until([&] { return status.has_value(); }, 1min), "the removal did not return");
  expect_value(simulation.run_task(client.lookup(file)), "the lookup of a file outside the removed tree");
  expect_true(progress.error_count == (is_replaced ? 1 : 0), "is_replaced={} error_count={}", is_replaced,
              progress.error_count);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"rename-out-of-removed-tree", run_rename_out_of_removed_tree<0>},
                                   {"rename-of-entered-directory", run_rename_out_of_removed_tree<1>},
                                   {"rename-above-entered-directory", run_rename_out_of_removed_tree<2>}};

}  // namespace
}  // namespace shoal::simulation
