// A move never stops the volume or its growth, and a handoff frees no open file.
#include "protocol/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "state/migration/move_state.h"

namespace shoal::simulation {
namespace {

constexpr SetId kDestinationId = 1;  // Has the root directory.
constexpr SetId kSourceId = 2;
constexpr std::size_t kFileSize = 100 * kKiB;

ClusterOptions generate_options(Simulation& simulation, std::uint32_t widening_threshold) {
  ClusterOptions options = generate_cluster_options(simulation, 2, widening_threshold);
  options.storage.capacity_bytes = 32 * kMiB;
  options.controller.replacement_delay = 1min;
  options.controller.leveling_delay = 1h;
  return options;
}

bool is_last_batch(const SetPacket& packet) {
  return packet.is_request(pb::SetRequest::kImportBatch) && packet.request.import_batch().has_handoff();
}

struct MoveTestBed {
  explicit MoveTestBed(Simulation& test_simulation,
                       std::uint32_t widening_threshold = kNeverWideningThreshold)
      : simulation(test_simulation),
        test_bed(simulation, generate_options(simulation, widening_threshold), kNoWorkers) {}

  Result<Attributes> create_file(InodeId directory_id, std::size_t size) {
    const Location location{directory_id, fmt::to_string(name_count++)};
    Result<Attributes> result =
        simulation.run_task(client.create(location, {.content = Bytes(std::string(size, 'x'))}));
    if (result) locations.push_back(location);
    return result;
  }

  // An empty file stays on its directory's set, however much is written to its first chunk.
  std::vector<std::unique_ptr<OpenFile>> open_files(SetId set_id, std::size_t count) {
    const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, set_id);
    std::vector<std::unique_ptr<OpenFile>> files;
    while (files.size() < count)
      files.push_back(client.open_file(expect_value(create_file(directory_id, 0), "create").inode_id));
    return files;
  }

  Status write_file(OpenFile& file, std::size_t size, std::uint64_t offset = 0) {
    return simulation.run_task(file.write(offset, Bytes(std::string(size, 'x'))));
  }

  void start_drain() { expect_value(simulation.run_task(cluster.drain_set(kSourceId)), "drain"); }

  void wait_for_warning(std::string_view text) {
    const Duration deadline = simulation.now() + 3min;
    while (std::ranges::none_of(cluster.fetch_status().warnings(), [&](const std::string& warning) {
      return warning.find(text) != std::string::npos;
    })) {
      expect_true(simulation.now() < deadline, "the status has no warning with \"{}\"", text);
      simulation.run_for(200ms);
    }
  }

  void remove_files(Client& remover) {
    for (const Location& location : std::exchange(locations, {}))
      expect_value(simulation.run_task(remover.unlink(location)), "unlink");
  }

  void verify_convergence() {
    remove_files(client);
    test_bed.verify_convergence();
  }

  Simulation& simulation;
  TestBed test_bed;
  Cluster& cluster = test_bed.get_cluster();
  Client& client = test_bed.get_client();
  std::vector<Location> locations;
  std::size_t name_count = 0;
};

// The destination fills, and the source is written to, while the batch before the handoff is in flight.
void run_handoff_to_full_set(Simulation& simulation) {
  MoveTestBed bed(simulation);
  auto source_files = bed.open_files(kSourceId, 8);
  auto destination_files = bed.open_files(kDestinationId, 80);
  simulation.run_for(1min);  // The recall of a lease would cause another batch.
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(pb::SetRequest::kImportBatch) &&
           packet.request.import_batch().previous().scan_finished();
  });
  bed.start_drain();
  gate.expect_packet();
  for (std::size_t size = kChunkSize; const auto& file : destination_files) {
    if (size >= kKiB && bed.write_file(*file, size).code() == ErrorCode::kNoSpace) size /= 4;
  }
  const bool fits_in_reserve = simulation.get_random().generate_bool();
  for (const auto& file : source_files)
    expect_value(bed.write_file(*file, fits_in_reserve ? 8 * kKiB : 400 * kKiB), "write");
  gate.release();
  if (!fits_in_reserve) bed.wait_for_warning("was cancelled");
  simulation.run_for(10s);
  Client& other_client = bed.test_bed.connect_client("other", 5s).client;
  for (const Location& location : bed.locations)
    expect_value(simulation.run_task(other_client.lookup(location)), "lookup");
  source_files.clear();
  destination_files.clear();
  bed.verify_convergence();
}

void run_growth_after_full_destination(Simulation& simulation) {
  MoveTestBed bed(simulation, /*widening_threshold=*/0);
  const InodeId directory_id = bed.test_bed.create_unrecorded_directory();
  for (int count = 0; count < 100; ++count) expect_value(bed.create_file(directory_id, kFileSize), "create");
  const auto limit_rate = [&](std::uint64_t bytes_per_second) {
    pb::ConfigRequest request;
    request.mutable_update_rebalance()->set_max_bytes_per_second(bytes_per_second);
    expect_value(simulation.run_task(bed.cluster.get_admin().call(request)), "limiting the rebalance");
  };
  limit_rate(50 * kKiB);
  bed.start_drain();
  while (bed.create_file(directory_id, kFileSize)) {
  }
  limit_rate(0);
  expect_value(simulation.run_task(bed.cluster.drain_set(kSourceId, /*cancel=*/true)),
               "cancelling the drain");
  expect_value(simulation.run_task(bed.cluster.add_servers(2, 0)), "adding sets");
  bed.cluster.wait_until_healthy();
  for (int count = 0; count < 200; ++count)
    expect_value(bed.create_file(directory_id, kFileSize), "a create after the growth");
  bed.verify_convergence();
}

void run_move_to_failed_set(Simulation& simulation) {
  MoveTestBed bed(simulation, /*widening_threshold=*/0);
  const InodeId directory_id = bed.test_bed.create_unrecorded_directory();
  for (int count = 0; count < 100; ++count) expect_value(bed.create_file(directory_id, kFileSize), "create");
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kImportBatch) &&
           !packet.request.import_batch().previous().scan_cursor().empty();
  });
  bed.start_drain();
  gate.expect_packet();
  fail_set(bed.test_bed, kDestinationId);
  gate.release();
  bed.wait_for_warning("makes no progress");
  bed.wait_for_warning("was cancelled");
  expect_value(simulation.run_task(bed.cluster.add_servers(1, 0)), "adding a set");
  simulation.run_for(1min);
  expect_true(bed.cluster.fetch_status().sets().rbegin()->slot_count() > 0,
              "the source started no other move");
  bed.cluster.start_all_nodes();
  bed.verify_convergence();
}

void run_backlog_at_handoff(Simulation& simulation) {
  MoveTestBed bed(simulation);
  auto files = bed.open_files(kSourceId, 20);
  std::uint64_t backlog_bytes = 0;
  bool has_handed_off = false;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> Duration {
    if (!packet.is_request(pb::SetRequest::kImportBatch)) return 0s;
    if (is_last_batch(packet) && !std::exchange(has_handed_off, true)) {
      for (const Bytes& payload : packet.packet.message.payloads) backlog_bytes += payload.size();
    }
    return 1500ms;
  });
  bed.start_drain();
  const Duration deadline = simulation.now() + 1min;
  for (std::size_t index = 0; !simulation.run_until([&] { return has_handed_off; }, 100ms); ++index) {
    expect_true(simulation.now() < deadline, "the writes keep the move from finishing");
    expect_value(bed.write_file(*files[index % files.size()], kFileSize), "write");
  }
  expect_true(backlog_bytes <= kMaxHandoffBacklogBytes, "the handoff left {} bytes to send", backlog_bytes);
  files.clear();
  bed.verify_convergence();
}

void run_pause_across_failover(Simulation& simulation) {
  MoveTestBed bed(simulation);
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kImportBatch); });
  const auto set_paused = [&](bool is_paused) {
    pb::ConfigRequest request;
    request.mutable_update_rebalance()->set_is_paused(is_paused);
    expect_value(simulation.run_task(bed.cluster.get_admin().call(request)), "update_rebalance");
  };
  bed.start_drain();
  gate.expect_packet();
  set_paused(true);
  simulation.run_for(2s);
  for (Node* node : bed.cluster.list_config_nodes()) node->machine.lose_power();
  bed.cluster.find_leader(kSourceId)->machine.lose_power();
  gate.take_packets();
  simulation.run_for(20s);
  expect_true(gate.take_packets().empty(), "the new leader continued a paused move");
  gate.release();
  bed.cluster.start_all_nodes();
  set_paused(false);
  bed.verify_convergence();
}

void run_stalled_handoff(Simulation& simulation) {
  MoveTestBed bed(simulation);
  std::unique_ptr<OpenFile> moving_file = std::move(bed.open_files(kSourceId, 1).front());
  std::unique_ptr<OpenFile> staying_file = std::move(bed.open_files(kDestinationId, 1).front());
  for (OpenFile* file : {moving_file.get(), staying_file.get()})
    expect_value(bed.write_file(*file, 4), "write");
  bed.remove_files(bed.client);
  PacketGate gate(simulation, is_last_batch);
  bed.start_drain();
  gate.expect_packet();
  simulation.run_for(2 * kOrphanGracePeriod);
  expect_value(bed.write_file(*staying_file, 4), "writing an unlinked file that does not move");
  for (int index = 0; index < 10; ++index) {
    const Duration start_time = simulation.now();
    bed.test_bed.create_file({kRootInodeId, fmt::format("new{}", index)}, S_IFDIR);
    expect_true(simulation.now() - start_time < 2s, "mkdir waited for the handoff");
  }
  bed.wait_for_warning("have no owner");
  expect_true(!bed.cluster.fetch_status().is_serving(), "the status hides slots without an owner");
  gate.release();
  bed.cluster.wait_until_healthy();
  simulation.run_for(2 * kOrphanGracePeriod);
  expect_value(bed.write_file(*moving_file, 4), "writing an unlinked file that has moved");
  moving_file = nullptr;
  staying_file = nullptr;
  bed.verify_convergence();
}

void run_failover_in_handoff(Simulation& simulation) {
  MoveTestBed bed(simulation);
  expect_value(bed.write_file(*bed.open_files(kSourceId, 1).front(), 4, kChunkSize), "write");
  simulation.run_for(2 * kUseRetention);
  Client& holder = bed.test_bed.connect_client("holder").client;
  std::unique_ptr<OpenFile> file = holder.open_file(
      expect_value(simulation.run_task(holder.lookup(bed.locations.front())), "lookup").inode_id);
  PacketGate gate(simulation, is_last_batch);
  bed.start_drain();
  gate.expect_packet();
  simulation.get_network().isolate("holder");
  Timer reconnection(bed.client.get_router().get_loop());
  reconnection.start(kMaxHolderOutage - 2s, [&] { simulation.get_network().heal(); });
  bed.cluster.find_leader(kSourceId)->machine.lose_power();
  gate.open();
  bed.remove_files(bed.client);
  simulation.run_for(2 * kOrphanGracePeriod);
  expect_true(
      expect_value(simulation.run_task(file->read(kChunkSize, 4)), "reading an unlinked file").view() ==
          "xxxx",
      "an unlinked file has wrong content");
  file = nullptr;
  bed.cluster.start_all_nodes();
  bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"handoff-to-full-set", run_handoff_to_full_set},
                                   {"growth-after-full-destination", run_growth_after_full_destination},
                                   {"move-to-failed-set", run_move_to_failed_set},
                                   {"backlog-at-handoff", run_backlog_at_handoff},
                                   {"pause-across-failover", run_pause_across_failover},
                                   {"stalled-handoff", run_stalled_handoff},
                                   {"failover-in-handoff", run_failover_in_handoff}};

}  // namespace
}  // namespace shoal::simulation
