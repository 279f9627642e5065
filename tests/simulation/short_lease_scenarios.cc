// Short leases, and the leases on missing names.
#include "protocol/short_lease_rules.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

// The test bed's own client makes the changes that conflict with the holder's leases.
struct LeaseTest {
  LeaseTest(Simulation& simulation, std::uint32_t widening_threshold, std::size_t set_count = 1)
      : test_bed(simulation, generate_cluster_options(simulation, set_count, widening_threshold), kNoWorkers),
        holder(test_bed.connect_client("holder")) {}

  const Operation& run_on_holder(Operation operation) {
    return test_bed.wait_for_return(test_bed.start_operation(holder, std::move(operation)));
  }
  const Operation& look_up(Location location) {
    return run_on_holder({.type = kLookup, .location = std::move(location)});
  }
  InodeId create_file(Location location, std::uint32_t file_type = S_IFREG) {
    return run_on_holder({.type = kCreate, .location = std::move(location), .file_type = file_type})
        .attributes.inode_id;
  }
  [[nodiscard]] std::uint64_t count_requests() const {
    return holder.client.get_router().get_statistics().request_count;
  }

  TestBed test_bed;
  ClientConnection holder;
};

enum class Event : std::uint8_t { kCrash, kPlannedStop, kHandoff, kWidening };

Event choose_event(const Simulation& simulation) { return static_cast<Event>(simulation.get_seed() % 4); }

std::size_t get_set_count(Event event) { return event == Event::kWidening ? 2 : 1; }

// The caller causes a widening by adding entries.
void start_event(TestBed& test_bed, Event event) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  if (event == Event::kCrash) cluster.find_leader(1)->machine.crash();
  if (event == Event::kPlannedStop) Cluster::stop_node(*cluster.find_leader(1), [] {});
  if (event != Event::kHandoff) return;
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  expect_value(simulation.run_task(cluster.drain_set(1)), "draining a set");
}

// Throughout an event, another client changes what the holder has leased moments before.
void run_short_leases_across_event(Simulation& simulation) {
  const Event event = choose_event(simulation);
  LeaseTest test(simulation, event == Event::kWidening ? 24 : kNeverWideningThreshold, get_set_count(event));
  const auto make_location = [](int index, std::string_view suffix) {
    return Location{kRootInodeId, fmt::format("{}{}", index, suffix)};
  };
  test.create_file(make_location(0, ".tmp"));
  for (int index = 0; index < 200; ++index) {
    if (index == 8) start_event(test.test_bed, event);
    test.create_file(make_location(index + 1, ".tmp"));
    test.test_bed.create_file(make_location(index, ""));
    expect_true(test.look_up(make_location(index, "")).code == ErrorCode::kOk,
                "a short lease hid the creation of file {}", index);
    test.look_up(make_location(index, ".tmp"));
    test.test_bed.expect_success({.type = kUnlink, .location = make_location(index, ".tmp")});
    expect_true(test.look_up(make_location(index, ".tmp")).code == ErrorCode::kNotFound,
                "a short lease hid the removal of file {}", index);
  }
  test.test_bed.get_cluster().start_all_nodes();
  test.test_bed.verify_convergence();
}

// The holder reads while a change is in progress, and its reply may arrive after the recall or be lost.
void run_short_lease_races(Simulation& simulation) {
  LeaseTest test(simulation, kNeverWideningThreshold);
  const ClientConnection writer = test.test_bed.connect_client("writer");
  simulator::Random& random = simulation.get_random();
  simulation.get_network().set_filter([&](const simulator::Packet& packet) -> std::optional<Duration> {
    if (packet.get_destination() != "holder") return 0s;
    if (packet.type != simulator::PacketType::kPush) return random.choose_value<Duration>({0s, 5ms});
    return random.choose_value<std::optional<Duration>>({0s, 0s, std::nullopt});
  });
  for (int index = 0; index < 60; ++index) {
    const InodeId directory_id = test.test_bed.create_file({kRootInodeId, std::to_string(index)}, S_IFDIR);
    const Location file{directory_id, "file"};
    const Location other_file{directory_id, "other"};
    const InodeId inode_id = test.test_bed.create_file(file);
    simulation.run_for(2 * kMaxShortLeaseTerm);
    const Operation look_up_file{.type = kLookup, .location = file};
    const Operation read_directory{.type = kGetAttributes, .inode_id = directory_id};
    const std::vector<std::pair<Operation, Operation>> conflicts{
        {look_up_file, {.type = kUnlink, .location = file}},
        {look_up_file, {.type = kRename, .location = file, .destination = other_file}},
        {look_up_file, {.type = kLink, .location = other_file, .inode_id = inode_id}},
        {look_up_file, {.type = kChangeMode, .inode_id = inode_id, .permissions = 0700}},
        {look_up_file, {.type = kAppend, .inode_id = inode_id, .content = "new"}},
        {read_directory, {.type = kCreate, .location = other_file, .file_type = S_IFREG}},
        {read_directory, {.type = kCreate, .location = other_file, .file_type = S_IFDIR}},
        {read_directory, {.type = kChangeMode, .inode_id = directory_id, .permissions = 0700}}};
    const auto& [read, change] = random.choose_element(conflicts);
    const Operation& changed = test.test_bed.start_operation(writer, change);
    const Operation list{.type = kList, .inode_id = directory_id};
    for (const Operation& operation : {read, list}) test.run_on_holder(operation);
    test.test_bed.wait_for_return(changed);
    expect_true(changed.return_time - changed.call_time < 1s, "a lease delayed too long: {}",
                changed.describe());
    for (const Operation& operation : {read, list}) test.run_on_holder(operation);
    test.look_up(other_file);
  }
  simulation.get_network().set_filter(nullptr);
  test.test_bed.verify_convergence();
}

// The reads that a kernel adds to the publishes in a private directory cost almost no request.
void run_private_directory(Simulation& simulation) {
  constexpr std::uint64_t kFileCount = 50;
  LeaseTest test(simulation, kNeverWideningThreshold);
  const InodeId directory_id = test.create_file({kRootInodeId, "task"}, S_IFDIR);
  const Operation read_directory{.type = kGetAttributes, .inode_id = directory_id};
  const std::uint64_t initial_count = test.count_requests();
  for (std::uint64_t index = 0; index < kFileCount; ++index) {
    const Location temporary{directory_id, fmt::format("{}.tmp", index)};
    const Location published{directory_id, std::to_string(index)};
    test.run_on_holder(read_directory);
    test.look_up(temporary);
    const InodeId inode_id = test.create_file(temporary);
    test.run_on_holder({.type = kWrite, .inode_id = inode_id, .content = "content"});
    test.run_on_holder(read_directory);
    test.look_up(temporary);
    test.look_up(published);
    test.run_on_holder({.type = kRename, .location = temporary, .destination = published});
    test.run_on_holder({.type = kList, .inode_id = directory_id});
  }
  const std::uint64_t request_count = test.count_requests() - initial_count;
  expect_true(request_count < 4 * kFileCount, "{} publishes sent {} requests", kFileCount, request_count);
  test.test_bed.verify_convergence();
}

// Three clients use a file while its creator has the lease. One of them then changes it.
void run_shared_short_lease(Simulation& simulation) {
  LeaseTest test(simulation, kNeverWideningThreshold);
  const std::array readers{test.test_bed.connect_client("first"), test.test_bed.connect_client("second"),
                           test.test_bed.connect_client("third")};
  const auto run_operation = [&](const ClientConnection& connection,
                                 Operation operation) -> const Operation& {
    return test.test_bed.wait_for_return(test.test_bed.start_operation(connection, std::move(operation)));
  };
  constexpr int kFileCount = 40;
  int cached_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const Location file{kRootInodeId, std::to_string(index)};
    const InodeId inode_id = test.create_file(file);
    const Operation get_attributes{.type = kGetAttributes, .inode_id = inode_id};
    for (const ClientConnection& reader : readers) {
      run_operation(reader, {.type = kLookup, .location = file});
      const std::uint64_t initial_count = reader.client.get_router().get_statistics().request_count;
      run_operation(reader, get_attributes);
      cached_count += reader.client.get_router().get_statistics().request_count == initial_count ? 1 : 0;
    }
    run_operation(index % 2 == 0 ? test.holder : readers.at(index % readers.size()),
                  {.type = kChangeMode, .inode_id = inode_id, .permissions = 0700});
    for (const ClientConnection* connection :
         {&readers[0], &readers[1], &readers[2], &std::as_const(test.holder)}) {
      expect_true((run_operation(*connection, get_attributes).attributes.mode & 0777) == 0700,
                  "a short lease hid the new mode of file {}", index);
    }
  }
  expect_true(cached_count >= 2 * kFileCount, "only {} of {} reads needed no request", cached_count,
              readers.size() * kFileCount);
  test.test_bed.verify_convergence();
}

// Several clients poll a missing name without a request to its owner. One is cut off before the name is
// created.
void run_leased_missing_name(Simulation& simulation) {
  const Event event = choose_event(simulation);
  const bool is_wide = event != Event::kWidening && simulation.get_random().choose_value({false, true});
  LeaseTest test(simulation, is_wide ? 0 : 6, get_set_count(event));
  const Location missing{test.test_bed.create_file({kRootInodeId, "quiet"}, S_IFDIR), "missing"};
  test.test_bed.create_file({missing.directory_id, "present"});
  std::vector<ClientConnection> pollers{test.holder};
  for (int index = simulation.get_random().choose_value({0, 4}); index > 0; --index)
    pollers.push_back(test.test_bed.connect_client(fmt::format("poller{}", index)));
  const auto poll_name = [&](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      simulation.run_for(50ms);
      for (const ClientConnection& poller : pollers) {
        expect_value(simulation.run_task(poller.client.get_attributes(missing.directory_id)), "stat");
        expect_code(simulation.run_task(poller.client.lookup(missing)), ErrorCode::kNotFound, "a poll");
        if (!is_wide)
          expect_value(simulation.run_task(list_directory(poller.client, missing.directory_id)), "listing");
      }
    }
  };
  poll_name(200);
  std::size_t read_count = 0;
  {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      if (packet.is_request(pb::SetRequest::kLookup) ||
          packet.is_request(pb::SetRequest::kListNarrowDirectory))
        ++read_count;
      return 0s;
    });
    poll_name(200);
  }
  expect_true(read_count <= 60, "200 rounds of polls sent {} reads to the owner", read_count);

  simulation.get_network().isolate("holder");
  if (simulation.get_random().choose_value({true, true, false})) start_event(test.test_bed, event);
  for (int index = 0; event == Event::kWidening && index < 8; ++index)
    test.test_bed.create_file({missing.directory_id, fmt::format("filler{}", index)});
  test.test_bed.create_file(missing);
  const Operation& late_lookup =
      test.test_bed.start_operation(test.holder, {.type = kLookup, .location = missing});
  simulation.run_for(1s);
  simulation.get_network().heal();
  expect_true(test.test_bed.wait_for_return(late_lookup).code == ErrorCode::kOk, "a lease hid a new name");
  for (const ClientConnection& poller : pollers)
    expect_true(static_cast<bool>(simulation.run_task(poller.client.lookup(missing))),
                "a lease hid a new name");
  test.test_bed.get_cluster().start_all_nodes();
  test.test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"short-leases-across-event", run_short_leases_across_event},
                                   {"short-lease-races", run_short_lease_races},
                                   {"shared-short-lease", run_shared_short_lease},
                                   {"private-directory", run_private_directory},
                                   {"leased-missing-name", run_leased_missing_name}};

}  // namespace
}  // namespace shoal::simulation
