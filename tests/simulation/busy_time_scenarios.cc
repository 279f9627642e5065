// The times of a wide directory that several clients change and read at a high rate.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/share_test_bed.h"

namespace shoal::simulation {
namespace {

using Request = pb::SetRequest;

// Two clients create files in turn. After each create, `reader` must find another time.
class BusyTestBed : public ShareTestBed {
 public:
  using ShareTestBed::ShareTestBed;

  // Returns the file's time.
  std::int64_t change_directory() {
    const auto set_id = static_cast<SetId>(++change_count_ % get_cluster().get_options().set_count + 1);
    const Attributes file = run_call(create_entry(change_count_ % 2 == 0 ? writer : other_writer, set_id));
    latest_file_time = std::max(latest_file_time, file.modification_time);
    expect_new_time(reader);
    return file.modification_time;
  }
  void change_until_leased() {
    while (!reader.client.has_leased_attributes(directory_id) || !is_busy()) {
      expect_true(change_count_ < 5000, "the directory did not become busy");
      change_directory();
    }
  }
  bool is_busy() { return read_status(reader).modification_time != read_status(reader).modification_time; }
  void expect_final_time() {
    expect_true(!is_busy(), "the times are not final");
    const std::int64_t time = read_status(reader).modification_time;
    expect_true(time == latest_file_time, "the final time is {} ns after the last change",
                time - latest_file_time);
  }

  std::int64_t latest_file_time = 0;

 private:
  int change_count_ = 0;
};

// The reader never sees the files, so only the clocks keep its times from lagging.
void run_busy_directory_times(Simulation& simulation) {
  BusyTestBed test_bed(simulation, /*clock_error=*/0s);
  test_bed.change_until_leased();
  for (int index = 0; index < 100; ++index) {
    const std::int64_t file_time = test_bed.change_directory();
    const std::int64_t time = test_bed.read_status(test_bed.reader).modification_time;
    expect_true(time >= file_time, "the modification time precedes a create by {} ns", file_time - time);
    const Attributes next_file = test_bed.run_call(test_bed.create_entry(test_bed.writer, kLaggingSetId));
    expect_true(time < next_file.modification_time, "the modification time was in the future");
    test_bed.latest_file_time = next_file.modification_time;
  }
  if (simulation.get_random().generate_bool()) {
    simulation.run_task(test_bed.reader.client.wait_for_final_times(test_bed.directory_id));
  } else {
    for (const Duration end_time = simulation.now() + 500ms; simulation.now() < end_time;) {
      test_bed.read_status(test_bed.reader);
      simulation.run_for(2ms);
    }
  }
  test_bed.expect_final_time();
  simulation.run_for(3s);
  test_bed.change_directory();
  test_bed.expect_final_time();
}

void run_cost_of_busy_directory(Simulation& simulation) {
  constexpr Duration kDuration = 4s;
  BusyTestBed test_bed(simulation, /*clock_error=*/0s, /*set_count=*/6);
  test_bed.change_until_leased();
  for (int index = 0; index < 12; ++index) test_bed.change_directory();
  int report_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    expect_true(!packet.is_request(Request::kLeaseShare) && !packet.is_request(Request::kFetchDirectory),
                "a busy directory caused {}", packet.request.ShortDebugString());
    report_count += static_cast<int>(packet.is_request(Request::kReportShareChange));
    return 0s;
  });
  for (const Duration end_time = simulation.now() + kDuration; simulation.now() < end_time;)
    test_bed.change_directory();
  expect_true(report_count <= kDuration / 25ms + 6, "the sets sent {} reports", report_count);
}

// The reader's estimate of the time follows the leading set and the lagging one in turn.
void run_busy_directory_with_wrong_clock(Simulation& simulation) {
  BusyTestBed test_bed(simulation, /*clock_error=*/450ms);
  test_bed.change_until_leased();
  std::int64_t last_time = 0;
  for (int index = 0; index < 100; ++index) {
    test_bed.change_directory();
    const Location missing_name = test_bed.find_name_on_set(test_bed.directory_id, test_bed.choose_set());
    expect_code(simulation.run_task(test_bed.reader.client.lookup(missing_name)), ErrorCode::kNotFound,
                "lookup");
    const std::int64_t time = test_bed.read_status(test_bed.reader).modification_time;
    expect_true(time > std::exchange(last_time, time), "the modification time decreased");
  }
  simulation.run_for(1s);
  test_bed.expect_final_time();
}

// The last change precedes the failover or the move, and the reader keeps its lease if it can.
void run_inherited_busy_directory(Simulation& simulation) {
  BusyTestBed test_bed(simulation, /*clock_error=*/0s);
  test_bed.change_until_leased();
  test_bed.change_directory();
  move_file_authority(test_bed, test_bed.directory_id);
  simulation.run_until(
      [&] {
        return test_bed.get_cluster().find_leader(test_bed.find_owner(get_slot(test_bed.directory_id))) !=
               nullptr;
      },
      1min);
  simulation.run_for(10s);
  test_bed.expect_final_time();
}

void run_set_time_of_busy_directory(Simulation& simulation) {
  BusyTestBed test_bed(simulation);
  if (simulation.get_random().generate_bool()) test_bed.change_until_leased();
  test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId));
  test_bed.run_call(
      test_bed.other_writer.client.set_attributes(test_bed.directory_id, {.modification_time = 1000}));
  const Location missing_name = test_bed.find_name_on_set(test_bed.directory_id, kLaggingSetId);
  expect_code(simulation.run_task(test_bed.writer.client.unlink(missing_name)), ErrorCode::kNotFound,
              "unlink");
  for (int index = 0; index < 20; ++index) {
    expect_true(test_bed.read_status(test_bed.reader).modification_time == 1000,
                "an earlier change replaced the set time");
    simulation.run_for(50ms);
  }
  const Attributes file = test_bed.run_call(test_bed.create_entry(test_bed.other_writer, kLaggingSetId));
  expect_true(test_bed.read_status(test_bed.reader).modification_time == file.modification_time,
              "the set time replaced a later change");
}

// Only stat waits for an attached set that is down, and the outage does not change the times.
void run_directory_times_in_outage(Simulation& simulation) {
  BusyTestBed test_bed(simulation, /*clock_error=*/0s);
  const bool was_busy = simulation.get_random().generate_bool();
  if (was_busy) test_bed.change_until_leased();
  const std::int64_t file_time =
      test_bed.run_call(test_bed.create_entry(test_bed.writer, kLeadingSetId)).modification_time;
  test_bed.isolate_set(kLeadingSetId);
  simulation.run_for(20s);
  Client& client = test_bed.reader.client;
  const Attributes directory = test_bed.run_call(client.get_attributes(test_bed.directory_id));
  const auto has_returned = ShareTestBed::start_call(test_bed.reader, client.complete_times(directory));
  simulation.run_for(10s);
  expect_true(!*has_returned, "a stat did not wait for the set that is down");
  simulation.get_network().heal();
  test_bed.wait_for_call(has_returned);
  const Duration lead(test_bed.read_status(test_bed.reader).modification_time - file_time);
  expect_true(lead == 0s, "the time is {} ns after the last change", lead.count());
}

// The busy state outlasts an outage of the home.
void run_busy_directory_in_outage_of_home(Simulation& simulation) {
  BusyTestBed test_bed(simulation, /*clock_error=*/0s);
  test_bed.change_until_leased();
  const std::int64_t file_time = test_bed.change_directory();
  for (Node* node : test_bed.get_cluster().list_members(1)) node->machine.crash();
  simulation.run_for(1min);
  test_bed.get_cluster().start_all_nodes();
  const Duration lead(test_bed.read_status(test_bed.other_writer).modification_time - file_time);
  expect_true(lead == 0s, "the time is {} ns after the last change", lead.count());
}

void run_failed_changes_of_wide_directory(Simulation& simulation) {
  BusyTestBed test_bed(simulation);
  const Location child = test_bed.find_name_on_set(test_bed.directory_id, kLaggingSetId);
  const InodeId child_id =
      test_bed.run_call(test_bed.writer.client.create(child, {.mode = S_IFDIR})).inode_id;
  test_bed.run_call(test_bed.writer.client.create({child_id, "file"}, {}));
  test_bed.expect_later_time(test_bed.reader);
  for (int index = 0; index < 40; ++index) {
    Client& client = index % 2 == 0 ? test_bed.writer.client : test_bed.other_writer.client;
    expect_code(simulation.run_task(client.remove_directory(child)), ErrorCode::kNotEmpty, "rmdir");
    test_bed.expect_same_time(test_bed.reader);
  }
}

// Bursts of changes and pauses of any length, while leaders crash at random moments.
void run_busy_times_across_crashes(Simulation& simulation) {
  auto& random = simulation.get_random();
  BusyTestBed test_bed(simulation, random.generate_bool() ? 300ms : 0ms);
  Cluster& cluster = test_bed.get_cluster();
  Timer crash_timer(test_bed.reader.machine.get_process().get_loop());
  for (int phase_index = 0; phase_index < 12; ++phase_index) {
    crash_timer.start(random.generate_duration(0s, 1s), [&] {
      if (Node* leader = cluster.find_leader(random.generate_bool() ? 1 : kLaggingSetId))
        leader->machine.crash();
      cluster.start_all_nodes();
    });
    for (int index = 0; index < 30; ++index) test_bed.change_directory();
    simulation.run_for(random.generate_duration(0s, random.generate_bool() ? 600ms : 4s));
  }
  simulation.run_for(10s);
  test_bed.expect_final_time();
}

const DirectedScenarios kScenarios{{"busy-directory-times", run_busy_directory_times},
                                   {"cost-of-busy-directory", run_cost_of_busy_directory},
                                   {"busy-directory-with-wrong-clock", run_busy_directory_with_wrong_clock},
                                   {"inherited-busy-directory", run_inherited_busy_directory},
                                   {"set-time-of-busy-directory", run_set_time_of_busy_directory},
                                   {"directory-times-in-outage", run_directory_times_in_outage},
                                   {"busy-directory-in-outage-of-home", run_busy_directory_in_outage_of_home},
                                   {"failed-changes-of-wide-directory", run_failed_changes_of_wide_directory},
                                   {"busy-times-across-crashes", run_busy_times_across_crashes}};

}  // namespace
}  // namespace shoal::simulation
