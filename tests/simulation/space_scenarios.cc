// Full volumes: reuse of freed space, refusals, early removal of unlinked files, and the reported usage.
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"
#include "state/namespace/extents.h"
#include "state/namespace/stripe_state.h"

namespace shoal::simulation {
namespace {

constexpr std::uint64_t kCapacityBytes = 16 * kMiB;
constexpr Duration kReuseDeadline = 10s;

ClusterOptions generate_small_volume_options(Simulation& simulation, std::size_t set_count) {
  ClusterOptions options = generate_cluster_options(simulation, set_count);
  (simulation.get_random().generate_bool() ? options.disk_capacity_bytes : options.storage.capacity_bytes) =
      kCapacityBytes;
  return options;
}

// A small volume, and numbered files in one directory.
class SmallVolume {
 public:
  SmallVolume(Simulation& simulation, std::size_t set_count)
      : test_bed(simulation, generate_small_volume_options(simulation, set_count), kNoWorkers),
        simulation_(simulation),
        directory_id_(test_bed.create_unrecorded_directory()) {}

  [[nodiscard]] Location get_location(std::size_t index) const {
    return {directory_id_, fmt::to_string(index)};
  }

  Result<Attributes> create_file(std::size_t size) {
    return simulation_.run_task(
        test_bed.get_client().create(get_location(name_count++), {.content = Bytes(std::string(size, 'x'))}));
  }

  void remove_file(std::size_t index) {
    expect_value(simulation_.run_task(test_bed.get_client().unlink(get_location(index))), "unlink");
  }
  void truncate_file(Client& client, std::size_t index) {
    const InodeId inode_id =
        expect_value(simulation_.run_task(client.lookup(get_location(index))), "lookup").inode_id;
    expect_value(simulation_.run_task(client.set_attributes(inode_id, {.size = 0})), "truncate");
  }

  // Returns the number of files that fit.
  std::size_t fill_with_files(std::size_t size) {
    for (std::size_t file_count = 0;; ++file_count) {
      if (const Result<Attributes> result = create_file(size); !result) {
        expect_code(result, ErrorCode::kNoSpace, "filling the volume");
        return file_count;
      }
    }
  }

  // Returns the size of a new file that takes all space.
  std::uint64_t fill_with_one_file() {
    const auto file = test_bed.get_client().open_file(expect_value(create_file(0), "create").inode_id);
    const Bytes content(std::string(kChunkSize / 4, 'x'));
    for (std::uint64_t size = 0;; size += content.size()) {
      const Status status = simulation_.run_task(file->write(size, content));
      if (status) continue;
      expect_code(status, ErrorCode::kNoSpace, "filling the volume");
      return size;
    }
  }

  void restart_leader() {
    test_bed.get_cluster().find_leader(1)->machine.lose_power();
    test_bed.get_cluster().start_all_nodes();
    test_bed.get_cluster().wait_until_healthy();
  }

  pb::VolumeUsage fetch_usage() {
    return expect_value(simulation_.run_task(test_bed.get_client().get_usage()), "get_usage");
  }

  TestBed test_bed;
  std::size_t name_count = 0;

 private:
  Simulation& simulation_;
  InodeId directory_id_;
};

void run_interleaved_removals(Simulation& simulation) {
  SmallVolume volume(simulation, 1);
  const std::size_t size = simulation.get_random().choose_value({4096, 10001, 70000});
  const std::size_t stride = simulation.get_random().generate_between(2, 10);
  const std::size_t file_count = volume.fill_with_files(size);
  expect_true(file_count * size > kCapacityBytes * 3 / 4, "only {} files of {} bytes fit", file_count, size);
  for (std::size_t index = 0; index < file_count; index += stride) volume.remove_file(index);
  simulation.run_for(simulation.get_random().generate_duration(0s, kReuseDeadline));
  for (std::size_t index = 0; index < file_count / stride * 9 / 10; ++index) {
    const Duration start_time = simulation.now();
    expect_value(volume.create_file(size),
                 fmt::format("create {} after {} removals", index, file_count / stride));
    expect_true(simulation.now() - start_time < kReuseDeadline, "a create waited for over 10 s");
  }
  for (std::size_t index = 1; index < file_count; index += stride) volume.remove_file(index);
  volume.test_bed.verify_convergence();
}

void run_large_file_removal(Simulation& simulation) {
  SmallVolume volume(simulation, simulation.get_random().generate_between(1, 2));
  const std::uint64_t size = volume.fill_with_one_file();
  const std::uint64_t usable_bytes = volume.fetch_usage().usable_bytes();
  if (simulation.get_random().generate_bool()) {
    volume.remove_file(0);
  } else {
    volume.truncate_file(volume.test_bed.get_client(), 0);
  }
  simulation.run_for(kReuseDeadline);
  const std::uint64_t freed_bytes = volume.fetch_usage().usable_bytes() - usable_bytes;
  expect_true(freed_bytes + 2 * kMiB >= size, "{} of {} bytes are usable after 10 s", freed_bytes, size);
  expect_true(volume.fill_with_one_file() > kCapacityBytes * 3 / 4, "the freed space cannot be written");
  volume.remove_file(1);
  simulation.run_for(kReuseDeadline);
  volume.test_bed.verify_convergence();
}

void run_allocation_after_removal(Simulation& simulation) {
  SmallVolume volume(simulation, simulation.get_random().generate_between(1, 2));
  const auto file =
      volume.test_bed.get_client().open_file(expect_value(volume.create_file(0), "create").inode_id);
  const std::uint64_t size = volume.fill_with_one_file();
  const std::uint64_t length = volume.fetch_usage().usable_bytes() + size / 2;
  expect_code(simulation.run_task(file->allocate_range(0, length, {}), 2s), ErrorCode::kNoSpace,
              "fallocate on a full volume");
  volume.remove_file(1);
  expect_value(simulation.run_task(file->allocate_range(0, length, {}), kReuseDeadline),
               "fallocate after the unlink");
}

// The full set has only later chunks of the removed file, and its shortage is no longer new.
void run_removal_of_remote_chunks(Simulation& simulation) {
  SmallVolume volume(simulation, 2);
  const InodeId old_id = expect_value(volume.create_file(0), "create").inode_id;
  const InodeId new_id = expect_value(volume.create_file(0), "create").inode_id;
  const SetId inode_set_id = volume.test_bed.find_owner(get_slot(old_id));
  ChunkIndex chunk_index = 0;
  const auto write_remote_chunk = [&](InodeId inode_id) {
    while (volume.test_bed.find_owner(get_chunk_slot(inode_id, ++chunk_index)) == inode_set_id) continue;
    const auto file = volume.test_bed.get_client().open_file(inode_id);
    return simulation.run_task(
        file->write(chunk_index * kChunkSize, Bytes(std::string(kChunkSize / 2, 'x'))));
  };
  while (write_remote_chunk(old_id)) continue;
  expect_code(write_remote_chunk(new_id), ErrorCode::kNoSpace, "a write to the full set");
  volume.remove_file(0);
  const Duration deadline = simulation.now() + kReuseDeadline;
  simulation.run_for(500ms);
  for (int count = 0; count < 10; ++count)
    expect_value(write_remote_chunk(new_id), "a write after the unlink");
  expect_true(simulation.now() < deadline, "the writes waited for over 10 s");
  volume.test_bed.verify_convergence();
}

// At the limited rate, the whole share of the new set takes over 25 s to move.
void run_growth_of_full_volume(Simulation& simulation) {
  constexpr std::size_t kSize = 16000;
  SmallVolume volume(simulation, 1);
  Cluster& cluster = volume.test_bed.get_cluster();
  const std::size_t file_count = volume.fill_with_files(kSize);
  pb::ConfigRequest request;
  request.mutable_update_rebalance()->set_max_bytes_per_second(256 * kKiB);
  expect_value(simulation.run_task(cluster.get_admin().call(request)), "limiting the rebalance");
  simulation.run_for(2s);
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  simulation.run_for(kReuseDeadline);
  for (int count = 0; count < 30; ++count)
    expect_value(volume.create_file(kSize), "a create 10 s after the growth");
  cluster.wait_until_healthy();
  simulation.run_for(kReuseDeadline);
  const std::size_t added_count = volume.fill_with_files(kSize);
  expect_true(added_count > file_count * 3 / 4, "a set for {} files added space for {}", file_count,
              added_count);
  for (std::size_t index = 0; index < file_count; ++index) volume.remove_file(index);
  volume.test_bed.verify_convergence();
}

// The holder is cut off before its first renewal, and the leader that it spoke to may be gone.
void run_cut_off_holder_on_full_volume(Simulation& simulation) {
  constexpr std::size_t kSize = 200 * kKiB;
  SmallVolume volume(simulation, 1);
  const std::size_t file_count = volume.fill_with_files(kSize);
  simulation.run_for(simulation.get_random().generate_duration(0s, 40s));
  Client& holder = volume.test_bed.connect_client("holder").client;
  std::unique_ptr<OpenFile> file = holder.open_file(
      expect_value(simulation.run_task(holder.lookup(volume.get_location(0))), "lookup").inode_id);
  if (simulation.get_random().generate_bool()) simulation.get_network().isolate("holder");
  const Duration return_time = simulation.now() + kMaxHolderOutage - 1s;
  if (simulation.get_random().generate_bool()) volume.restart_leader();
  for (std::size_t index = 0; index < file_count; ++index) volume.remove_file(index);
  simulation.run_for(return_time - simulation.now());
  simulation.get_network().heal();
  const Bytes content = expect_value(simulation.run_task(file->read(0, kSize)), "reading an unlinked file");
  expect_true(content.view() == std::string(kSize, 'x'), "an unlinked file has wrong content");
  for (std::size_t index = 0; index < file_count / 2; ++index)
    expect_value(volume.create_file(kSize), "a create that awaits space");
  file = nullptr;
  volume.test_bed.verify_convergence();
}

void run_duplicate_of_refused_create(Simulation& simulation) {
  constexpr std::size_t kSize = 2000;  // Travels with its request, so a duplicate has the content too.
  SmallVolume volume(simulation, 1);
  const std::size_t file_count = volume.fill_with_files(60 * kKiB);
  simulation.run_for(5s);
  volume.fill_with_files(kSize);
  const std::size_t first_refused_index = volume.name_count;
  std::vector<simulator::Packet> copies;
  SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (packet.is_request(pb::SetRequest::kExecute)) copies.push_back(packet.packet);
    return 0s;
  });
  const Node& leader = *volume.test_bed.get_cluster().find_leader(1);
  const std::uint64_t last_index = leader.get_replica_status().last_index();
  for (int count = 0; count < 50; ++count)
    expect_code(volume.create_file(kSize), ErrorCode::kNoSpace, "create");
  const std::uint64_t entry_count = leader.get_replica_status().last_index() - last_index;
  expect_true(entry_count == 0, "50 refused creates logged {} entries", entry_count);

  const std::vector<simulator::Packet> duplicates = copies;
  // A later mutation of the same session would make the duplicates expire.
  Client& other_client = volume.test_bed.connect_client("other").client;
  for (std::size_t index = 0; index < file_count / 4; ++index) volume.truncate_file(other_client, index);
  simulation.run_for(500ms);
  if (simulation.get_random().generate_bool()) {
    // The leader keeps its connections, and may lead again in a new term.
    for (const Node* node : volume.test_bed.get_cluster().list_members(1))
      simulation.get_network().isolate(node->get_address());
    simulation.run_for(3s);
    simulation.get_network().heal();
    simulation.run_for(3s);
  }
  for (const simulator::Packet& packet : duplicates) traffic.send_packet(packet);
  simulation.run_for(3s);
  for (std::size_t index = first_refused_index; index < volume.name_count; ++index) {
    expect_code(simulation.run_task(volume.test_bed.get_client().lookup(volume.get_location(index))),
                ErrorCode::kNotFound, "lookup of a refused name");
  }
  volume.test_bed.verify_convergence();
}

void run_retry_on_full_volume(Simulation& simulation) {
  constexpr std::size_t kSize = 60 * kKiB;
  SmallVolume volume(simulation, 1);
  const ClientConnection creator = volume.test_bed.connect_client("creator");
  expect_value(simulation.run_task(creator.client.get_attributes(kRootInodeId)), "getattr");
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(pb::SetRequest::kExecute) && packet.packet.get_destination() == "creator";
  });
  const Operation& creation = volume.test_bed.start_operation(creator, {.type = OperationType::kCreate,
                                                                        .location = {kRootInodeId, "first"},
                                                                        .file_type = S_IFREG,
                                                                        .content = std::string(kSize, 'x')});
  gate.expect_packet();
  const std::size_t file_count = volume.fill_with_files(kSize);
  gate.open();
  expect_true(volume.test_bed.wait_for_return(creation).code == ErrorCode::kOk,
              "a retry lost its first outcome: {}", creation.describe());
  for (std::size_t index = 0; index < file_count; ++index) volume.remove_file(index);
  volume.test_bed.verify_convergence();
}

void run_usage_without_config_store(Simulation& simulation) {
  constexpr std::size_t kFileCount = 30;
  constexpr std::size_t kSize = 128 * kKiB;
  SmallVolume volume(simulation, 3);
  Cluster& cluster = volume.test_bed.get_cluster();
  simulation.run_for(3s);
  const pb::VolumeUsage initial = volume.fetch_usage();
  const auto expect_files = [&](std::uint64_t file_count, std::uint64_t set_count) {
    const Duration start_time = simulation.now();
    const pb::VolumeUsage usage = volume.fetch_usage();
    expect_true(simulation.now() - start_time < 10s, "get_usage took over 10 s");
    expect_true(usage.inode_count() == initial.inode_count() + file_count &&
                    usage.total_bytes() == set_count * kCapacityBytes,
                "expected {} new files on {} sets: {}", file_count, set_count, usage.ShortDebugString());
    return usage;
  };
  for (Node* node : cluster.list_config_nodes()) node->machine.lose_power();
  for (std::size_t index = 0; index < kFileCount; ++index) expect_value(volume.create_file(kSize), "create");
  simulation.run_for(20ms);
  expect_true(expect_files(kFileCount, 3).usable_bytes() + kFileCount * kSize <= initial.usable_bytes(),
              "usable_bytes is outdated");
  for (Node* node : cluster.list_members(3)) node->machine.lose_power();
  simulation.run_for(1s);
  expect_files(kFileCount, 3);

  cluster.start_all_nodes();
  cluster.wait_until_healthy();
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  volume.remove_file(0);
  cluster.wait_until_healthy();
  simulation.run_for(2 * kOrphanGracePeriod);
  cluster.wait_until_healthy();
  simulation.run_for(1s);
  expect_files(kFileCount - 1, 4);

  for (Node* node : cluster.list_members(1)) node->machine.lose_power();
  simulation.run_for(1s);
  expect_true(volume.fetch_usage().total_bytes() >= 3 * kCapacityBytes, "no other set surveys the volume");
  cluster.start_all_nodes();
  volume.test_bed.verify_convergence();
}

void run_partial_removals(Simulation& simulation) {
  constexpr std::size_t kFileSize = 256 * kKiB;
  constexpr std::size_t kKeptSize = 1000;
  SmallVolume volume(simulation, 1);
  Client& client = volume.test_bed.get_client();
  const std::size_t file_count = volume.fill_with_files(kFileSize);
  std::vector<InodeId> inode_ids;
  for (std::size_t index = 0; index < file_count; ++index) {
    const InodeId inode_id = inode_ids.emplace_back(
        expect_value(simulation.run_task(client.lookup(volume.get_location(index))), "lookup").inode_id);
    if (index % 2 == 0) {
      expect_value(simulation.run_task(client.set_attributes(inode_id, {.size = kKeptSize})), "truncate");
    } else {
      expect_value(
          simulation.run_task(client.open_file(inode_id)->punch_hole(kKeptSize, kFileSize - 2 * kKeptSize)),
          "punch");
    }
  }
  if (simulation.get_random().generate_bool()) volume.restart_leader();
  simulation.run_for(kReuseDeadline);
  const std::size_t new_file_count = volume.fill_with_files(kFileSize);
  expect_true(new_file_count >= file_count * 9 / 10, "only {} of {} files fit again", new_file_count,
              file_count);
  for (std::size_t index = 0; index < file_count; ++index) {
    std::string expected(kKeptSize, 'x');
    if (index % 2 != 0) expected.append(kFileSize - 2 * kKeptSize, '\0').append(kKeptSize, 'x');
    const Bytes content =
        expect_value(simulation.run_task(client.open_file(inode_ids[index])->read(0, kFileSize)), "read");
    expect_true(content.view() == expected, "the compaction changed file {}", index);
  }
  for (std::size_t index = 0; index < new_file_count; ++index)
    volume.truncate_file(client, file_count + 1 + index);
  volume.test_bed.verify_convergence();
}

void run_defragmentation_of_full_volume(Simulation& simulation) {
  constexpr std::size_t kFileCount = 6;
  constexpr std::uint64_t kStride = kChunkSize / kMaxExtentCount;
  SmallVolume volume(simulation, 1);
  Client& client = volume.test_bed.get_client();
  const Bytes record(std::string(10, 'r'));
  std::vector<InodeId> inode_ids;
  while (inode_ids.size() < kFileCount) {
    const auto file =
        client.open_file(inode_ids.emplace_back(expect_value(volume.create_file(0), "create").inode_id));
    for (std::uint64_t offset = 0; offset < kChunkSize; offset += kStride)
      expect_value(simulation.run_task(file->write(offset, record)), "write");
  }
  expect_value(volume.create_file(kChunkSize / 4), "create");
  volume.fill_with_one_file();
  volume.truncate_file(client, kFileCount);
  for (const InodeId inode_id : inode_ids) {
    const auto file = client.open_file(inode_id);
    expect_code(simulation.run_task(file->write(kStride / 2, record)), ErrorCode::kNoSpace,
                "a write whose defragmentation does not fit");
    expect_value(simulation.run_task(file->punch_hole(0, kStride)), "a hole in a fragmented chunk");
  }
  volume.truncate_file(client, kFileCount + 1);
  simulation.run_for(kReuseDeadline);
  volume.test_bed.verify_convergence();
}

// A write across the end of a file is fenced, and its set is full when it repeats the part beyond the end.
void run_stalled_write_on_full_volume(Simulation& simulation) {
  SmallVolume volume(simulation, 1);
  const InodeId inode_id = expect_value(volume.create_file(0), "create").inode_id;
  const ClientConnection writer = volume.test_bed.connect_client("writer");
  const auto file = writer.client.open_file(inode_id);
  expect_value(simulation.run_task(file->write(kChunkSize, Bytes(std::string("0000")))), "write");
  PacketGate gate(simulation, [inode_id](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kWriteInode) &&
           packet.request.write_inode().inode_id() == inode_id;
  });
  std::optional<Result<std::size_t>> length;
  const Bytes content(std::string(kChunkSize - 2, 'a'));
  const auto run_write = [&]() -> Task<> {
    length =
        co_await file->write_part(kChunkSize + 2, content, writer.machine.get_process().get_loop().now());
  };
  TaskScope scope;
  scope.spawn(run_write());
  gate.expect_packet();
  simulation.run_for(2 * kOpenWriteTimeout + kReuseDeadline);
  volume.fill_with_one_file();
  gate.release();
  bool has_chunk_clock = false;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    has_chunk_clock |= !packet.request.reserve_chunks().chunk_clocks().empty();
    return 0s;
  });
  expect_true(simulation.run_until([&] { return length.has_value(); }, 2min), "the write did not return");
  const std::size_t written_length = expect_value(*length, "a write that has changed its file");
  const Bytes stored = expect_value(simulation.run_task(file->read(kChunkSize, 8)), "read");
  expect_true(written_length == 2 && stored.view() == "00aa", "written_length={} content={}", written_length,
              stored.view());
  expect_true(has_chunk_clock, "the abandonment of the write had no chunk_clocks");
}

const DirectedScenarios kScenarios{{"stalled-write-on-full-volume", run_stalled_write_on_full_volume},
                                   {"partial-removals", run_partial_removals},
                                   {"defragmentation-of-full-volume", run_defragmentation_of_full_volume},
                                   {"interleaved-removals", run_interleaved_removals},
                                   {"growth-of-full-volume", run_growth_of_full_volume},
                                   {"allocation-after-removal", run_allocation_after_removal},
                                   {"removal-of-remote-chunks", run_removal_of_remote_chunks},
                                   {"large-file-removal", run_large_file_removal},
                                   {"cut-off-holder-on-full-volume", run_cut_off_holder_on_full_volume},
                                   {"duplicate-of-refused-create", run_duplicate_of_refused_create},
                                   {"retry-on-full-volume", run_retry_on_full_volume},
                                   {"usage-without-config-store", run_usage_without_config_store}};

}  // namespace
}  // namespace shoal::simulation
