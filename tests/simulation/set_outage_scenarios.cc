// All members of set 3 are down, and the work of sets 1 and 2 goes on.
#include "protocol/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "state/namespace/stripe_state.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr SetId kFailedSetId = 3;

ClusterOptions generate_options(Simulation& simulation) {
  return generate_cluster_options(simulation, 3, kNeverWideningThreshold);
}

pb::SetDescription describe_set(TestBed& test_bed, SetId set_id) {
  Simulation& simulation = test_bed.get_simulation();
  VolumeLayout layout = test_bed.get_client().get_router().get_layout();
  Machine& machine = simulation.add_machine(fmt::format("inspector{}", set_id), Role::kAdministrator);
  Router router(machine.start_process().get_transport(), layout, {});
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = simulation.run_task(router.call_set(set_id, request));
  expect_value(reply.get_status(), "describe_set");
  return reply.response.description();
}

void run_mkdir_during_outage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  create_unrecorded_directory_on_set(test_bed, kFailedSetId);
  const InodeId parent_id = create_unrecorded_directory_on_set(test_bed, 1);
  const std::array clients{&test_bed.get_client(), &test_bed.connect_client("fresh").client};
  // A paused set later prepares the inodes that the clients have given up.
  const NodeList paused_nodes = simulation.get_random().generate_bool()
                                    ? test_bed.get_cluster().list_members(kFailedSetId)
                                    : NodeList();
  for (Node* node : paused_nodes) node->machine.get_process().get_loop().pause();
  if (paused_nodes.empty()) fail_set(test_bed, kFailedSetId);
  for (std::size_t name_count = 0; Client * client : clients) {
    const Duration start_time = simulation.now();
    for (int index = 0; index < 20; ++index)
      expect_value(simulation.run_task(
                       client->create({parent_id, fmt::to_string(name_count++)}, {.mode = S_IFDIR | 0755})),
                   "mkdir");
    expect_true(simulation.now() - start_time < 1500ms, "20 mkdir calls took {} ms",
                (simulation.now() - start_time) / 1ms);
  }
  for (Node* node : paused_nodes) node->machine.get_process().get_loop().resume();
  test_bed.get_cluster().start_all_nodes();
  test_bed.get_cluster().wait_until_healthy();
  for (int index = 0; get_inode_set(test_bed, test_bed.create_unrecorded_directory()) != kFailedSetId;
       ++index) {
    expect_true(index < 60, "set {} gets no directories after its outage", kFailedSetId);
    simulation.run_for(200ms);
  }
  test_bed.verify_convergence();
}

// The operations wait for the failed set, and meanwhile lock nothing in the healthy directory.
void run_transactions_towards_failed_set(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  const auto [remote_directory, remote_id] = test_bed.create_directory_on_set(kFailedSetId);
  const Location local_file{kRootInodeId, "local"};
  const Location remote_file{kRootInodeId, "remote"};
  test_bed.create_file(local_file);
  test_bed.create_file({remote_id, "file"});
  test_bed.expect_success({.type = kRename, .location = {remote_id, "file"}, .destination = remote_file});
  const ClientConnection blocked = test_bed.connect_client("blocked");
  // With the entries known, the steps are prepared in parallel.
  if (simulation.get_random().generate_bool()) {
    for (const Location& location : {local_file, remote_file})
      test_bed.wait_for_return(test_bed.start_operation(blocked, {.type = kLookup, .location = location}));
  }
  simulation.run_for(1s);
  fail_set(test_bed, kFailedSetId);
  const std::array operations{
      &test_bed.start_operation(blocked,
                                {.type = kRename, .location = local_file, .destination = {remote_id, "new"}}),
      &test_bed.start_operation(blocked, {.type = kUnlink, .location = remote_file}),
      &test_bed.start_operation(blocked, {.type = kRemoveDirectory, .location = remote_directory})};
  simulation.run_for(1s);
  expect_true(describe_set(test_bed, 1).intent_count() == 0,
              "set 1 holds intents that only a failed set can decide");
  test_bed.expect_success({.type = kList, .inode_id = kRootInodeId});
  test_bed.expect_success({.type = kLookup, .location = local_file});
  test_bed.get_cluster().start_all_nodes();
  for (const Operation* operation : operations) test_bed.wait_for_return(*operation);
  test_bed.verify_convergence();
}

void run_decisions_during_outage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId destination_id = create_unrecorded_directory_on_set(test_bed, 1);
  const InodeId healthy_id = create_unrecorded_directory_on_set(test_bed, 2);
  InodeId source_id = create_unrecorded_directory_on_set(test_bed, kFailedSetId);
  simulation.run_for(3s);
  const auto move_file = [&](std::size_t index) -> Task<Status> {
    const std::string name = fmt::format("{}-{}", source_id, index);
    SHOAL_CO_TRY(co_await client.create({source_id, name}, {}));
    co_return co_await client.rename({source_id, name}, {destination_id, name});
  };
  {
    const PacketGate gate(
        simulation, [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kResolve); });
    run_in_bulk(test_bed, 3, move_file);
    fail_set(test_bed, kFailedSetId);
  }
  source_id = healthy_id;
  run_in_bulk(test_bed, 200, move_file);
  simulation.run_for(5s);
  const std::uint64_t decision_count = describe_set(test_bed, 1).decision_count();
  expect_true(decision_count == 3, "set 1 keeps {} decisions, of which the failed set needs 3",
              decision_count);
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// Removed files with a chunk on the failed set do not delay the collection of the others.
void run_chunk_collection_during_outage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, 1);
  constexpr std::size_t kFileCount = 150;
  run_in_bulk(test_bed, kFileCount, [&](std::size_t index) -> Task<Status> {
    SHOAL_CO_ASSIGN(const Attributes inode,
                    co_await client.create({directory_id, fmt::to_string(index)}, {}));
    const std::unique_ptr<OpenFile> file = client.open_file(inode.inode_id);
    co_return co_await file->write(kChunkSize, Bytes(std::string(kKiB, 'x')));
  });
  simulation.run_for(3s);
  const auto get_stored_bytes = [&] { return test_bed.get_cluster().fetch_status().sets(1).stored_bytes(); };
  expect_true(get_stored_bytes() != 0, "set 2 has no chunk");
  fail_set(test_bed, kFailedSetId);
  run_in_bulk(test_bed, kFileCount,
              [&](std::size_t index) { return client.unlink({directory_id, fmt::to_string(index)}); });
  simulation.run_for(kOrphanGracePeriod + 15s);
  expect_true(get_stored_bytes() == 0, "set 2 still stores {} bytes", get_stored_bytes());
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// The healthy sets free their chunks of a removed or truncated file, and are asked only once.
void run_striped_removal_during_outage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Client& client = test_bed.get_client();
  const Location location{create_unrecorded_directory_on_set(test_bed, 1), "file"};
  const InodeId inode_id = expect_value(simulation.run_task(client.create(location, {})), "create").inode_id;
  {
    const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
    for (const SetId set_id : {SetId{2}, kFailedSetId}) {
      ChunkIndex chunk_index = 1;
      while (test_bed.find_owner(get_chunk_slot(inode_id, chunk_index)) != set_id) ++chunk_index;
      expect_value(simulation.run_task(file->write(chunk_index * kChunkSize, Bytes(std::string(kKiB, 'x')))),
                   "write");
    }
  }
  simulation.run_for(3s);
  const auto get_stored_bytes = [&] { return test_bed.get_cluster().fetch_status().sets(1).stored_bytes(); };
  expect_true(get_stored_bytes() != 0, "set 2 has no chunk");
  fail_set(test_bed, kFailedSetId);
  // Set 1 surveys the volume, and so learns of the outage before it trims a chunk.
  expect_value(simulation.run_task(client.get_usage()), "get_usage");
  if (simulation.get_random().generate_bool()) {
    expect_value(simulation.run_task(client.unlink(location)), "unlink");
  } else {
    expect_value(simulation.run_task(client.set_attributes(inode_id, {.size = 0})), "truncate");
  }
  simulation.run_for(kOrphanGracePeriod + 15s);
  expect_true(get_stored_bytes() == 0, "set 2 still stores {} bytes", get_stored_bytes());
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) {
      expect_true(!packet.is_request(pb::SetRequest::kTrimChunks), "a trim was repeated during the outage");
      return 0s;
    });
    simulation.run_for(10s);
  }
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// The list of truncations in the inode is bounded, and the call that would exceed it finishes after the
// outage.
void run_truncations_during_outage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Client& client = test_bed.get_client();
  const Location location{create_unrecorded_directory_on_set(test_bed, 1), "file"};
  const InodeId inode_id = expect_value(simulation.run_task(client.create(location, {})), "create").inode_id;
  ChunkIndex chunk_index = 1;
  while (test_bed.find_owner(get_chunk_slot(inode_id, chunk_index)) != kFailedSetId) ++chunk_index;
  {
    const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
    expect_value(simulation.run_task(file->write(chunk_index * kChunkSize, Bytes(std::string("x")))),
                 "write");
  }
  fail_set(test_bed, kFailedSetId);
  const auto truncate_file = [&](std::size_t size) -> Task<Status> {
    co_return to_status(co_await client.set_attributes(inode_id, {.size = size}));
  };
  run_in_bulk(test_bed, kMaxPendingTruncationCount + 1, truncate_file, 1);
  std::optional<Status> status;
  const auto exceed_limit = [&]() -> Task<> {
    status = co_await truncate_file(kMaxPendingTruncationCount + 1);
  };
  TaskScope tasks;
  tasks.spawn(exceed_limit());
  simulation.run_for(5s);
  expect_true(!status, "a truncation exceeded the limit of {}", kMaxPendingTruncationCount);
  test_bed.get_cluster().start_all_nodes();
  simulation.run_until([&] { return status.has_value(); }, 1min);
  expect_value(status.value_or(ErrorCode::kTimeout), "the delayed truncation");
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"truncations-during-outage", run_truncations_during_outage},
                                   {"mkdir-during-outage", run_mkdir_during_outage},
                                   {"transactions-towards-failed-set", run_transactions_towards_failed_set},
                                   {"decisions-during-outage", run_decisions_during_outage},
                                   {"striped-removal-during-outage", run_striped_removal_during_outage},
                                   {"chunk-collection-during-outage", run_chunk_collection_during_outage}};

}  // namespace
}  // namespace shoal::simulation
