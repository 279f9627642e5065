// Patterns of names that direct every inode to one slot, and sets that are full.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr std::uint32_t kWideningThreshold = 16;

enum class NamePattern : std::uint8_t {
  kRandomSuffix,
  kFixedName,
  kFixedDirectoryName,
  kLinkFromStaging,
  kNeverRenamed
};

Task<Result<Attributes>> publish_inode(Client& client, NamePattern pattern, InodeId staging_id,
                                       InodeId directory_id, std::size_t index) {
  using enum NamePattern;
  const bool has_suffix = pattern == kRandomSuffix || pattern == kNeverRenamed;
  const Location temporary{staging_id, has_suffix ? fmt::format(".job.{:06}", index) : "temporary"};
  const Location destination{directory_id, fmt::format("result{}", index)};
  const NewFile file = pattern == kFixedDirectoryName ? NewFile{.mode = S_IFDIR | 0755}
                                                      : NewFile{.content = Bytes(fmt::to_string(index))};
  SHOAL_CO_ASSIGN(const Attributes inode, co_await client.create(temporary, file));
  if (pattern == kLinkFromStaging) {
    SHOAL_CO_TRY(co_await client.link(inode.inode_id, destination));
    SHOAL_CO_TRY(co_await client.unlink(temporary));
  } else if (pattern != kNeverRenamed) {
    SHOAL_CO_TRY(co_await client.rename(temporary, destination));
  }
  co_return co_await client.lookup(pattern == kNeverRenamed ? temporary : destination);
}

template <NamePattern kPattern>
void run_name_pattern(Simulation& simulation) {
  constexpr std::size_t kInodeCount = 400;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 4, kWideningThreshold), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  const bool has_staging =
      kPattern == NamePattern::kLinkFromStaging || simulation.get_random().generate_bool();
  const InodeId staging_id = has_staging ? test_bed.create_unrecorded_directory() : directory_id;
  std::map<SetId, std::size_t> inode_counts;
  for (std::size_t index = 0; index < kInodeCount; ++index) {
    const Attributes inode = expect_value(
        simulation.run_task(publish_inode(client, kPattern, staging_id, directory_id, index)), "publishing");
    ++inode_counts[get_inode_set(test_bed, inode.inode_id)];
    if (S_ISDIR(inode.mode)) continue;
    const Bytes content =
        expect_value(simulation.run_task(client.open_file(inode.inode_id)->read(0, 100)), "read");
    expect_true(content.view() == fmt::to_string(index) && inode.link_count == 1,
                "file {} has wrong content or links", index);
  }
  for (const auto& [set_id, inode_count] : inode_counts)
    expect_true(inode_count < kInodeCount / 2, "set {} has {} of {} inodes", set_id, inode_count,
                kInodeCount);
  test_bed.verify_convergence();
}

// Ordinary publishes, and a name that is replaced again and again, need no transaction.
void run_single_set_publishes(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 4), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  std::size_t prepare_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (packet.is_request(pb::SetRequest::kPrepare)) ++prepare_count;
    return 0s;
  });
  const auto publish_file = [&](std::size_t index) -> Task<Status> {
    const Location destination{directory_id, index % 3 == 0 ? "status" : fmt::to_string(index)};
    const Location temporary{directory_id, index % 2 == 0
                                               ? destination.name + ".tmp"
                                               : fmt::format(".{}.{:06}", destination.name, index)};
    SHOAL_CO_TRY(co_await client.create(temporary, {}));
    co_return co_await client.rename(temporary, destination);
  };
  run_in_bulk(test_bed, 600, publish_file, 1);
  expect_true(prepare_count == 0, "the publishes sent {} prepare requests", prepare_count);
}

// The creator dies, a leader fails, or the name is taken, between the inode's creation and the entry's.
void run_interrupted_remote_creation(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const Location location{kRootInodeId, "temporary"};
  for (int index = 0; index < 20; ++index) {
    test_bed.create_file(location, S_IFREG, "earlier");
    test_bed.expect_success(
        {.type = kRename, .location = location, .destination = {kRootInodeId, fmt::to_string(index)}});
  }
  const ClientConnection creator = test_bed.connect_client("creator");
  {
    PacketGate gate(simulation,
                    [](const SetPacket& packet) { return packet.is_reply(pb::SetRequest::kPrepare); });
    const Operation& creation = test_bed.start_operation(
        creator, {.type = kCreate, .location = location, .file_type = S_IFREG, .content = "content"});
    gate.expect_packet();
    gate.open();
    simulator::Random& random = simulation.get_random();
    if (random.generate_bool()) test_bed.create_file(location, S_IFREG, "other");
    if (random.generate_bool()) {
      for (const SetId set_id : {1, 2, 3}) cluster.find_leader(set_id)->machine.lose_power();
      cluster.start_all_nodes();
    }
    if (random.generate_bool()) {
      creator.machine.crash();
    } else {
      gate.release();
      test_bed.wait_for_return(creation);
    }
  }
  test_bed.verify_convergence();
}

// All entries are on one set. With `writes_later`, the content follows the creation, as through a mount.
void run_filling_directory(Simulation& simulation, bool writes_later) {
  constexpr std::size_t kSetCount = 3;
  ClusterOptions options = generate_cluster_options(simulation, kSetCount, kNeverWideningThreshold);
  options.disk_capacity_bytes = 24 * kMiB;
  options.controller.leveling_delay = 1h;
  TestBed test_bed(simulation, options, kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  const Bytes content(std::string(100 * kKiB, 'x'));
  const auto create_file = [&](std::size_t index) -> Task<Status> {
    const NewFile new_file{.content = writes_later ? Bytes() : content};
    const Location location{directory_id, fmt::to_string(index)};
    SHOAL_CO_ASSIGN(const Attributes inode, co_await client.create(location, new_file));
    if (!writes_later) co_return {};
    const std::unique_ptr<OpenFile> file = client.open_file(inode.inode_id);
    co_return co_await file->write(0, content);
  };
  std::size_t file_count = 0;
  Status status;
  for (; (status = simulation.run_task(create_file(file_count))); ++file_count) simulation.run_for(50ms);
  expect_code(status, ErrorCode::kNoSpace, "creating a file on a full volume");
  expect_true(file_count * content.size() > kSetCount * options.disk_capacity_bytes / 2, "only {} files fit",
              file_count);
  test_bed.get_cluster().expect_clean_fsck();
}

// The reserve is 1/16 of the disk. A full set takes new entries until half of it is used.
void run_entries_on_full_set(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2, kNeverWideningThreshold);
  options.disk_capacity_bytes = kGiB;
  TestBed test_bed(simulation, options, kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId full_id = create_unrecorded_directory_on_set(test_bed, 1);
  const auto occupy_disks = [&](std::uint64_t percent) {
    for (Node* node : test_bed.get_cluster().list_members(1))
      node->machine.get_disk_conditions().foreign_percent = percent;
    simulation.run_for(5s);
  };
  occupy_disks(95);
  const Attributes file = expect_value(simulation.run_task(client.create({full_id, "first"}, {})), "create");
  expect_true(get_inode_set(test_bed, file.inode_id) == 2, "a full set accepted inode {}", file.inode_id);
  occupy_disks(98);
  expect_code(simulation.run_task(client.create({full_id, "second"}, {})), ErrorCode::kNoSpace,
              "creating an entry in the last half of the reserve");
  expect_code(simulation.run_task(client.create({full_id, "first"}, {.mode = S_IFDIR})), ErrorCode::kExists,
              "mkdir of an existing name on a full set");
  expect_value(simulation.run_task(client.unlink({full_id, "first"})), "unlink");
  occupy_disks(0);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"entries-on-full-set", run_entries_on_full_set},
    {"random-suffix-names", run_name_pattern<NamePattern::kRandomSuffix>},
    {"fixed-temporary-name", run_name_pattern<NamePattern::kFixedName>},
    {"fixed-directory-name", run_name_pattern<NamePattern::kFixedDirectoryName>},
    {"link-from-staging", run_name_pattern<NamePattern::kLinkFromStaging>},
    {"names-like-temporary-ones", run_name_pattern<NamePattern::kNeverRenamed>},
    {"single-set-publishes", run_single_set_publishes},
    {"interrupted-remote-creation", run_interrupted_remote_creation},
    {"directory-fills-volume", [](Simulation& simulation) { run_filling_directory(simulation, false); }},
    {"later-writes-fill-volume", [](Simulation& simulation) { run_filling_directory(simulation, true); }}};

}  // namespace
}  // namespace shoal::simulation
