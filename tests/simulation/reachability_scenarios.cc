// A client must learn in time which sets and servers can serve it.
#include "client/locks/file_locks.h"
#include "protocol/placement.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 2;

// A failover leaves a probe pending at the dead member, which slows down the client's next search.
void run_idle_client_of_removed_set(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2, kNeverWideningThreshold);
  options.has_short_leases = false;
  options.spare_count = 0;
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, kSetId);
  Client& client = test_bed.connect_client("idle").client;
  const auto read_attributes = [&] {
    expect_value(simulation.run_task(client.get_attributes(directory_id)), "get_attributes");
  };
  read_attributes();
  Cluster::destroy_node(*cluster.find_leader(kSetId));
  read_attributes();
  expect_value(simulation.run_task(cluster.drain_set(kSetId)), "draining a set");
  expect_true(simulation.run_until([&] { return cluster.list_members(kSetId).empty(); }, 50s),
              "set {} was not removed", kSetId);
  simulation.run_for(3s);
  expect_true(!client.get_router().get_layout().is_removed(kSetId), "the idle client has the new layout");
  const Duration start_time = simulation.now();
  read_attributes();
  expect_true(simulation.now() - start_time < 200ms, "a call with the old layout took {} ms",
              (simulation.now() - start_time) / 1ms);
}

ClusterOptions generate_witness_options(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2, kNeverWideningThreshold);
  options.controller.replacement_delay = 1h;
  return options;
}

// Stops the store and one member of kSetId, which then depends on the other set as its witness.
void stop_store_and_follower(Cluster& cluster) {
  for (Node* node : cluster.list_config_nodes()) node->machine.crash();
  const NodeList members = cluster.list_members(kSetId);
  members[members.front() == cluster.find_leader(kSetId) ? 1 : 0]->machine.crash();
}

bool is_witness_request(const SetPacket& packet) {
  return packet.is_request(pb::SetRequest::kDescribeSet) && packet.request.set_id() != kSetId;
}

// The holder's layout names the source, and its renewals are lost until that refuses all clients.
void run_move_source_without_witness(Simulation& simulation) {
  TestBed test_bed(simulation, generate_witness_options(simulation), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, kSetId);
  const InodeId inode_id =
      expect_value(simulation.run_task(test_bed.get_client().create({directory_id, "file"}, {})), "create")
          .inode_id;
  pb::FileLock lock;
  lock.set_is_exclusive(true);
  lock.set_end(UINT64_MAX);
  const std::unique_ptr<FileLocks> locks = test_bed.connect_client("holder").client.open_locks(inode_id);
  expect_value(simulation.run_task(locks->try_lock(lock)), "try_lock");
  {
    std::optional<Duration> takeover_time;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
      const pb::ImportBatch& batch = packet.request.import_batch();
      const bool is_handoff =
          batch.has_handoff() && SlotSet(batch.move().slots()).contains(get_slot(inode_id));
      if (is_handoff && !takeover_time) takeover_time = simulation.now() + kWitnessLeaseTerm + 5s;
      if (!takeover_time) return 0s;
      const bool is_delayed = is_handoff || packet.is_request(pb::SetRequest::kSetFileLocks);
      if (is_witness_request(packet) || (is_delayed && simulation.now() < *takeover_time))
        return std::nullopt;
      return 0s;
    });
    expect_value(simulation.run_task(cluster.drain_set(kSetId)), "draining a set");
    expect_true(simulation.run_until([&] { return takeover_time.has_value(); }, 1min), "no handoff was sent");
    stop_store_and_follower(cluster);
    simulation.run_for(2min);
  }
  cluster.start_all_nodes();
  cluster.wait_until_healthy();
  expect_value(simulation.run_task(locks->confirm_locks()), "confirm_locks");
}

// The chunk's set answers the pings of the inode's leader, but the writer is not cut off from it.
void run_buffered_chunk_without_witness(Simulation& simulation) {
  TestBed test_bed(simulation, generate_witness_options(simulation), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, 1);
  Client& writer = test_bed.connect_client("writer").client;
  const InodeId inode_id =
      expect_value(simulation.run_task(writer.create({directory_id, "file"}, {})), "create").inode_id;
  ChunkIndex chunk_index = 1;
  while (test_bed.find_owner(get_chunk_slot(inode_id, chunk_index)) != kSetId) ++chunk_index;
  simulation.run_for(5s);
  const auto file = expect_value(simulation.run_task(writer.open_buffered_file(inode_id)), "open");
  const std::uint64_t offset = chunk_index * kChunkSize;
  // These open the tail, and survey the free space.
  for (std::uint64_t distance = 4; distance != 0; --distance)
    expect_value(simulation.run_task(file->write(offset - distance, Bytes(std::string("x")))), "write");
  simulation.run_for(300ms);
  TaskScope reader;
  {
    stop_store_and_follower(cluster);
    const Duration lapse_time = simulation.now() + kWitnessLeaseTerm + 2s;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
      const bool is_early_chunk =
          packet.is_request(pb::SetRequest::kWriteChunk) && simulation.now() < lapse_time;
      if (is_witness_request(packet) || is_early_chunk) return std::nullopt;
      return 0s;
    });
    expect_value(simulation.run_task(file->write(offset, Bytes(std::string(kChunkSize, 'y'))), 1s), "write");
    simulation.run_for(lapse_time + 5s - simulation.now());
    reader.spawn(test_bed.get_client().get_attributes(inode_id));
    simulation.run_for(1min);
  }
  cluster.start_all_nodes();
  expect_value(simulation.run_task(file->sync_writes()), "sync_writes after the outage");
}

// A client with a short timeout calls a set whose members have returned from a loss of power.
void run_call_after_silent_outage(Simulation& simulation) {
  constexpr Duration kRequestTimeout = 5s;
  ClusterOptions options = generate_witness_options(simulation);
  options.has_short_leases = false;
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, kSetId);
  Client& client = test_bed.connect_client("caller", kRequestTimeout).client;
  const auto read_attributes = [&] { return simulation.run_task(client.get_attributes(directory_id)); };
  expect_value(read_attributes(), "a call before the outage");
  for (Node* node : cluster.list_members(kSetId)) node->machine.lose_power();
  for (int call_count = 0; call_count < 2; ++call_count)
    expect_true(read_attributes().code() == ErrorCode::kTimeout, "a call in the outage did not time out");
  cluster.start_all_nodes();
  cluster.wait_until_healthy();
  expect_true(read_attributes().code() != ErrorCode::kTimeout,
              "a call timed out although its set is healthy");
}

const DirectedScenarios kScenarios{{"idle-client-of-removed-set", run_idle_client_of_removed_set},
                                   {"move-source-without-witness", run_move_source_without_witness},
                                   {"buffered-chunk-without-witness", run_buffered_chunk_without_witness},
                                   {"call-after-silent-outage", run_call_after_silent_outage}};

}  // namespace

}  // namespace shoal::simulation
