#include "server/directories/directory_widener.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;
using Request = pb::SetRequest;

SetPacketPredicate match_pull(InodeId directory_id, SetId set_id) {
  return [=](const SetPacket& packet) {
    return packet.is_request(Request::kPullEntries) && packet.request.pull_entries() == directory_id &&
           packet.request.set_id() == set_id;
  };
}

bool is_wide(TestBed& test_bed, InodeId directory_id) {
  bool is_wide = false;
  const SetTraffic traffic(test_bed.get_simulation(), [&](const SetPacket& packet) {
    is_wide |= packet.request.describe_directory_share() == directory_id;
    return 0s;
  });
  const std::unique_ptr<DirectoryStream> stream = test_bed.get_client().open_directory(directory_id);
  expect_value(test_bed.get_simulation().run_task(stream->read_page()), "read_page");
  return is_wide;
}

// A set receives a copy of a widening directory's entries after one of them has been removed: after the
// widening, or with `aborts_attempt` between the copy's attempt and the next.
void run_late_copy(Simulation& simulation, bool aborts_attempt) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, 2), kNoWorkers);
  const InodeId directory_id = test_bed.create_directory_on_set(1).second;
  const Location location = test_bed.find_name_on_set(directory_id, 2);
  PacketGate gate(simulation, match_pull(directory_id, 2));
  test_bed.create_file(location);
  test_bed.create_file({directory_id, "second"});
  gate.expect_packet();
  // The pull is repeated, and the first repetition gets its entries late.
  gate.set_predicate([](const SetPacket& packet) { return packet.is_reply(Request::kFetchDirectory); });
  const std::vector<simulator::Packet> pulls = gate.take_packets();
  simulator::Packet repetition = pulls.front();
  repetition.call_id = 0;
  gate.send_packets({repetition});
  gate.expect_packet();
  gate.open();
  if (!aborts_attempt) gate.send_packets(pulls);
  test_bed.expect_success({.type = kUnlink, .location = location});
  if (aborts_attempt) {
    gate.send_packets(pulls);
    simulation.run_for(1s);
  }
  gate.release();
  simulation.run_for(1s);
  test_bed.verify_convergence();
}

// Set 2 falls silent during the freeze. The directory goes on changing, which outdates the copy of set 3.
void run_stalled_widening(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3, 3), kNoWorkers);
  const auto [location, directory_id] = test_bed.create_directory_on_set(1);
  std::vector<Location> files;
  for (const SetId set_id : {3, 3, 2, 2}) files.push_back(test_bed.find_name_on_set(directory_id, set_id));
  {
    PacketGate gate(simulation, match_pull(directory_id, 2));
    for (std::size_t index = 0; index < 3; ++index) test_bed.create_file(files[index]);
    gate.expect_packet();
    const Operation& unlink = test_bed.expect_success({.type = kUnlink, .location = files[0]});
    expect_true(unlink.return_time - unlink.call_time < 1s, "the freeze delayed {}", unlink.describe());
    test_bed.expect_success({.type = kRename, .location = files[1], .destination = files[3]});
    test_bed.run_operation({.type = kRemoveDirectory, .location = location});
    if (simulation.get_random().generate_bool()) {
      test_bed.get_cluster().find_leader(1)->machine.crash();
      test_bed.get_cluster().start_all_nodes();
    }
    test_bed.expect_success({.type = kList, .inode_id = directory_id});
    gate.release();
  }
  simulation.run_for(15s);
  expect_true(is_wide(test_bed, directory_id), "directory {} was not widened after the abort", directory_id);
  test_bed.verify_convergence();
}

// The copies of an aborted attempt do not outlive their directory.
void run_removal_after_aborted_widening(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3, 2), kNoWorkers);
  const auto [location, directory_id] = test_bed.create_directory_on_set(1);
  const std::array files{test_bed.find_name_on_set(directory_id, 2),
                         test_bed.find_name_on_set(directory_id, 3)};
  const ClientConnection remover = test_bed.connect_client("remover");
  PacketGate gate(simulation, match_pull(directory_id, 2));
  for (const Location& file : files) test_bed.create_file(file);
  gate.expect_packet();
  for (const Location& file : files) test_bed.expect_success({.type = kUnlink, .location = file});
  const Operation& removal =
      test_bed.start_operation(remover, {.type = kRemoveDirectory, .location = location});
  simulation.run_for(1s);
  gate.release();
  test_bed.wait_for_return(removal);
  test_bed.verify_convergence();
}

// Each of `clients` creates one file in a new directory at once. Returns how many inodes are not in its home
// slot.
std::size_t count_spread_files(TestBed& test_bed, const std::vector<Client*>& clients) {
  Simulation& simulation = test_bed.get_simulation();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  std::size_t spread_count = 0;
  std::size_t finished_count = 0;
  const auto create_file = [&](std::size_t index) -> Task<> {
    const Attributes file = expect_value(
        co_await clients[index]->create({directory_id, fmt::format("file{}", index)}, {}), "create");
    if (get_slot(file.inode_id) != get_slot(directory_id)) ++spread_count;
    ++finished_count;
  };
  {
    // The gate removes the differences between the clients' connections.
    PacketGate gate(simulation, [](const SetPacket& packet) { return packet.is_request(Request::kExecute); });
    TaskScope tasks;
    for (std::size_t index = 0; index < clients.size(); ++index) tasks.spawn(create_file(index));
    simulation.run_for(100ms);
    gate.release();
    expect_true(simulation.run_until([&] { return finished_count == clients.size(); }, 1min),
                "only {} creations finished", finished_count);
  }
  return spread_count;
}

void run_contended_directory(Simulation& simulation) {
  constexpr std::size_t kClientCount = 4 * DirectoryWidener::kContendingSessionCount;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  std::vector<Client*> clients(kClientCount, &test_bed.get_client());
  expect_true(count_spread_files(test_bed, clients) == 0, "one session widened a small directory");
  for (std::size_t index = 0; index < kClientCount; ++index) {
    clients[index] = &test_bed.connect_client(fmt::format("creator{}", index)).client;
  }
  const std::size_t spread_count = count_spread_files(test_bed, clients);
  expect_true(spread_count > kClientCount / 2, "only {} of {} files were created after the widening",
              spread_count, kClientCount);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"late-widening-copy", [](Simulation& simulation) { run_late_copy(simulation, false); }},
    {"late-copy-of-aborted-widening", [](Simulation& simulation) { run_late_copy(simulation, true); }},
    {"stalled-widening", run_stalled_widening},
    {"removal-after-aborted-widening", run_removal_after_aborted_widening},
    {"contended-directory", run_contended_directory}};

}  // namespace
}  // namespace shoal::simulation
