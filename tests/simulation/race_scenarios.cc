#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;
using Request = pb::SetRequest;

bool is_commit(const SetPacket& packet) {
  return packet.is_request(Request::kExecute) && packet.request.execute().has_transaction();
}

// Creates a file on set 1, and returns its rename to set 2.
Operation prepare_rename(TestBed& test_bed) {
  const Location source = test_bed.find_name_on_set(kRootInodeId, 1);
  test_bed.create_file(source);
  return {.type = kRename, .location = source, .destination = test_bed.find_name_on_set(kRootInodeId, 2)};
}

// A client that has looked the source up commits in parallel.
ClientConnection connect_renamer(TestBed& test_bed, const Operation& rename, bool is_parallel) {
  const ClientConnection renamer = test_bed.connect_client("renamer");
  if (is_parallel)
    test_bed.wait_for_return(
        test_bed.start_operation(renamer, {.type = kLookup, .location = rename.location}));
  return renamer;
}

// The request that would commit a transaction arrives after a participant has recovered it.
template <bool kIsParallel>
void run_late_commit(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const Operation rename = prepare_rename(test_bed);
  const ClientConnection renamer = connect_renamer(test_bed, rename, kIsParallel);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return kIsParallel ? packet.is_request(Request::kPrepare) && packet.request.set_id() == 2
                       : is_commit(packet);
  });
  const Operation& record = test_bed.start_operation(renamer, rename);
  gate.expect_packet();
  simulation.run_for(10ms);
  test_bed.expect_success({.type = kLookup, .location = rename.location});
  gate.release();
  test_bed.wait_for_return(record);
  test_bed.verify_convergence();
}

// The same request arrives after the record of the abort has expired.
void run_commit_after_abort_expiry(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const Operation rename = prepare_rename(test_bed);
  const ClientConnection renamer = test_bed.connect_client("renamer");
  PacketGate gate(simulation, is_commit);
  test_bed.start_operation(renamer, rename);
  gate.expect_packet();
  simulation.run_for(10ms);
  test_bed.expect_success({.type = kLookup, .location = rename.location});
  simulation.run_for(kRetryRetention + 10min);
  gate.release();
  simulation.run_for(1s);
  test_bed.expect_success({.type = kList, .inode_id = kRootInodeId});
  test_bed.verify_convergence();
}

// A participant learns of a commit only long after it.
template <bool kIsParallel>
void run_late_resolution(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const Operation rename = prepare_rename(test_bed);
  const ClientConnection renamer = connect_renamer(test_bed, rename, kIsParallel);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return (packet.is_request(Request::kResolve) && packet.request.set_id() == 1) ||
           packet.is_request(Request::kRecoverTransaction);
  });
  test_bed.wait_for_return(test_bed.start_operation(renamer, rename));
  simulation.run_for(10ms);
  renamer.machine.crash();
  simulation.run_for(1min);
  test_bed.get_cluster().find_leader(2)->machine.crash();
  test_bed.get_cluster().start_all_nodes();
  gate.open();
  test_bed.run_operation({.type = kLookup, .location = rename.location});
  test_bed.verify_convergence();
}

// A set learns that a wide directory exists after it has confirmed that directory's removal.
void run_late_attachment(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const auto [location, directory_id] = test_bed.create_directory_on_set(1);
  const ClientConnection creator = test_bed.connect_client("creator");
  const Operation create{
      .type = kCreate, .location = test_bed.find_name_on_set(directory_id, 2), .file_type = S_IFREG};
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_reply(Request::kFetchDirectory); });
  const Operation& record = test_bed.start_operation(creator, create);
  gate.expect_packet();
  gate.open();
  test_bed.expect_success({.type = kRemoveDirectory, .location = location});
  gate.release();
  test_bed.wait_for_return(record);
  test_bed.verify_convergence();
}

// The batches of a move arrive again after the destination has changed the data.
void run_repeated_import(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1));
  test_bed.run_burst(20);
  std::vector<simulator::Packet> imports;
  SetTraffic traffic(simulation, [&imports](const SetPacket& packet) {
    if (packet.is_request(Request::kImportBatch)) imports.push_back(packet.packet);
    return 0s;
  });
  Cluster& cluster = test_bed.get_cluster();
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  cluster.wait_until_healthy();
  test_bed.run_burst(20);
  if (simulation.get_random().generate_bool()) {
    expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
    cluster.wait_until_healthy();
  }
  for (const simulator::Packet& packet : imports) traffic.send_packet(packet);
  test_bed.run_burst(20);
  test_bed.verify_convergence();
}

// Starts two renames, and delays their commits until each has prepared all that it can.
std::array<const Operation*, 2> run_overlapping_renames(TestBed& test_bed, Operation first,
                                                        Operation second) {
  Simulation& simulation = test_bed.get_simulation();
  const ClientConnection first_client = test_bed.connect_client("first");
  const ClientConnection second_client = test_bed.connect_client("second");
  PacketGate gate(simulation, is_commit);
  const std::array records{&test_bed.start_operation(first_client, std::move(first)),
                           &test_bed.start_operation(second_client, std::move(second))};
  simulation.run_for(40ms);
  gate.release();
  for (const Operation* record : records) test_bed.wait_for_return(*record);
  return records;
}

void run_opposite_renames(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const Operation rename = prepare_rename(test_bed);
  test_bed.create_file(rename.destination);
  const Operation opposite{.type = kRename, .location = rename.destination, .destination = rename.location};
  for (const Operation* record : run_overlapping_renames(test_bed, rename, opposite)) {
    expect_true(record->return_time - record->call_time < 300ms, "a rename waited for a timeout: {}",
                record->describe());
  }
  test_bed.verify_convergence();
}

// A removal holds a directory's name and waits for its entries. A rename holds an entry and needs the name.
void run_removal_against_rename(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const auto [location, directory_id] = test_bed.create_directory_on_set(1);
  const Location child = test_bed.find_name_on_set(directory_id, 2);
  test_bed.create_file(child, S_IFDIR);
  const ClientConnection remover = test_bed.connect_client("remover");
  const ClientConnection renamer = test_bed.connect_client("renamer");
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(Request::kPrepare) && packet.request.prepare().step_index() == 1;
  });
  const Operation& rename =
      test_bed.start_operation(renamer, {.type = kRename, .location = child, .destination = location});
  gate.expect_packet();
  const Operation& removal =
      test_bed.start_operation(remover, {.type = kRemoveDirectory, .location = location});
  simulation.run_for(20ms);
  gate.release();
  // A waiter aborts its blocker after 250 ms. Two that abort each other can repeat that without end.
  for (const Operation* record : {&rename, &removal}) {
    test_bed.wait_for_return(*record);
    expect_true(record->return_time - record->call_time < 240ms, "a deadlock delayed {}", record->describe());
  }
  test_bed.verify_convergence();
}

// A link holds a file's inode and needs a name. A rename holds that name and updates the inode's change time.
void run_link_against_rename(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  const InodeId inode_id = test_bed.create_file(test_bed.find_name_on_set(kRootInodeId, 1));
  const Location source = test_bed.find_name_on_set(kRootInodeId, 2);
  const Location destination = test_bed.find_name_on_set(kRootInodeId, 3);
  const Operation link_operation{.type = kLink, .location = source, .inode_id = inode_id};
  test_bed.expect_success(link_operation);
  if (simulation.get_random().generate_bool()) test_bed.create_file(destination);
  const ClientConnection linker = test_bed.connect_client("linker");
  const ClientConnection renamer = test_bed.connect_client("renamer");
  simulation.run_for(5s);
  // Both learn that the directory is wide. The linker's clock stays the earlier one, so it does not yield.
  for (const ClientConnection& client : {linker, renamer}) {
    const Location location = test_bed.find_name_on_set(kRootInodeId, 2);
    test_bed.wait_for_return(
        test_bed.start_operation(client, {.type = kCreate, .location = location, .file_type = S_IFREG}));
  }
  PacketGate gate(simulation, is_commit);
  const Operation& link = test_bed.start_operation(linker, link_operation);
  gate.expect_packet();
  const std::vector<simulator::Packet> link_commit = gate.take_packets();
  const Operation& rename = test_bed.start_operation(renamer, {.type = kRename,
                                                               .location = source,
                                                               .destination = destination,
                                                               .rename_mode = RenameMode::kNoReplace});
  gate.expect_packet();
  gate.send_packets(link_commit);
  gate.release();
  // A waiter aborts its blocker after 250 ms.
  for (const Operation* record : {&link, &rename}) {
    test_bed.wait_for_return(*record);
    expect_true(record->return_time - record->call_time < 240ms, "a deadlock delayed {}", record->describe());
  }
  test_bed.verify_convergence();
}

// Each of two directories is moved below the other.
void run_crossing_moves(Simulation& simulation) {
  const std::uint32_t widening_threshold =
      simulation.get_random().choose_value({0U, kNeverWideningThreshold});
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3, widening_threshold), kNoWorkers);
  const auto create_subtree = [&test_bed](const std::string& name) {
    const Location location{test_bed.create_file({kRootInodeId, name}, S_IFDIR), "top"};
    const InodeId middle_id =
        test_bed.create_file({test_bed.create_file(location, S_IFDIR), "middle"}, S_IFDIR);
    return std::pair(location, Location{test_bed.create_file({middle_id, "bottom"}, S_IFDIR), "moved"});
  };
  const auto [first_top, first_bottom] = create_subtree("first");
  const auto [second_top, second_bottom] = create_subtree("second");
  simulation.run_for(1s);
  run_overlapping_renames(test_bed, {.type = kRename, .location = first_top, .destination = second_bottom},
                          {.type = kRename, .location = second_top, .destination = first_bottom});
  test_bed.verify_convergence();
}

// A rename commits between the pages of two sets, on a set whose wall clock lags.
void run_listing_with_lagging_clock(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 3), kNoWorkers);
  const Operation rename = prepare_rename(test_bed);
  const ClientConnection lister = test_bed.connect_client("lister");
  simulation.run_for(3s);
  for (Node* node : test_bed.get_cluster().list_members(3))
    node->machine.get_process().get_loop().set_wall_clock_offset(1min);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(Request::kListWideDirectory) && packet.request.set_id() == 2;
  });
  const Operation& listing = test_bed.start_operation(lister, {.type = kList, .inode_id = kRootInodeId});
  gate.expect_packet();
  // This change makes the listing pin the directory and request the page again.
  test_bed.create_file(test_bed.find_name_on_set(kRootInodeId, 2));
  gate.send_packets(gate.take_packets());
  gate.expect_packet();
  simulation.run_for(20ms);
  test_bed.expect_success(rename);
  gate.release();
  test_bed.wait_for_return(listing);
  test_bed.verify_convergence();
}

// A leader that does not yet know that it was deposed meets a member that has forgotten the later term.
void run_deposed_leader_and_rollback(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.replica.quorum_timeout = 3s;
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  simulator::Network& network = simulation.get_network();
  const ClientConnection late_client = test_bed.connect_client("late");
  NodeList followers = cluster.list_members(1);
  Node* deposed = cluster.find_leader(1);
  std::erase(followers, deposed);
  simulator::DiskImage snapshot = followers[0]->machine.get_disk_image().clone();
  network.isolate(deposed->get_address());
  test_bed.create_file({kRootInodeId, "committed"});

  followers[0]->machine.crash();
  followers[0]->machine.get_disk_image() = std::move(snapshot);
  network.heal();
  network.isolate(followers[1]->get_address());
  cluster.start_node(*followers[0]);
  const Operation& create = test_bed.start_operation(
      late_client, {.type = kCreate, .location = {kRootInodeId, "committed"}, .file_type = S_IFREG});
  simulation.run_for(20s);
  network.heal();
  test_bed.wait_for_return(create);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"late-commit", run_late_commit<false>},
                                   {"late-parallel-commit", run_late_commit<true>},
                                   {"commit-after-abort-expiry", run_commit_after_abort_expiry},
                                   {"late-resolution", run_late_resolution<false>},
                                   {"late-parallel-resolution", run_late_resolution<true>},
                                   {"late-attachment", run_late_attachment},
                                   {"repeated-import", run_repeated_import},
                                   {"opposite-renames", run_opposite_renames},
                                   {"removal-against-rename", run_removal_against_rename},
                                   {"link-against-rename", run_link_against_rename},
                                   {"crossing-moves", run_crossing_moves},
                                   {"listing-with-lagging-clock", run_listing_with_lagging_clock},
                                   {"deposed-leader-and-rollback", run_deposed_leader_and_rollback}};

}  // namespace
}  // namespace shoal::simulation
