#include "layout/protocol_limits.h"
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

// The first append after a fence waits for the buffered ones, and must fail with them.
void run_append_after_fence(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), {0, 0});
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "log"});
  const ClientConnection holder = test_bed.connect_client("holder");
  const auto start_append = [&](const char* content) -> const Operation& {
    return test_bed.start_operation(
        holder, {.type = kAppend, .inode_id = inode_id, .content = content, .keeps_file_open = true});
  };
  for (const char* content : {"0", "1", "2"}) test_bed.wait_for_return(start_append(content));
  simulation.get_network().isolate("holder");
  const Operation read{.type = kRead, .inode_id = inode_id, .length = 16};
  const std::string saved_content = test_bed.expect_success(read).content;
  start_append("3");
  simulation.get_network().heal();
  // The history records a failed write as one that never returned.
  simulation.run_for(30s);
  const Operation& last_read = test_bed.expect_success(read);
  expect_true(last_read.content == saved_content, "an append followed lost ones: {}", last_read.describe());
  test_bed.verify_convergence();
}

// Another client needs a file whose writes are buffered. The writer saves them, or is fenced and told so.
template <bool kIsCutOff>
void run_buffering_writer(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), {0, 0});
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  const std::uint64_t offset = simulation.get_random().choose_value<std::uint64_t>({0, kChunkSize - 8});
  const ClientConnection holder = test_bed.connect_client("holder");
  std::uint64_t request_count = 0;
  for (const std::uint64_t index : {0, 1, 2}) {
    request_count = count_requests(holder);
    const Operation write{.type = kWrite,
                          .inode_id = inode_id,
                          .offset = offset + 3 * index,
                          .content = "aaa",
                          .keeps_file_open = true};
    test_bed.wait_for_return(test_bed.start_operation(holder, write));
  }
  expect_true(offset != 0 || count_requests(holder) == request_count, "the third write was not buffered");

  if (kIsCutOff) simulation.get_network().isolate("holder");
  move_authority(test_bed);
  const Operation& read =
      test_bed.expect_success({.type = kRead, .inode_id = inode_id, .offset = offset, .length = 16});
  expect_true(read.return_time - read.call_time < kWriteLeaseTerm * 3 / 2, "a lease delayed too long: {}",
              read.describe());
  test_bed.expect_success(
      {.type = kWrite, .inode_id = inode_id, .offset = offset, .content = "bbbbbbbbbbbb"});
  simulation.get_network().heal();
  expect_code(simulation.run_task(holder.executor.close_file()), kIsCutOff ? ErrorCode::kIo : ErrorCode::kOk,
              "sync");
  const Operation& last_read =
      test_bed.expect_success({.type = kRead, .inode_id = inode_id, .offset = offset, .length = 16});
  expect_true(last_read.content == "bbbbbbbbbbbb", "a fenced write replaced synced data: {}",
              last_read.describe());
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"cut-off-reader", run_cut_off_reader},
                                   {"append-after-fence", run_append_after_fence},
                                   {"recalled-writer", run_buffering_writer<false>},
                                   {"cut-off-writer", run_buffering_writer<true>}};

}  // namespace
}  // namespace shoal::simulation
