// Many clients that change one record, and the batches in which a leader serves them.
#include <functional>

#include "protocol/stripes.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;
using Request = pb::SetRequest;

constexpr std::size_t kClientCount = 48;
constexpr std::size_t kRoundCount = 6;
constexpr std::size_t kOperationCount = kClientCount * kRoundCount;

// Runs one operation many times on each of many clients. A failed operation fails the scenario.
class ContendingClients {
 public:
  // `index` is unique among all calls.
  using Action = std::function<Task<Status>(Client&, std::size_t index)>;

  explicit ContendingClients(Simulation& simulation)
      : test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers), simulation_(simulation) {
    for (std::size_t index = 0; index < kClientCount; ++index)
      clients_.push_back(test_bed.connect_client(fmt::format("contender{}", index)));
  }

  // Contention must cost no more than a constant number of log entries for each operation.
  void run_without_faults(const Action& action, std::uint64_t max_entries_per_operation) {
    const std::uint64_t initial_count = count_log_entries();
    start_clients(action);
    wait_for_clients();
    const std::uint64_t entry_count = count_log_entries() - initial_count;
    expect_true(entry_count <= max_entries_per_operation * kOperationCount,
                "{} contending operations took {} log entries", kOperationCount, entry_count);
  }

  // Crashes leaders and clients while slots move to a new set.
  void run_with_faults(const Action& action) {
    Cluster& cluster = test_bed.get_cluster();
    simulator::Random& random = simulation_.get_random();
    expect_value(simulation_.run_task(cluster.add_servers(1, 0)), "add_servers");
    start_clients(action);
    for (int fault_count = 0; fault_count < 8; ++fault_count) {
      const std::size_t target_index = next_index_ + random.generate_between(1, kClientCount / 2);
      simulation_.run_until([&] { return next_index_ >= target_index || running_.empty(); }, 10s);
      simulation_.run_for(random.generate_duration(0ms, 10ms));
      const std::size_t client_index = random.generate_between(0, kClientCount - 1);
      clients_[client_index].machine.crash();
      running_.erase(client_index);
      if (Node* leader = cluster.find_leader(random.generate_between(1, 3))) leader->machine.crash();
      cluster.start_all_nodes();
    }
    wait_for_clients();
  }

  TestBed test_bed;

 private:
  void start_clients(const Action& action) {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      running_.insert(index);
      clients_[index].machine.get_process().spawn(run_client(index, action));
    }
  }

  Task<> run_client(std::size_t client_index, Action action) {
    for (std::size_t round = 0; round < kRoundCount; ++round)
      expect_value(co_await action(clients_[client_index].client, next_index_++), "a contending operation");
    running_.erase(client_index);
  }

  void wait_for_clients() {
    simulation_.run_until([this] { return running_.empty(); }, TestBed::kOperationTimeout);
    expect_true(running_.empty(), "{} contending clients did not finish", running_.size());
  }

  std::uint64_t count_log_entries() {
    std::uint64_t count = 0;
    for (const Node* node : test_bed.get_cluster().list_storage_nodes())
      count += node->get_replica_status().last_index();
    return count / 3;
  }

  Simulation& simulation_;
  std::vector<ClientConnection> clients_;
  std::set<std::size_t> running_;
  std::size_t next_index_ = 0;
};

Status ignore_code(Status status, ErrorCode code) {
  return status.code() == code ? Status() : std::move(status);
}

constexpr std::size_t kRecordIndexLength = 8;

// A few records are too large for the leader to write.
std::string make_log_record(std::size_t index) {
  std::string record = fmt::format("{:0{}}", index, kRecordIndexLength);
  record.resize(index % 200 == 150 ? kChunkSize + 1 : 20 + index % 300, static_cast<char>('a' + index % 26));
  return record;
}

void run_shared_log(Simulation& simulation) {
  ContendingClients clients(simulation);
  Client& observer = clients.test_bed.get_client();
  const InodeId inode_id = clients.test_bed.create_unrecorded_file();
  const std::uint64_t initial_size = simulation.get_random().generate_between(1, 2) * kChunkSize - 5000;
  expect_value(simulation.run_task(observer.set_attributes(inode_id, {.size = initial_size})), "truncate");
  std::map<std::size_t, std::uint64_t> acknowledged_offsets;
  const auto append_record = [&](Client& client, std::size_t index) -> Task<Status> {
    const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
    SHOAL_CO_ASSIGN(const std::uint64_t offset, co_await file->append(Bytes(make_log_record(index))));
    acknowledged_offsets[index] = offset;
    co_return {};
  };
  clients.run_without_faults(append_record, 2);
  clients.run_with_faults(append_record);

  const Bytes content =
      expect_value(simulation.run_task(observer.open_file(inode_id)->read(initial_size, 16 * kMiB)), "read");
  std::map<std::size_t, std::uint64_t> stored_offsets;
  for (std::string_view rest = content.view(); !rest.empty();) {
    const std::uint64_t offset = initial_size + content.size() - rest.size();
    const std::size_t index =
        std::strtoul(std::string(rest.substr(0, kRecordIndexLength)).c_str(), nullptr, 10);
    const std::string record = make_log_record(index);
    expect_true(rest.starts_with(record), "the record at offset {} is torn", offset);
    expect_true(stored_offsets.emplace(index, offset).second, "record {} was appended twice", index);
    rest.remove_prefix(record.size());
  }
  expect_true(std::ranges::includes(stored_offsets, acknowledged_offsets),
              "an acknowledged record is not at its offset");
  clients.test_bed.verify_convergence();
}

// Appends, writes and holes would cancel one another if they did not take turns.
void run_mixed_writers(Simulation& simulation) {
  ContendingClients clients(simulation);
  Client& observer = clients.test_bed.get_client();
  const InodeId inode_id = clients.test_bed.create_unrecorded_file();
  expect_value(simulation.run_task(observer.set_attributes(inode_id, {.size = 4 * kChunkSize})), "truncate");
  const auto change_file = [&](Client& client, std::size_t index) -> Task<Status> {
    const std::uint64_t offset = kChunkSize + index * kFileBlockSize;
    SHOAL_CO_TRY(co_await write_and_sync(client, inode_id, offset, "written"));
    const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
    SHOAL_CO_TRY(co_await file->append(Bytes("a")));
    co_return co_await file->punch_hole(offset, kFileBlockSize);
  };
  clients.run_without_faults(change_file, 9);
  const Attributes attributes = expect_value(simulation.run_task(observer.get_attributes(inode_id)), "stat");
  expect_true(attributes.size == 4 * kChunkSize + kOperationCount &&
                  attributes.size - attributes.hole_size == kFileBlockSize,
              "only the appends must remain: size={} hole_size={}", attributes.size, attributes.hole_size);
  clients.run_with_faults(change_file);
  clients.test_bed.verify_convergence();
}

// fsck and the check of the freed space find a link that was dropped twice or never.
void run_renames_onto_one_name(Simulation& simulation) {
  ContendingClients clients(simulation);
  const InodeId directory_id = clients.test_bed.create_unrecorded_directory();
  const auto replace_file = [&](Client& client, std::size_t index) -> Task<Status> {
    const Location source{directory_id, fmt::format("new{}", index)};
    const Location destination{directory_id, "latest"};
    SHOAL_CO_TRY(co_await client.create(source, {.content = Bytes("content")}));
    SHOAL_CO_TRY(co_await client.rename(source, destination));
    expect_code(co_await client.lookup(source), ErrorCode::kNotFound, "lookup of a renamed file");
    if (index % 16 == 0) SHOAL_CO_TRY(co_await client.lookup(destination));
    co_return {};
  };
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) {
      expect_true(!packet.is_request(Request::kRecoverTransaction),
                  "a rename was blocked for a grace period");
      return 0s;
    });
    clients.run_without_faults(replace_file, 9);
  }
  clients.run_with_faults(replace_file);
  clients.test_bed.verify_convergence();
}

void run_links_to_one_file(Simulation& simulation) {
  ContendingClients clients(simulation);
  const InodeId directory_id = clients.test_bed.create_unrecorded_directory();
  const InodeId inode_id = clients.test_bed.create_unrecorded_file();
  const auto link_and_unlink = [&](Client& client, std::size_t index) -> Task<Status> {
    const Location location{directory_id, fmt::format("link{}", index)};
    SHOAL_CO_TRY(co_await client.link(inode_id, location));
    co_return co_await client.unlink(location);
  };
  clients.run_without_faults(link_and_unlink, 10);
  clients.run_with_faults(link_and_unlink);
  clients.test_bed.verify_convergence();
}

void run_creations_of_one_name(Simulation& simulation) {
  ContendingClients clients(simulation);
  const Location location{clients.test_bed.create_unrecorded_directory(), "lock"};
  const bool is_directory = simulation.get_seed() % 4 != 0;
  int existing_count = 0;
  const auto create_and_remove = [&](Client& client, std::size_t /*index*/) -> Task<Status> {
    const NewFile file{.mode = (is_directory ? S_IFDIR : S_IFREG) | 0755U};
    const Status created = to_status(co_await client.create(location, file));
    SHOAL_CO_TRY(ignore_code(created, ErrorCode::kExists));
    const Status removed =
        co_await (is_directory ? client.remove_directory(location) : client.unlink(location));
    existing_count += (created ? 1 : 0) - (removed ? 1 : 0);
    co_return ignore_code(removed, ErrorCode::kNotFound);
  };
  clients.run_without_faults(create_and_remove, 6);
  expect_true(existing_count == 0, "creations exceed removals by {}", existing_count);
  clients.run_with_faults(create_and_remove);
  clients.test_bed.verify_convergence();
}

// The leader's chunk write stalls, and meanwhile the file is truncated or the leader is replaced.
void run_stalled_staged_append(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  test_bed.expect_success({.type = kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "0000"});
  const ClientConnection writer = test_bed.connect_client("writer");
  const bool holds_reply = simulation.get_random().generate_bool(0.5);
  PacketGate gate(simulation, [=](const SetPacket& packet) {
    return holds_reply ? packet.is_reply(Request::kWriteChunk) : packet.is_request(Request::kWriteChunk);
  });
  const Operation& append =
      test_bed.start_operation(writer, {.type = kAppend, .inode_id = inode_id, .content = "aaaa"});
  gate.expect_packet();
  gate.open();
  if (simulation.get_seed() % 2 == 0) {
    test_bed.expect_success({.type = kTruncate, .inode_id = inode_id, .offset = kChunkSize + 2});
  } else if (Node* leader = test_bed.get_cluster().find_leader(test_bed.find_owner(get_slot(inode_id)))) {
    leader->machine.crash();
    test_bed.get_cluster().start_all_nodes();
    test_bed.expect_success({.type = kAppend, .inode_id = inode_id, .content = "bb"});
  }
  gate.release();
  test_bed.wait_for_return(append);
  test_bed.expect_success({.type = kRead, .inode_id = inode_id, .offset = kChunkSize, .length = 64});
  test_bed.verify_convergence();
}

// A reader of the replaced file has its link drop aborted before the leader proposes the rename.
void run_aborted_link_drop(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const Location source = test_bed.find_name_on_set(kRootInodeId, 1);
  const Location destination = test_bed.find_name_on_set(kRootInodeId, 2);
  const Operation rename{.type = kRename, .location = source, .destination = destination};
  const InodeId replaced_id = test_bed.create_file(source);
  test_bed.expect_success(rename);
  test_bed.create_file(source);
  const ClientConnection renamer = test_bed.connect_client("renamer");
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(Request::kPrepare) && packet.request.prepare().step().has_drop_link();
  });
  const Operation& replacement = test_bed.start_operation(renamer, rename);
  gate.expect_packet();
  test_bed.expect_success({.type = kGetAttributes, .inode_id = replaced_id});
  gate.release();
  test_bed.wait_for_return(replacement);
  const Operation& status = test_bed.expect_success({.type = kGetAttributes, .inode_id = replaced_id});
  expect_true(status.attributes.link_count == 0, "the replaced file is still linked");
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"shared-log", run_shared_log},
                                   {"mixed-writers", run_mixed_writers},
                                   {"renames-onto-one-name", run_renames_onto_one_name},
                                   {"links-to-one-file", run_links_to_one_file},
                                   {"creations-of-one-name", run_creations_of_one_name},
                                   {"stalled-staged-append", run_stalled_staged_append},
                                   {"aborted-link-drop", run_aborted_link_drop}};

}  // namespace
}  // namespace shoal::simulation
