// Once an eviction has returned, its client answers no call and changes nothing, and others get its files.
#include "client/cache/page_lease.h"
#include "client/locks/file_locks.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"
#include "tools/admin/activity_survey.h"
#include "tools/admin/client_eviction.h"

namespace shoal::simulation {
namespace {

Router& start_administrator(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  simulator::Process& process = simulation.add_machine("evictor", Role::kAdministrator).start_process();
  auto& layout = process.emplace<VolumeLayout>(
      expect_value(simulation.run_task(test_bed.get_cluster().get_admin().fetch_layout()), "fetch_layout"));
  return process.emplace<Router>(process.get_transport(), layout, RouterOptions());
}

void run_eviction(TestBed& test_bed, const Client& client) {
  expect_value(
      test_bed.get_simulation().run_task(evict_client(start_administrator(test_bed), client.get_id())),
      "the eviction");
}

template <typename T>
Task<> store_status(Task<Result<T>> task, std::optional<Status>& status) {
  status = to_status(co_await task);
}

Status wait_for_status(Simulation& simulation, const std::optional<Status>& status) {
  static_cast<void>(simulation.run_until([&] { return status.has_value(); }, TestBed::kOperationTimeout));
  return status.value_or(ErrorCode::kTimeout);
}

std::string read_content(TestBed& test_bed, InodeId inode_id) {
  const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
  return std::string(expect_value(test_bed.get_simulation().run_task(file->read(0, 64)), "read").view());
}

// The file then contains "ab".
std::unique_ptr<OpenFile> open_and_append(Simulation& simulation, Client& client, InodeId inode_id) {
  std::unique_ptr<OpenFile> file = client.open_file(inode_id);
  for (const char* content : {"a", "b"})
    expect_value(simulation.run_task(file->append(Bytes(content))), "append");
  return file;
}

// By the seed: nothing, a failover, a power loss of every server, or a handoff of every slot of set 1.
void move_authority(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  const std::uint64_t choice = simulation.get_seed() % 4;
  if (choice == 1) {
    cluster.find_leader(1)->machine.crash();
  } else if (choice == 2) {
    for (Node* node : cluster.list_nodes()) node->machine.lose_power();
  } else if (choice == 3) {
    expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
    expect_value(simulation.run_task(cluster.drain_set(1)), "draining a set");
  }
  cluster.start_all_nodes();
}

void run_evicted_reader(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  Client& reader = test_bed.connect_client("reader").client;
  // The lease reaches its longest term.
  for (int index = 0; index < 1400; ++index) {
    simulation.run_for(100ms);
    expect_value(simulation.run_task(reader.get_permissions(directory_id)), "get_permissions");
  }
  simulation.get_network().isolate("reader");
  run_eviction(test_bed, reader);
  simulation.get_network().heal();
  expect_code(simulation.run_task(reader.get_permissions(directory_id)), ErrorCode::kEvicted,
              "a read of the evicted client");
  test_bed.verify_convergence();
}

void run_evicted_holder(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  Router& router = start_administrator(test_bed);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  Client& holder = test_bed.connect_client("holder").client;
  const auto count_locks = [&] {
    const ClientSummary summary = simulation.run_task(survey_activity(router, true)).clients[holder.get_id()];
    return summary.lock_count;
  };
  {
    pb::FileLock lock;
    lock.set_is_exclusive(true);
    lock.set_end(UINT64_MAX);
    const auto locks = holder.open_locks(inode_id);
    expect_value(simulation.run_task(locks->try_lock(lock)), "the holder's lock");
    const std::unique_ptr<OpenFile> file = open_and_append(simulation, holder, inode_id);
    expect_true(count_locks() == 1, "the survey lacks the lock");
    simulation.get_network().isolate("holder");

    std::optional<Status> eviction;
    std::optional<Status> late_append;
    TaskScope scope;
    scope.spawn(store_status(evict_client(router, holder.get_id()), eviction));
    // The first and the last delay coincide with the two rounds of requests.
    simulation.run_for(simulation.get_random().choose_value<Duration>({0s, 1440ms, 2880ms}) +
                       simulation.get_random().generate_below(10) * 1ms);
    move_authority(test_bed);
    expect_value(wait_for_status(simulation, eviction), "the eviction");

    scope.spawn(store_status(file->append(Bytes("late")), late_append));
    expect_true(count_locks() == 0, "the evicted client has kept a lock");
    const auto contender = test_bed.get_client().open_locks(inode_id);
    expect_value(simulation.run_task(contender->try_lock(lock)), "the contender's lock");
    simulation.get_network().heal();
    expect_code(wait_for_status(simulation, late_append), ErrorCode::kEvicted,
                "an append of the evicted client");
    expect_true(read_content(test_bed, inode_id) == "ab", "a write of the evicted client was saved");
  }
  test_bed.verify_convergence();
}

void run_evicted_mapper(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  Client& mapper = test_bed.connect_client("mapper").client;
  {
    const auto lease = mapper.get_page_lease(inode_id);
    const PageLease::Pin pin = expect_value(
        simulation.run_task(lease->pin_pages(get_pages(0, 1), PageLease::Purpose::kWritableFill)),
        "pin_pages");
    run_eviction(test_bed, mapper);
    const Duration start_time = simulation.now();
    const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
    expect_value(simulation.run_task(file->write(0, Bytes("content"))), "write");
    expect_true(simulation.now() - start_time < 2s, "the write waited for the evicted client's page lease");
  }
  test_bed.verify_convergence();
}

// The client learns of its eviction only from a new leader or owner.
void run_evicted_client_returns(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const Location location{test_bed.create_unrecorded_directory(), "late"};
  Client& client = test_bed.connect_client("evicted").client;
  run_eviction(test_bed, client);
  move_authority(test_bed);
  simulation.run_for(10s);
  test_bed.get_cluster().wait_until_healthy();
  simulation.run_for(10s);
  expect_code(simulation.run_task(simulation.get_random().generate_bool(0.5) ? client.create(location, {})
                                                                             : client.lookup(location)),
              ErrorCode::kEvicted, "a call of the evicted client");
  expect_code(simulation.run_task(test_bed.get_client().lookup(location)), ErrorCode::kNotFound, "lookup");
  test_bed.verify_convergence();
}

// The leader has accepted the write before the eviction, and proposes it after a lease has expired.
void run_eviction_of_waiting_write(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  Client& writer = test_bed.connect_client("writer").client;
  {
    const auto leased_file = open_and_append(simulation, test_bed.connect_client("holder").client, inode_id);
    for (int index = 0; index < 1000; ++index) {
      simulation.run_for(50ms);
      expect_value(simulation.run_task(leased_file->read(0, 2)), "acquiring a read lease");
    }
    simulation.get_network().isolate("holder");
    const std::unique_ptr<OpenFile> file = writer.open_file(inode_id);
    std::optional<Status> write;
    TaskScope scope;
    scope.spawn(store_status(file->write(0, Bytes("late")), write));
    simulation.run_for(20ms);
    expect_true(!write, "the write did not wait for the lease");
    run_eviction(test_bed, writer);
    simulation.get_network().heal();
    expect_true(read_content(test_bed, inode_id) == "ab", "a write of the evicted client was saved");
    expect_code(wait_for_status(simulation, write), ErrorCode::kEvicted, "the waiting write");
  }
  test_bed.verify_convergence();
}

// A step has taken effect, its reply is lost, and the repeated request is refused.
void run_eviction_during_rename(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  const Location source = test_bed.find_name_on_set(directory_id, 1);
  const Location destination = test_bed.find_name_on_set(directory_id, 2);
  expect_value(simulation.run_task(test_bed.get_client().create(source, {})), "create");
  Client& client = test_bed.connect_client("evicted").client;
  expect_code(simulation.run_task(client.lookup(destination)), ErrorCode::kNotFound, "lookup");
  // A client that knows the inode prepares both steps at once.
  const bool is_parallel = simulation.get_seed() % 3 == 0;
  static_cast<void>(
      simulation.run_task(client.lookup(is_parallel ? source : test_bed.find_name_on_set(directory_id, 1))));
  {
    const auto operation =
        simulation.get_seed() % 3 == 1 ? pb::SetRequest::kExecute : pb::SetRequest::kPrepare;
    PacketGate gate(simulation, [operation](const SetPacket& packet) { return packet.is_reply(operation); });
    std::optional<Status> rename;
    TaskScope scope;
    scope.spawn(store_status(client.rename(source, destination), rename));
    gate.expect_packet();
    run_eviction(test_bed, client);
    gate.open();
    expect_code(wait_for_status(simulation, rename), ErrorCode::kEvicted, "the rename");
  }
  const auto has_entry = [&](const Location& location) {
    return static_cast<bool>(simulation.run_task(test_bed.get_client().lookup(location)));
  };
  expect_true(has_entry(source) != has_entry(destination), "the rename has left both names or neither");
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"evicted-reader", run_evicted_reader},
                                   {"evicted-holder", run_evicted_holder},
                                   {"evicted-mapper", run_evicted_mapper},
                                   {"evicted-client-returns", run_evicted_client_returns},
                                   {"eviction-of-waiting-write", run_eviction_of_waiting_write},
                                   {"eviction-during-rename", run_eviction_during_rename}};

}  // namespace
}  // namespace shoal::simulation
