// A directory that many clients change does not load its home.
#include "client/cache/proxy_caller.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

// By the seed: nothing, a failover of every set, a power loss of every machine, or the move of the home.
void disturb_servers(TestBed& test_bed, InodeId directory_id) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  const std::uint64_t choice = simulation.get_seed() % 4;
  if (choice == 0) return;
  if (choice == 1) {
    for (SetId set_id = 1; set_id <= cluster.get_options().set_count; ++set_id)
      cluster.find_leader(set_id)->machine.crash();
  } else if (choice == 2) {
    for (Node* node : cluster.list_storage_nodes()) node->machine.lose_power();
  } else {
    expect_value(simulation.run_task(cluster.drain_set(test_bed.find_owner(get_slot(directory_id)))),
                 "draining the home");
  }
  cluster.start_all_nodes();
  simulation.run_for(3s);
  cluster.wait_until_healthy();
}

std::int64_t fetch_modification_time(Simulation& simulation, Client& client, InodeId directory_id) {
  const Attributes directory =
      expect_value(simulation.run_task(client.get_attributes(directory_id)), "getattr");
  return expect_value(simulation.run_task(client.complete_times(directory)), "stat").modification_time;
}

void run_deferred_directory_times(Simulation& simulation) {
  constexpr std::size_t kSetCount = 3;
  TestBed test_bed(simulation, generate_cluster_options(simulation, kSetCount), kNoWorkers);
  const InodeId directory_id = test_bed.create_file({kRootInodeId, "output"}, S_IFDIR);
  Client& reader = test_bed.connect_client("reader").client;
  int file_count = 0;
  const auto create_file = [&] {
    const Location location{directory_id, std::to_string(file_count++)};
    return test_bed
        .expect_success({.type = OperationType::kCreate, .location = location, .file_type = S_IFREG})
        .attributes.modification_time;
  };
  const auto expect_time = [&](std::int64_t time) {
    simulation.run_for(1s);
    const std::int64_t actual_time = fetch_modification_time(simulation, reader, directory_id);
    expect_true(actual_time == time, "a wide directory has the time {}, and its last change {}", actual_time,
                time);
  };
  std::size_t message_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (packet.is_request(pb::SetRequest::kTouchDirectories) ||
        packet.is_request(pb::SetRequest::kLeaseShare))
      ++message_count;
    return 0s;
  });
  for (int index = 0; index < 200; ++index) {
    create_file();
    simulation.run_for(100ms);
  }
  // A first request may try each member of the home.
  expect_true(message_count <= 3 * (kSetCount + 1), "times that nobody read cost {} requests", message_count);

  const std::int64_t deferred_time = create_file();
  disturb_servers(test_bed, directory_id);
  expect_time(deferred_time);
  std::int64_t time = 0;
  for (int index = 0; index < 20; ++index) {
    time = create_file();
    expect_time(time);
  }
  for (int index = 0; index < 5; ++index) expect_time(time);
  message_count = 0;
  for (int index = 0; index < 5; ++index) expect_time(time);
  expect_true(message_count == 0, "the times of a quiet directory cost {} requests", message_count);
  test_bed.verify_convergence();
}

// Returns the file's time.
std::int64_t create_file_on_set(TestBed& test_bed, InodeId directory_id, SetId set_id) {
  const Location location = test_bed.find_name_on_set(directory_id, set_id);
  return test_bed.expect_success({.type = OperationType::kCreate, .location = location, .file_type = S_IFREG})
      .attributes.modification_time;
}

// A proxy leases the times of a directory that is quiet, but whose last change is still deferred. The home's
// leader then fails, and the next change is deferred too.
void run_home_failover_during_deferral(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  Client& reader = test_bed.connect_client("reader").client;
  const SetId proxy_id = test_bed.find_owner(ProxyCaller::get_candidate_slot(reader.get_id(), 0));
  const SetId home_id = proxy_id % 3 + 1;
  const InodeId directory_id = test_bed.create_directory_on_set(home_id).second;
  const auto create_file = [&] { return create_file_on_set(test_bed, directory_id, proxy_id); };
  const auto expect_time = [&](std::int64_t time, Duration delay) {
    simulation.run_for(delay);
    const std::int64_t actual_time = fetch_modification_time(simulation, reader, directory_id);
    expect_true(actual_time == time, "a wide directory's times are outdated after {} ms", delay / 1ms);
  };
  const std::int64_t first_time = create_file();
  for (int index = 0; index < 4; ++index) expect_time(first_time, 2500ms);
  create_file();
  simulation.run_for(1s);
  expect_time(create_file(), 3s);
  test_bed.get_cluster().find_leader(home_id)->machine.crash();
  expect_time(create_file(), 1s);
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// The times are read during the failover of a set that has long deferred a change.
void run_failover_of_deferring_set(Simulation& simulation) {
  constexpr SetId kDeferringSetId = 2;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId directory_id = test_bed.create_directory_on_set(1).second;
  Client& reader = test_bed.connect_client("reader").client;
  std::int64_t time = 0;
  for (int index = 0; index < 2; ++index) {
    time = create_file_on_set(test_bed, directory_id, kDeferringSetId);
    simulation.run_for(30s);
  }
  test_bed.get_cluster().find_leader(kDeferringSetId)->machine.lose_power();
  const std::int64_t actual_time = fetch_modification_time(simulation, reader, directory_id);
  expect_true(actual_time == time, "a wide directory's times lack a change that is 30 s old");
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// Writers that never overlap widen a directory only if there are many.
void run_directory_with_slow_writers(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  const InodeId directory_id = test_bed.create_file({kRootInodeId, "output"}, S_IFDIR);
  const std::size_t writer_count = simulation.get_seed() % 2 == 0 ? 3 : 10;
  std::vector<ClientConnection> writers;
  writers.reserve(writer_count);
  for (std::size_t index = 0; index < writer_count; ++index)
    writers.push_back(test_bed.connect_client(fmt::format("writer{}", index)));
  for (std::size_t index = 0; index < 80; ++index) {
    const Operation create{.type = OperationType::kCreate,
                           .location = {directory_id, std::to_string(index)},
                           .file_type = S_IFREG};
    test_bed.wait_for_return(test_bed.start_operation(writers[index % writer_count], create));
    simulation.run_for(500ms);
  }
  const bool is_wide =
      expect_value(simulation.run_task(test_bed.get_client().get_attributes(directory_id)), "stat").is_wide;
  expect_true(is_wide == (writer_count == 10), "writer_count={} is_wide={}", writer_count, is_wide);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"deferred-directory-times", run_deferred_directory_times},
                                   {"home-failover-during-deferral", run_home_failover_during_deferral},
                                   {"failover-of-deferring-set", run_failover_of_deferring_set},
                                   {"directory-with-slow-writers", run_directory_with_slow_writers}};

}  // namespace
}  // namespace shoal::simulation
