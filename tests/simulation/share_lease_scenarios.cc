// A wide directory's exact times under share leases: their cost, and that each change advances them although
// the sets' wall clocks differ.
#include "simulation/failure.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/share_test_bed.h"

namespace shoal::simulation {
namespace {

using Request = pb::SetRequest;

// A directory with shorter leases is polled instead.
constexpr Duration kAcquisitionInterval = 1s;

std::optional<Duration> forbid_acquisitions(const SetPacket& packet) {
  expect_true(!packet.is_request(Request::kLeaseShare) && !packet.is_request(Request::kGetDirectoryTime),
              "a stat under a share lease caused {}", packet.request.ShortDebugString());
  return 0s;
}

void run_stat_beside_two_writers(Simulation& simulation) {
  constexpr int kCallCount = 300;
  ShareTestBed test_bed(simulation);
  // The home's clock is then behind the time that was read.
  for (int index = 0; index < 8; ++index) {
    test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId));
    test_bed.expect_later_time(test_bed.reader);
    test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
    test_bed.expect_later_time(test_bed.reader);
    simulation.run_for(2 * kAcquisitionInterval);
  }
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLaggingSetId));
  int request_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (!packet.is_request(Request::kLeaseShare)) return 0s;
    expect_true(packet.request.set_id() == kLaggingSetId, "a stat asked a set without a change");
    ++request_count;
    return 0s;
  });
  std::vector<std::shared_ptr<bool>> calls(kCallCount);
  for (std::shared_ptr<bool>& call : calls)
    call = ShareTestBed::start_call(test_bed.reader,
                                    test_bed.reader.client.get_attributes(test_bed.directory_id));
  for (const std::shared_ptr<bool>& call : calls) test_bed.wait_for_call(call);
  expect_true(request_count == 1, "{} concurrent calls caused {} requests", kCallCount, request_count);
}

void run_change_after_share_lease(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.change_and_check(test_bed.other_writer, kLaggingSetId);
  test_bed.change_and_check(test_bed.writer, kLeadingSetId);
  test_bed.acquire_read_lease(test_bed.reader);
  move_file_authority(test_bed, test_bed.directory_id);
  {
    const SetTraffic traffic(simulation, forbid_acquisitions);
    test_bed.expect_same_time(test_bed.reader, 50);
  }
  if (simulation.get_random().generate_bool()) simulation.get_network().isolate("reader");
  test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  simulation.get_network().heal();
  test_bed.expect_later_time(test_bed.reader);
}

// Only the former leader or owner knows which sets have attached.
void run_attachment_before_takeover(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.expect_later_time(test_bed.reader);
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLaggingSetId));
  simulation.run_for(2s);
  test_bed.expect_later_time(test_bed.reader);
  test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  // Without the periodic reports, which may have the change.
  const SetTraffic traffic(simulation, [](const SetPacket& packet) {
    return packet.is_request(Request::kTouchDirectories) &&
                   packet.request.touch_directories().set_id() == kLaggingSetId
               ? std::nullopt
               : std::optional<Duration>(0s);
  });
  move_file_authority(test_bed, test_bed.directory_id);
  test_bed.expect_later_time(test_bed.reader);
}

void run_change_during_share_lease_acquisition(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLaggingSetId));
  PacketGate gate(simulation, [](const SetPacket& packet) { return packet.is_reply(Request::kLeaseShare); });
  const auto status_call =
      ShareTestBed::start_call(test_bed.reader, test_bed.reader.client.get_attributes(test_bed.directory_id));
  gate.expect_packet();
  const auto creation =
      ShareTestBed::start_call(test_bed.writer, test_bed.create_entry(test_bed.writer, kLaggingSetId));
  simulation.run_for(100ms);
  gate.release();
  test_bed.wait_for_call(status_call);
  test_bed.wait_for_call(creation);
  test_bed.expect_later_time(test_bed.other_writer);
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLaggingSetId));
  test_bed.expect_later_time(test_bed.other_writer);
}

// The home answers an attachment just before the acquisition, and the set applies it after the lease.
void run_attachment_before_share_lease(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_reply(Request::kFetchDirectory); });
  const auto creation =
      ShareTestBed::start_call(test_bed.writer, test_bed.create_entry(test_bed.writer, kLaggingSetId));
  gate.expect_packet();
  test_bed.expect_later_time(test_bed.reader);
  gate.release();
  test_bed.wait_for_call(creation);
  test_bed.expect_later_time(test_bed.other_writer);
}

void run_change_after_sole_writer(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  const auto write_alone = [&] {
    test_bed.acquire_writer_lease();
    const SetTraffic traffic(simulation, forbid_acquisitions);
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
  test_bed.expect_same_time(test_bed.reader);

  write_alone();
  test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  test_bed.expect_later_time(test_bed.writer);
  test_bed.expect_same_time(test_bed.reader);
}

// The writer's last timestamp is ahead of the home's clock, and the set that issued it is down.
void run_recall_without_leading_set(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  test_bed.acquire_writer_lease();
  test_bed.change_and_check(test_bed.writer, kLeadingSetId);
  test_bed.isolate_set(kLeadingSetId);
  test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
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

// Phases of one writer and of reads, while leaders crash at random moments.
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
    for (int index = 0; index < 24; ++index) {
      if (is_writing) test_bed.change_and_check(client, test_bed.choose_set());
      test_bed.expect_same_time(random.generate_bool() ? client : test_bed.reader, 2);
    }
    cluster.start_all_nodes();
    simulation.run_for(random.generate_duration(3s, 6s));
    test_bed.expect_same_time(test_bed.reader);
  }
}

// The leases are too short, so the home polls, for many calls at once. It acquires one when the changes end.
void run_stat_of_busy_directory(Simulation& simulation) {
  constexpr int kCallCount = 300;
  ShareTestBed test_bed(simulation);
  int acquisition_count = 0;
  int poll_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (packet.request.set_id() != kLaggingSetId) return 0s;
    acquisition_count += static_cast<int>(packet.is_request(Request::kLeaseShare));
    poll_count += static_cast<int>(packet.is_request(Request::kPollShares));
    return 0s;
  });
  for (int index = 0; index < 50; ++index) {
    test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
    test_bed.expect_later_time(test_bed.reader);
    const Attributes file = test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId));
    test_bed.expect_later_time(test_bed.reader);
    expect_true(test_bed.read_status(test_bed.reader).modification_time == file.modification_time,
                "the modification time is not exact");
  }
  expect_true(acquisition_count <= 20, "100 changes caused {} acquisitions", acquisition_count);
  Client& client = test_bed.reader.client;
  const Attributes directory = test_bed.run_call(client.get_attributes(test_bed.directory_id));
  poll_count = 0;
  std::vector<std::shared_ptr<bool>> calls(kCallCount);
  for (std::shared_ptr<bool>& call : calls)
    call = ShareTestBed::start_call(test_bed.reader, client.complete_times(directory));
  for (const std::shared_ptr<bool>& call : calls) test_bed.wait_for_call(call);
  expect_true(poll_count <= kCallCount / 10, "{} concurrent calls caused {} polls", kCallCount, poll_count);
  test_bed.acquire_read_lease(test_bed.reader);
  test_bed.expect_same_time(test_bed.reader);
}

// Each of many busy directories has a caller of stat. A set's polls do not grow with them.
void run_stat_of_many_busy_directories(Simulation& simulation) {
  constexpr int kDirectoryCount = 100;
  constexpr Duration kDuration = 10s;
  ShareTestBed test_bed(simulation);
  int call_count = 0;
  const auto use_directory = [&](InodeId directory_id) -> Task<> {
    for (std::int64_t index = 0, last_time = 0;; ++index) {
      Client& client = index % 2 == 0 ? test_bed.writer.client : test_bed.other_writer.client;
      expect_value(co_await client.create({directory_id, std::to_string(index)}, {}), "create");
      const Attributes directory =
          expect_value(co_await test_bed.reader.client.get_attributes(directory_id), "getattr");
      const std::int64_t time =
          expect_value(co_await test_bed.reader.client.complete_times(directory), "stat").modification_time;
      expect_true(time > std::exchange(last_time, time), "the modification time lacks a change");
      ++call_count;
    }
  };
  std::vector<InodeId> directory_ids(kDirectoryCount);
  for (InodeId& directory_id : directory_ids) directory_id = test_bed.create_unrecorded_directory();
  TaskScope users;
  for (const InodeId directory_id : directory_ids) users.spawn(use_directory(directory_id));
  int poll_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    poll_count +=
        static_cast<int>(packet.is_request(Request::kPollShares) && packet.request.set_id() == kLaggingSetId);
    return 0s;
  });
  simulation.run_for(kDuration);
  expect_true(poll_count <= 80 * (kDuration / 1s) && call_count >= 2 * poll_count,
              "{} calls caused {} polls of one set", call_count, poll_count);
}

void run_set_time_of_wide_directory(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  // After short leases, a read of the attributes acquires none.
  for (int index = 0; index < 6; ++index)
    test_bed.change_and_check(index % 2 == 0 ? test_bed.writer : test_bed.other_writer, kLaggingSetId);
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId));
  test_bed.run_call(
      test_bed.other_writer.client.set_attributes(test_bed.directory_id, {.modification_time = 1000}));
  for (int index = 0; index < 20; ++index) {
    const Location missing_name = test_bed.find_name_on_set(test_bed.directory_id, test_bed.choose_set());
    expect_code(simulation.run_task(test_bed.writer.client.unlink(missing_name)), ErrorCode::kNotFound,
                "unlink");
    expect_true(test_bed.read_status(test_bed.reader).modification_time == 1000,
                "an earlier change replaced the set time");
  }
  const Attributes file = test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  expect_true(test_bed.read_status(test_bed.reader).modification_time == file.modification_time,
              "the set time replaced a later change");
}

// Only stat waits for an attached set that is down, and the outage does not change the times.
void run_directory_times_in_outage(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  const Attributes file = test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId));
  test_bed.isolate_set(kLeadingSetId);
  Client& client = test_bed.reader.client;
  const Attributes directory = test_bed.run_call(client.get_attributes(test_bed.directory_id));
  const auto has_returned = ShareTestBed::start_call(test_bed.reader, client.complete_times(directory));
  simulation.run_for(20s);
  expect_true(!*has_returned, "a stat did not wait for the set that is down");
  simulation.get_network().heal();
  test_bed.wait_for_call(has_returned);
  expect_true(test_bed.read_status(test_bed.reader).modification_time == file.modification_time,
              "the modification time is not exact");
}

// Random changes, growth beyond the size of a copy, and failovers and moves of the home.
void run_listing_of_small_wide_directory(Simulation& simulation) {
  ShareTestBed test_bed(simulation);
  auto& random = simulation.get_random();
  std::set<std::string> names;
  const auto check_listing = [&] {
    const std::unique_ptr<DirectoryStream> stream =
        test_bed.reader.client.open_directory(test_bed.directory_id);
    std::vector<std::string> listed_names;
    for (std::size_t page_size = 1; page_size != 0;) {
      const std::vector<DirectoryEntry> page =
          expect_value(simulation.run_task(stream->read_page()), "readdir");
      for (const DirectoryEntry& entry : page) listed_names.push_back(entry.name);
      page_size = page.size();
    }
    expect_true(std::ranges::is_permutation(listed_names, names), "a listing has other names");
    return listed_names;
  };
  const auto change_entry = [&](std::uint64_t name_index) {
    Client& client = random.generate_bool() ? test_bed.writer.client : test_bed.other_writer.client;
    const Location location{test_bed.directory_id, std::to_string(name_index)};
    if (names.insert(location.name).second) {
      test_bed.run_call(client.create(location, {}));
    } else {
      names.erase(location.name);
      expect_value(simulation.run_task(client.unlink(location)), "unlink");
    }
  };
  for (int round_index = 0; round_index < 60; ++round_index) {
    change_entry(round_index * 7 % 20);
    if (round_index == 20) move_file_authority(test_bed, test_bed.directory_id);
    for (std::uint64_t index = 100; index < 700 && (round_index == 30 || round_index == 35); ++index)
      change_entry(index);
    simulation.run_for(random.generate_duration(0s, 1s));
    const std::vector<std::string> listed_names = check_listing();
    expect_true(check_listing() == listed_names || round_index == 20, "two listings differ in their order");
  }
  simulation.run_for(1min);
  check_listing();
  simulation.run_for(2 * kAcquisitionInterval);
  change_entry(1000);
  int request_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    request_count += static_cast<int>(packet.is_request(Request::kLeaseShare) ||
                                      packet.is_request(Request::kDescribeDirectoryShare));
    return 0s;
  });
  for (int index = 0; index < 10; ++index) check_listing();
  expect_true(request_count == 1, "listings after one change asked {} shares", request_count);
}

const DirectedScenarios kScenarios{
    {"listing-of-small-wide-directory", run_listing_of_small_wide_directory},
    {"stat-of-busy-directory", run_stat_of_busy_directory},
    {"set-time-of-wide-directory", run_set_time_of_wide_directory},
    {"directory-times-in-outage", run_directory_times_in_outage},
    {"stat-of-many-busy-directories", run_stat_of_many_busy_directories},
    {"stat-beside-two-writers", run_stat_beside_two_writers},
    {"change-after-share-lease", run_change_after_share_lease},
    {"attachment-before-takeover", run_attachment_before_takeover},
    {"change-during-share-lease-acquisition", run_change_during_share_lease_acquisition},
    {"attachment-before-share-lease", run_attachment_before_share_lease},
    {"change-after-sole-writer", run_change_after_sole_writer},
    {"recall-without-leading-set", run_recall_without_leading_set},
    {"overlapping-changes-of-sole-writer", run_overlapping_changes_of_sole_writer},
    {"share-leases-across-crashes", run_share_leases_across_crashes}};

}  // namespace
}  // namespace shoal::simulation
