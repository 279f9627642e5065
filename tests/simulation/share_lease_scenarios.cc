// A wide directory's times under share leases and polls by its home: their cost, and that each change
// advances them although the sets' wall clocks differ.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

using Request = pb::SetRequest;

constexpr SetId kLaggingSetId = 2;
constexpr SetId kLeadingSetId = 3;
constexpr int kCallsPerLease = 8;

Task<Result<Attributes>> fetch_status(Client& client, InodeId directory_id) {
  SHOAL_CO_ASSIGN(Attributes attributes, co_await client.get_attributes(directory_id));
  co_return co_await client.complete_times(std::move(attributes));
}

// The directory's home is set 1.
class ShareTestBed : public TestBed {
 public:
  explicit ShareTestBed(Simulation& simulation)
      : TestBed(simulation, generate_cluster_options(simulation, 3), kNoWorkers) {
    for (Node* node : get_cluster().list_members(kLeadingSetId))
      node->machine.get_process().get_loop().set_wall_clock_offset(300ms);
    simulation.run_for(5s);
  }

  auto run_call(auto call) { return expect_value(get_simulation().run_task(std::move(call)), "a call"); }
  // The result becomes true once `call` has succeeded.
  static std::shared_ptr<bool> start_call(const ClientConnection& connection, Task<Result<Attributes>> call) {
    const auto await_call = [](Task<Result<Attributes>> task, std::shared_ptr<bool> has_succeeded) -> Task<> {
      const Result<Attributes> result = co_await task;
      *has_succeeded = static_cast<bool>(result);
    };
    auto has_succeeded = std::make_shared<bool>();
    connection.machine.get_process().spawn(await_call(std::move(call), has_succeeded));
    return has_succeeded;
  }
  void wait_for_call(const std::shared_ptr<bool>& has_succeeded) {
    expect_true(get_simulation().run_until([&] { return *has_succeeded; }, 1min), "a call did not succeed");
  }

  Task<Result<Attributes>> create_entry(const ClientConnection& connection, SetId set_id) {
    return connection.client.create(find_name_on_set(directory_id, set_id), {});
  }
  Attributes read_status(const ClientConnection& connection) {
    return run_call(fetch_status(connection.client, directory_id));
  }
  void expect_later_time(const ClientConnection& connection) {
    const std::int64_t time = read_status(connection).modification_time;
    expect_true(time > std::exchange(last_time_, time), "the modification time lacks a change");
  }
  void expect_same_time(const ClientConnection& connection, int call_count = 1) {
    for (int index = 0; index < call_count; ++index) {
      if (index != 0) get_simulation().run_for(20ms);
      expect_true(read_status(connection).modification_time == last_time_,
                  "the modification time changed without a change");
    }
  }
  void change_and_check(const ClientConnection& connection, SetId set_id) {
    run_call(create_entry(connection, set_id));
    expect_later_time(connection);
  }
  // Calls `use_directory` until the times that `connection` reads are exact.
  void acquire_lease(const ClientConnection& connection, const std::function<void()>& use_directory) {
    for (int count = 0; !run_call(connection.client.get_attributes(directory_id)).has_exact_times; ++count) {
      expect_true(count < 1000, "repeated calls got no share lease");
      use_directory();
      get_simulation().run_for(10ms);
    }
  }
  void acquire_writer_lease() {
    acquire_lease(writer, [&] { change_and_check(writer, choose_set()); });
  }
  SetId choose_set() { return get_simulation().get_random().generate_bool() ? kLaggingSetId : kLeadingSetId; }

  const InodeId directory_id = create_unrecorded_directory_on_set(*this, 1);
  const ClientConnection reader = connect_client("reader");
  const ClientConnection writer = connect_client("writer");
  const ClientConnection other_writer = connect_client("other");

 private:
  std::int64_t last_time_ = 0;
};

std::optional<Duration> forbid_polls(const SetPacket& packet) {
  expect_true(!packet.is_request(Request::kGetExactTimes) && !packet.is_request(Request::kGetDirectoryTime),
              "a stat under a share lease caused {}", packet.request.ShortDebugString());
  return 0s;
}

void run_stat_beside_two_writers(Simulation& simulation) {
  constexpr int kCallCount = 300;
  ShareTestBed test_bed(simulation);
  for (int index = 0; index < 2 * kCallsPerLease; ++index) {
    test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
    test_bed.expect_later_time(test_bed.reader);
    test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId));
    test_bed.expect_later_time(test_bed.reader);
  }
  int poll_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    poll_count += static_cast<int>(packet.is_request(Request::kGetDirectoryTime) &&
                                   packet.request.set_id() == kLaggingSetId);
    return 0s;
  });
  std::vector<std::shared_ptr<bool>> calls(kCallCount);
  for (std::shared_ptr<bool>& call : calls)
    call = ShareTestBed::start_call(test_bed.reader,
                                    fetch_status(test_bed.reader.client, test_bed.directory_id));
  for (const std::shared_ptr<bool>& call : calls) test_bed.wait_for_call(call);
  expect_true(poll_count <= kCallCount / 10, "{} concurrent calls caused {} polls", kCallCount, poll_count);
}

void run_change_after_share_lease(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.change_and_check(test_bed.other_writer, kLaggingSetId);
  test_bed.change_and_check(test_bed.writer, kLeadingSetId);
  test_bed.acquire_lease(test_bed.reader, [&] { test_bed.expect_same_time(test_bed.reader); });
  move_file_authority(test_bed, test_bed.directory_id);
  {
    const SetTraffic traffic(simulation, forbid_polls);
    test_bed.expect_same_time(test_bed.reader, 50);
  }
  if (simulation.get_random().generate_bool()) simulation.get_network().isolate("reader");
  test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  simulation.get_network().heal();
  test_bed.expect_later_time(test_bed.reader);
}

void run_change_during_share_lease_acquisition(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(Request::kLeaseShare) && packet.request.set_id() == kLaggingSetId;
  });
  test_bed.expect_later_time(test_bed.reader);
  test_bed.expect_same_time(test_bed.reader, kCallsPerLease);
  gate.expect_packet();
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLaggingSetId));
  gate.release();
  simulation.run_for(100ms);
  test_bed.expect_later_time(test_bed.other_writer);
}

// The home answers an attachment just before the acquisition, and the set applies it after the lease.
void run_attachment_before_share_lease(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.expect_later_time(test_bed.reader);
  test_bed.expect_same_time(test_bed.reader, kCallsPerLease - 2);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(Request::kGetDirectoryTime) && packet.request.set_id() == kLaggingSetId;
  });
  const auto status_call =
      ShareTestBed::start_call(test_bed.reader, fetch_status(test_bed.reader.client, test_bed.directory_id));
  gate.expect_packet();
  const std::vector<simulator::Packet> poll_replies = gate.take_packets();
  gate.set_predicate([](const SetPacket& packet) { return packet.is_reply(Request::kFetchDirectory); });
  const auto creation =
      ShareTestBed::start_call(test_bed.writer, test_bed.create_entry(test_bed.writer, kLaggingSetId));
  gate.expect_packet();
  gate.send_packets(poll_replies);
  test_bed.wait_for_call(status_call);
  simulation.run_for(100ms);
  gate.release();
  test_bed.wait_for_call(creation);
  test_bed.expect_later_time(test_bed.other_writer);
}

void run_change_after_sole_writer(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  const auto write_alone = [&] {
    test_bed.acquire_writer_lease();
    const SetTraffic traffic(simulation, forbid_polls);
    for (SetId index = 0; index < 30; ++index)
      test_bed.change_and_check(test_bed.writer, index % kLeadingSetId + 1);
  };
  write_alone();
  expect_code(simulation.run_task(test_bed.other_writer.client.unlink(
                  test_bed.find_name_on_set(test_bed.directory_id, kLaggingSetId))),
              ErrorCode::kNotFound, "unlink");
  test_bed.expect_same_time(test_bed.reader);

  write_alone();
  const std::int64_t change_time = test_bed.read_status(test_bed.writer).change_time;
  test_bed.run_call(
      test_bed.other_writer.client.set_attributes(test_bed.directory_id, {.permissions = 0700}));
  expect_true(test_bed.read_status(test_bed.writer).change_time > change_time,
              "the change time lacks a change of the mode");

  write_alone();
  if (simulation.get_random().generate_bool()) {
    for (const Node* node : test_bed.get_cluster().list_members(kLeadingSetId))
      simulation.get_network().isolate(node->get_address());
  }
  test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  simulation.get_network().heal();
  test_bed.expect_later_time(test_bed.writer);
  test_bed.expect_same_time(test_bed.reader);
}

// The recall cannot read one set's clock, but no entry changes.
void run_failed_change_after_sole_writer(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.acquire_writer_lease();
  if (simulation.get_random().generate_bool())
    test_bed.run_call(
        test_bed.writer.client.set_attributes(test_bed.directory_id, {.modification_time = 1000}));
  const std::int64_t expected_time = test_bed.read_status(test_bed.writer).modification_time;
  simulation.run_for(2s);
  for (const Node* node : test_bed.get_cluster().list_members(kLeadingSetId))
    simulation.get_network().isolate(node->get_address());
  const Location missing_name = test_bed.find_name_on_set(test_bed.directory_id, kLaggingSetId);
  expect_code(simulation.run_task(test_bed.other_writer.client.unlink(missing_name)), ErrorCode::kNotFound,
              "unlink");
  simulation.get_network().heal();
  expect_true(test_bed.read_status(test_bed.reader).modification_time == expected_time,
              "a failed unlink changed the modification time");
}

// The writer's last timestamp is further ahead of the home's clock than the recall takes to start, and the
// set that issued it is down.
void run_recall_without_leading_set(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.acquire_writer_lease();
  // Some seeds also exceed the timestamps that the lease covers.
  if (simulation.get_seed() % 4 == 3) {
    for (Node* node : test_bed.get_cluster().list_members(kLeadingSetId))
      node->machine.get_process().get_loop().set_wall_clock_offset(20s);
    simulation.run_for(2s);
  }
  test_bed.change_and_check(test_bed.writer, kLeadingSetId);
  for (const Node* node : test_bed.get_cluster().list_members(kLeadingSetId))
    simulation.get_network().isolate(node->get_address());
  Client& client = test_bed.other_writer.client;
  const Location name = test_bed.find_name_on_set(test_bed.directory_id, kLaggingSetId);
  const bool changes_entry = simulation.get_seed() % 4 >= 2;
  if (changes_entry) {
    test_bed.run_call(client.create(name, {}));
  } else if (simulation.get_seed() % 4 == 0) {
    expect_code(simulation.run_task(client.unlink(name)), ErrorCode::kNotFound, "unlink");
  } else {
    test_bed.run_call(client.set_attributes(test_bed.directory_id, {.permissions = 0700}));
  }
  simulation.get_network().heal();
  if (changes_entry) test_bed.expect_later_time(test_bed.reader);
  test_bed.expect_same_time(test_bed.reader);
}

// The polls name only the second writer, whose request to attach has not reached the home. The first writer
// misses every recall.
void run_acquisition_for_second_writer(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.acquire_writer_lease();
  simulation.run_for(10s);
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(Request::kFetchDirectory); });
  const auto creation = ShareTestBed::start_call(test_bed.other_writer,
                                                 test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  gate.expect_packet();
  test_bed.expect_same_time(test_bed.writer, kCallsPerLease);
  simulation.get_network().isolate("writer");
  for (int index = 0; index < kCallsPerLease; ++index) test_bed.expect_same_time(test_bed.reader);
  simulation.run_for(50ms);
  gate.release();
  test_bed.wait_for_call(creation);
  simulation.get_network().heal();
  test_bed.expect_later_time(test_bed.writer);
}

void run_overlapping_changes_of_sole_writer(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.acquire_writer_lease();
  test_bed.change_and_check(test_bed.writer, kLaggingSetId);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(Request::kExecute) && packet.request.set_id() == kLaggingSetId;
  });
  const auto creation =
      ShareTestBed::start_call(test_bed.writer, test_bed.create_entry(test_bed.writer, kLaggingSetId));
  gate.expect_packet();
  test_bed.change_and_check(test_bed.writer, kLeadingSetId);
  gate.release();
  test_bed.wait_for_call(creation);
  test_bed.expect_later_time(test_bed.writer);
}

// Phases of one writer, of reads and of both, while leaders crash at random moments.
void run_share_leases_across_crashes(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  Cluster& cluster = test_bed.get_cluster();
  auto& random = simulation.get_random();
  Timer crash_timer(test_bed.reader.machine.get_process().get_loop());
  test_bed.expect_later_time(test_bed.reader);
  for (int phase_index = 0; phase_index < 12; ++phase_index) {
    crash_timer.start(random.generate_duration(0s, 100ms), [&] {
      if (Node* leader = cluster.find_leader(random.generate_bool() ? 1 : kLaggingSetId))
        leader->machine.crash();
    });
    const ClientConnection& client = random.generate_bool() ? test_bed.writer : test_bed.other_writer;
    const bool is_writing = random.generate_bool();
    for (int index = 0; index < 3 * kCallsPerLease; ++index) {
      if (is_writing) test_bed.change_and_check(client, test_bed.choose_set());
      test_bed.expect_same_time(random.generate_bool() ? client : test_bed.reader, 2);
    }
    cluster.start_all_nodes();
    simulation.run_for(random.generate_duration(2s, 6s));
  }
}

const DirectedScenarios kScenarios{
    {"stat-beside-two-writers", run_stat_beside_two_writers},
    {"change-after-share-lease", run_change_after_share_lease},
    {"change-during-share-lease-acquisition", run_change_during_share_lease_acquisition},
    {"attachment-before-share-lease", run_attachment_before_share_lease},
    {"change-after-sole-writer", run_change_after_sole_writer},
    {"failed-change-after-sole-writer", run_failed_change_after_sole_writer},
    {"recall-without-leading-set", run_recall_without_leading_set},
    {"acquisition-for-second-writer", run_acquisition_for_second_writer},
    {"overlapping-changes-of-sole-writer", run_overlapping_changes_of_sole_writer},
    {"share-leases-across-crashes", run_share_leases_across_crashes}};

}  // namespace
}  // namespace shoal::simulation
