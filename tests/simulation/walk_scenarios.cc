// A client looks up the entries of a listing in order, and so gets them in batches under short leases.
#include <algorithm>

#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

ClientConnection connect_walker(TestBed& test_bed) {
  const ClientConnection walker = test_bed.connect_client("walker");
  walker.client.enable_short_leases();
  return walker;
}

Task<std::string> describe_entry(Client& client, Location location) {
  const Result<Attributes> inode = co_await client.lookup(location);
  if (!inode) co_return inode.error().to_string();
  std::string text =
      fmt::format("id={:x} mode={:o} links={} size={} change_time={}", inode->inode_id, inode->mode,
                  inode->link_count, inode->size, inode->is_wide ? 0 : inode->change_time);
  const auto attributes = co_await client.get_extended_attributes(inode->inode_id);
  text += fmt::format(" attribute_count={}", expect_value(attributes, "reading attributes").size());
  if (S_ISDIR(inode->mode)) {
    const auto entries = co_await list_directory(client, inode->inode_id);
    co_return text + fmt::format(" entry_count={}", expect_value(entries, "listing").size());
  }
  const std::unique_ptr<OpenFile> file = client.open_file(inode->inode_id);
  const Result<Bytes> content = co_await file->read(0, 100);
  co_return text + fmt::format(" content={}", expect_value(content, "reading").view());
}

// The walker reads first, since it must be right at once.
void expect_current_entry(TestBed& test_bed, const ClientConnection& walker, const Location& location) {
  Simulation& simulation = test_bed.get_simulation();
  const std::string seen = simulation.run_task(describe_entry(walker.client, location));
  const std::string expected = simulation.run_task(describe_entry(test_bed.get_client(), location));
  expect_true(seen == expected, "a walker has an outdated entry: {}; expected {}", seen, expected);
}

void run_change_ahead_of_walk(Simulation& simulation) {
  const std::uint32_t widening_threshold = simulation.get_random().choose_value({0, 8, 100});
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, widening_threshold), kNoWorkers);
  const InodeId parent_id = test_bed.create_file({kRootInodeId, "parent"}, S_IFDIR);
  test_bed.create_file({parent_id, "a"}, S_IFDIR);
  for (const char* name : {"b", "c", "d"}) test_bed.create_file({parent_id, name}, S_IFREG, "old");
  const Location file{parent_id, "file"};
  const Location linked{parent_id, "linked"};
  const Location directory{parent_id, "subdirectory"};
  const Location other_link{kRootInodeId, "link"};
  const InodeId file_id = test_bed.create_file(file, S_IFREG, "old");
  const InodeId directory_id = test_bed.create_file(directory, S_IFDIR);
  test_bed.create_file({directory_id, "inner"});
  test_bed.expect_success({.type = kLink, .location = other_link, .inode_id = test_bed.create_file(linked)});
  const std::vector<std::pair<Location, Operation>> changes{
      {file, {.type = kWrite, .inode_id = file_id, .content = "new"}},
      {file, {.type = kTruncate, .inode_id = file_id}},
      {file, {.type = kChangeMode, .inode_id = file_id, .permissions = 0600}},
      {file,
       {.type = kSetExtendedAttribute,
        .inode_id = file_id,
        .attribute_name = "user.a",
        .attribute_value = "a"}},
      {file, {.type = kLink, .location = {kRootInodeId, "new"}, .inode_id = file_id}},
      {file, {.type = kUnlink, .location = file}},
      {file, {.type = kRename, .location = other_link, .destination = file}},
      {linked, {.type = kUnlink, .location = other_link}},
      {directory, {.type = kUnlink, .location = {directory_id, "inner"}}},
      {directory, {.type = kChangeMode, .inode_id = directory_id, .permissions = 0700}},
      {directory, {.type = kRename, .location = directory, .destination = {kRootInodeId, "new"}}}};
  const auto& [location, change] = simulation.get_random().choose_element(changes);
  simulation.run_for(2s);

  const ClientConnection walker = connect_walker(test_bed);
  test_bed.wait_for_return(test_bed.start_operation(walker, {.type = kList, .inode_id = parent_id}));
  for (const char* name : {"a", "b", "c", "d"})
    simulation.run_task(describe_entry(walker.client, {parent_id, name}));
  const std::uint64_t choice = simulation.get_seed() % 5;
  if (choice >= 2) simulation.get_network().isolate("walker");
  if (choice == 3) {
    test_bed.get_cluster().find_leader(test_bed.find_owner(get_slot(file_id)))->machine.crash();
    test_bed.get_cluster().start_all_nodes();
  } else if (choice == 4) {
    // It is the eighth entry, which widens the parent.
    test_bed.create_file({parent_id, "z"});
  }
  if (choice == 0) {
    test_bed.wait_for_return(test_bed.start_operation(walker, change));
  } else {
    test_bed.expect_success(change);
  }
  simulation.get_network().heal();
  expect_current_entry(test_bed, walker, location);
  test_bed.verify_convergence();
}

// One set reads a file's inode. A rename on that set then changes it, and a second rename gives it the name
// that another set reads. The second one's set_attributes, which would recall the lease, is delayed.
void run_rename_during_batch(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const Location local = test_bed.find_name_on_set(kRootInodeId, 1);
  const Location other_local = test_bed.find_name_on_set(kRootInodeId, 1);
  const ClientConnection renamer = test_bed.connect_client("renamer");
  const Location remote = test_bed.find_name_on_set(kRootInodeId, 2);
  test_bed.create_file(local, S_IFREG, "old");
  test_bed.expect_success({.type = kRename, .location = local, .destination = remote});
  for (const char* name : {"!a", "!b"}) test_bed.create_file({kRootInodeId, name});
  const ClientConnection walker = connect_walker(test_bed);
  test_bed.wait_for_return(test_bed.start_operation(walker, {.type = kList, .inode_id = kRootInodeId}));
  test_bed.expect_success({.type = kRename, .location = remote, .destination = local});
  simulation.run_for(2s);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kReadBatch) && packet.request.set_id() == 2;
  });
  test_bed.wait_for_return(
      test_bed.start_operation(walker, {.type = kLookup, .location = {kRootInodeId, "!a"}}));
  const Operation& lookup =
      test_bed.start_operation(walker, {.type = kLookup, .location = {kRootInodeId, "!b"}});
  gate.expect_packet();
  const std::vector<simulator::Packet> batch_packets = gate.take_packets();
  gate.set_predicate(
      [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kSetAttributes); });
  simulation.run_for(1ms);
  test_bed.expect_success({.type = kRename, .location = local, .destination = other_local});
  const Operation& rename =
      test_bed.start_operation(renamer, {.type = kRename, .location = other_local, .destination = remote});
  gate.expect_packet();
  gate.send_packets(batch_packets);
  test_bed.wait_for_return(lookup);
  simulation.run_for(1ms);
  expect_current_entry(test_bed, walker, remote);
  gate.release();
  test_bed.wait_for_return(rename);
  test_bed.verify_convergence();
}

enum class VisitOrder : std::uint8_t { kListing, kInodeId, kName, kRandom, kNone };

// Returns the number of entries.
Task<std::size_t> walk_directory(Client& client, InodeId directory_id, VisitOrder order) {
  EventLoop& loop = client.get_router().get_loop();
  std::vector<DirectoryEntry> entries;
  const std::unique_ptr<DirectoryStream> stream = client.open_directory(directory_id);
  while (true) {
    const std::vector<DirectoryEntry> page = expect_value(co_await stream->read_page(), "listing");
    if (page.empty()) break;
    entries.insert(entries.end(), page.begin(), page.end());
  }
  std::size_t entry_count = entries.size();
  if (order == VisitOrder::kNone) co_return entry_count;
  if (order == VisitOrder::kInodeId) std::ranges::sort(entries, {}, &DirectoryEntry::inode_id);
  if (order == VisitOrder::kName) std::ranges::sort(entries, {}, &DirectoryEntry::name);
  if (order == VisitOrder::kRandom)
    std::ranges::sort(entries, {}, [](const DirectoryEntry& entry) { return hash_name(0, entry.name); });
  for (const DirectoryEntry& entry : entries) {
    co_await sleep_for(loop, 30us);
    const Attributes inode = expect_value(co_await client.lookup({directory_id, entry.name}), "lookup");
    expect_true(inode.inode_id == entry.inode_id, "{} has inode {:x}", entry.name, inode.inode_id);
    if (S_ISDIR(inode.mode)) {
      entry_count += co_await walk_directory(client, inode.inode_id, order);
      continue;
    }
    expect_true(inode.size == entry.name.size(), "{} has the size {}", entry.name, inode.size);
  }
  co_return entry_count;
}

Task<> create_files(Client& client, InodeId directory_id, int file_count) {
  std::vector<Task<Result<Attributes>>> creations;
  for (int index = 0; index < file_count; ++index) {
    const std::string name = fmt::format("file{}", index);
    creations.push_back(client.create({directory_id, name}, {.content = Bytes(name)}));
  }
  for (const auto& created : co_await await_all(client.get_router().get_loop(), std::move(creations), 16))
    expect_value(created, "creating a file");
}

void run_dead_walker(Simulation& simulation) {
  // The promised 156 ms on a slow clock, and the commit.
  constexpr Duration kMaxDelay = 400ms;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1, kNeverWideningThreshold), kNoWorkers);
  const InodeId parent_id = test_bed.create_file({kRootInodeId, "parent"}, S_IFDIR);
  InodeId last_id = 0;
  for (const char* name : {"a", "b", "c", "d", "e"})
    last_id = test_bed.create_file({parent_id, name}, S_IFREG, "old");
  simulation.run_for(2s);
  const ClientConnection walker = connect_walker(test_bed);
  bool has_batch = false;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    has_batch |= packet.is_reply(pb::SetRequest::kReadBatch);
    return std::optional(Duration::zero());
  });
  test_bed.wait_for_return(test_bed.start_operation(walker, {.type = kList, .inode_id = parent_id}));
  for (const char* name : {"a", "b", "c", "d"})
    simulation.run_task(describe_entry(walker.client, {parent_id, name}));
  expect_true(has_batch, "the walk sent no read_batch request");
  simulation.get_network().isolate("walker");
  const Operation& write = test_bed.expect_success({.type = kWrite, .inode_id = last_id, .content = "new"});
  expect_true(write.return_time - write.call_time < kMaxDelay,
              "a dead walker delayed a write by over {} ms: {}", kMaxDelay / 1ms, write.describe());
}

void run_walk_requests(Simulation& simulation) {
  const bool is_tree = simulation.get_seed() % 3 == 0;
  const std::uint32_t widening_threshold = simulation.get_seed() % 3 == 1 ? 200 : kNeverWideningThreshold;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3, widening_threshold), kNoWorkers);
  Client& writer = test_bed.get_client();
  const InodeId root_id = test_bed.create_unrecorded_directory();
  if (!is_tree) simulation.run_task(create_files(writer, root_id, 1200));
  for (int index = 0; is_tree && index < 100; ++index) {
    const auto directory =
        simulation.run_task(writer.create({root_id, std::to_string(index)}, {.mode = S_IFDIR}));
    simulation.run_task(create_files(writer, expect_value(directory, "mkdir").inode_id, 12));
  }
  Client& walker = connect_walker(test_bed).client;
  std::size_t batch_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    batch_count += packet.is_request(pb::SetRequest::kReadBatch) ? 1 : 0;
    return std::optional(Duration::zero());
  });
  using enum VisitOrder;
  for (const VisitOrder order : {kNone, kListing, kInodeId, kName, kRandom}) {
    simulation.run_for(5s);
    batch_count = 0;
    const std::uint64_t initial_count = walker.get_router().get_statistics().request_count;
    const std::size_t entry_count = simulation.run_task(walk_directory(walker, root_id, order));
    const std::uint64_t request_count = walker.get_router().get_statistics().request_count - initial_count;
    const bool is_cheap = order == kRandom
                              ? is_tree || batch_count <= entry_count / 20
                              : request_count <= entry_count / 20 && (order != kNone || batch_count == 0);
    expect_true(is_cheap,
                "a walk sent too many requests: order={} entry_count={} request_count={} batch_count={}",
                static_cast<int>(order), entry_count, request_count, batch_count);
  }
}

// A client that has listed nothing looks up files of a quiet directory, as git status and interpreters do.
void run_unlisted_lookups(Simulation& simulation) {
  constexpr int kFileCount = 30;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1, kNeverWideningThreshold), kNoWorkers);
  const InodeId parent_id = test_bed.create_file({kRootInodeId, "parent"}, S_IFDIR);
  const Location directory{parent_id, "directory"};
  const InodeId directory_id = test_bed.create_file(directory, S_IFDIR);
  for (int index = 0; index < kFileCount; ++index)
    test_bed.create_file({directory_id, std::to_string(index)});
  const Location file{directory_id, "file"};
  const InodeId file_id = test_bed.create_file(file, S_IFREG, "old");
  const std::vector<std::pair<Location, Operation>> changes{
      {file, {.type = kWrite, .inode_id = file_id, .content = "new"}},
      {file, {.type = kUnlink, .location = file}},
      {directory, {.type = kUnlink, .location = file}},
      {directory, {.type = kChangeMode, .inode_id = directory_id, .permissions = 0700}},
      {directory, {.type = kRename, .location = directory, .destination = {parent_id, "new"}}}};
  const auto& [location, change] = changes[simulation.get_seed() % changes.size()];
  simulation.run_for(2s);

  const ClientConnection walker = connect_walker(test_bed);
  std::size_t request_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    using Request = pb::SetRequest;
    for (const auto operation : {Request::kLookup, Request::kGetPermissions, Request::kReadBatch})
      request_count += packet.is_request(operation) ? 1 : 0;
    return std::optional(Duration::zero());
  });
  for (int index = 0; index < kFileCount; ++index) {
    expect_value(simulation.run_task(walker.client.resolve(directory)), "resolving the directory");
    expect_value(simulation.run_task(walker.client.get_permissions(directory_id)), "reading permissions");
    expect_value(simulation.run_task(walker.client.lookup({directory_id, std::to_string(index)})), "lookup");
  }
  expect_true(request_count < kFileCount / 2, "{} paths took {} requests", kFileCount, request_count);
  if (simulation.get_seed() % 2 == 0) simulation.get_network().isolate("walker");
  test_bed.expect_success(change);
  simulation.get_network().heal();
  expect_current_entry(test_bed, walker, location);
  test_bed.verify_convergence();
}

// The holder of a directory's attributes misses the recall, and reads them after another client.
void run_rename_of_leased_directory(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1, kNeverWideningThreshold), kNoWorkers);
  const InodeId parent_id = test_bed.create_file({kRootInodeId, "parent"}, S_IFDIR);
  const InodeId directory_id = test_bed.create_file({parent_id, "old"}, S_IFDIR);
  const ClientConnection walker = connect_walker(test_bed);
  const ClientConnection renamer = test_bed.connect_client("renamer");
  simulation.run_for(2s);
  const auto get_change_time = [&](Client& client) {
    return expect_value(simulation.run_task(client.get_attributes(directory_id)), "stat").change_time;
  };
  get_change_time(walker.client);
  simulation.get_network().isolate("walker");
  const Operation& rename = test_bed.start_operation(
      renamer, {.type = kRename, .location = {parent_id, "old"}, .destination = {parent_id, "new"}});
  simulation.run_for(20ms);
  simulation.get_network().heal();
  const auto earlier_time = get_change_time(test_bed.get_client());
  expect_true(get_change_time(walker.client) >= earlier_time, "a renamed directory's change time decreased");
  test_bed.wait_for_return(rename);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"unlisted-lookups", run_unlisted_lookups},
                                   {"rename-of-leased-directory", run_rename_of_leased_directory},
                                   {"change-ahead-of-walk", run_change_ahead_of_walk},
                                   {"rename-during-batch", run_rename_during_batch},
                                   {"dead-walker", run_dead_walker},
                                   {"walk-requests", run_walk_requests}};

}  // namespace
}  // namespace shoal::simulation
