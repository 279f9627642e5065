#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

ClusterOptions generate_options(Simulation& simulation) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = 1;
  options.widening_threshold = simulation.get_random().choose_value({0, 6});
  return options;
}

// By the seed: nothing, a failover, a handoff of every slot, or the widening of a narrow root.
void move_authority(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  const std::uint64_t choice = simulation.get_seed() % 4;
  if (choice == 1) {
    cluster.find_leader(1)->machine.crash();
    cluster.start_all_nodes();
  } else if (choice == 2) {
    expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
    expect_value(simulation.run_task(cluster.drain_set(1)), "draining a set");
    while (test_bed.find_owner(0) == 1 && test_bed.find_owner(kSlotCount - 1) == 1) simulation.run_for(20ms);
  } else if (choice == 3) {
    for (int index = 0; index < 8; ++index)
      test_bed.create_file({kRootInodeId, fmt::format("filler{}", index)});
  }
}

std::uint64_t count_requests(const ClientConnection& connection) {
  return connection.client.get_router().get_statistics().request_count;
}

// Repeats `read` until the lease has its longest term, and requires that most repetitions send no request.
void acquire_read_lease(TestBed& test_bed, const ClientConnection& holder, const Operation& read) {
  constexpr std::uint64_t kReadCount = 2600;
  for (std::uint64_t index = 0; index < kReadCount; ++index) {
    test_bed.get_simulation().run_for(50ms);
    test_bed.wait_for_return(test_bed.start_operation(holder, read));
  }
  expect_true(count_requests(holder) < kReadCount, "repeated reads sent {} requests", count_requests(holder));
}

void run_cut_off_reader(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), {0, 0});
  const Location directory{kRootInodeId, "directory"};
  const Location file{kRootInodeId, "file"};
  const InodeId directory_id = test_bed.create_file(directory, S_IFDIR);
  const InodeId file_id = test_bed.create_file(file, S_IFREG, "old");
  const Operation resolve{.type = kLookup, .location = directory, .is_path_step = true};
  const std::vector<std::pair<Operation, Operation>> conflicts{
      {resolve, {.type = kRename, .location = directory, .destination = {kRootInodeId, "renamed"}}},
      {resolve, {.type = kRemoveDirectory, .location = directory}},
      {{.type = kGetAttributes, .inode_id = directory_id, .is_path_step = true},
       {.type = kRemoveDirectory, .location = directory}},
      {resolve, {.type = kChangeMode, .inode_id = directory_id, .permissions = 0700}},
      {{.type = kLookup, .location = file}, {.type = kUnlink, .location = file}},
      {{.type = kRead, .inode_id = file_id, .length = 8},
       {.type = kWrite, .inode_id = file_id, .content = "new"}},
      {{.type = kGetAttributes, .inode_id = file_id}, {.type = kTruncate, .inode_id = file_id}}};
  const auto& [read, change] = simulation.get_random().choose_element(conflicts);
  const ClientConnection holder = test_bed.connect_client("holder");
  acquire_read_lease(test_bed, holder, read);

  simulation.get_network().isolate("holder");
  move_authority(test_bed);
  const Operation& changed = test_bed.expect_success(change);
  expect_true(changed.return_time - changed.call_time < 5s, "a lease delayed too long: {}",
              changed.describe());
  const Operation& late_read = test_bed.start_operation(holder, read);
  simulation.run_for(1s);
  simulation.get_network().heal();
  test_bed.wait_for_return(late_read);
  test_bed.verify_convergence();
}

// Writes that have returned need nothing more from their client, and delay nobody.
void run_cut_off_writer(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), {0, 0});
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  const std::uint64_t offset = simulation.get_random().choose_value<std::uint64_t>({0, kChunkSize - 8});
  test_bed.expect_success({.type = kTruncate, .inode_id = inode_id, .offset = offset});
  const ClientConnection writer = test_bed.connect_client("writer");
  for (const std::uint64_t index : {0, 1, 2}) {
    const Operation write{.type = simulation.get_random().choose_value({kWrite, kAppend}),
                          .inode_id = inode_id,
                          .offset = offset + 3 * index,
                          .content = "aaa",
                          .keeps_file_open = true};
    test_bed.wait_for_return(test_bed.start_operation(writer, write));
  }

  simulation.get_network().isolate("writer");
  move_authority(test_bed);
  const Operation& read =
      test_bed.expect_success({.type = kRead, .inode_id = inode_id, .offset = offset, .length = 16});
  expect_true(read.content == "aaaaaaaaa", "a returned write was lost: {}", read.describe());
  expect_true(read.return_time - read.call_time < 5s, "the writer delayed a read: {}", read.describe());
  simulation.get_network().heal();
  writer.executor.close_file();
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"cut-off-reader", run_cut_off_reader},
                                   {"cut-off-writer", run_cut_off_writer}};

}  // namespace
}  // namespace shoal::simulation
