#include <set>

#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;
using Request = pb::SetRequest;

ClusterOptions generate_wide_options(Simulation& simulation, std::size_t set_count) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = set_count;
  options.widening_threshold = 0;
  return options;
}

bool is_page_request(const SetPacket& packet, SetId set_id) {
  return packet.is_request(Request::kListWideDirectory) && packet.request.set_id() == set_id;
}

// A rename from set 1 to set 2 commits between their pages.
void run_listing_with_rename(Simulation& simulation) {
  TestBed test_bed(simulation, generate_wide_options(simulation, 2), kNoWorkers);
  const Location source = test_bed.find_name_on_set(kRootInodeId, 1);
  test_bed.create_file(source);
  const ClientConnection lister = test_bed.connect_client("lister");
  const SetId late_set_id = simulation.get_random().choose_value({1, 2});
  PacketGate gate(simulation, [&](const SetPacket& packet) { return is_page_request(packet, late_set_id); });
  const Operation& listing = test_bed.start_operation(lister, {.type = kList, .inode_id = kRootInodeId});
  gate.expect_packet();
  simulation.run_for(20ms);
  test_bed.expect_success(
      {.type = kRename, .location = source, .destination = test_bed.find_name_on_set(kRootInodeId, 2)});
  if (simulation.get_random().generate_bool()) simulation.run_for(1s);  // Its intent is then resolved.
  gate.release();
  test_bed.wait_for_return(listing);
  test_bed.verify_convergence();
}

// Listing a directory that does not change pins nothing.
void run_listing_without_changes(Simulation& simulation) {
  TestBed test_bed(simulation, generate_wide_options(simulation, 3), kNoWorkers);
  for (const SetId set_id : {1, 2, 3}) test_bed.create_file(test_bed.find_name_on_set(kRootInodeId, set_id));
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(Request::kPinListing); });
  test_bed.expect_success({.type = kList, .inode_id = kRootInodeId});
  gate.release();
  test_bed.verify_convergence();
}

Task<> list_names(Client& client, InodeId directory_id, Promise<std::multiset<std::string>> result) {
  const std::unique_ptr<DirectoryStream> stream = client.open_directory(directory_id);
  std::multiset<std::string> names;
  while (true) {
    const std::vector<DirectoryEntry> page = expect_value(co_await stream->read_page(), "read_page");
    if (page.empty()) break;
    for (const DirectoryEntry& entry : page) names.insert(entry.name);
  }
  result.set_value(std::move(names));
}

// The directory outgrows the listing's estimate, so the listing pins it and needs several pages of each set.
// Before the second pages, entries change, slots move and a leader fails.
void run_listing_across_growth(Simulation& simulation) {
  constexpr int kFileCount = 300;
  TestBed test_bed(simulation, generate_wide_options(simulation, 2), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  Client& client = test_bed.get_client();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  const ClientConnection lister = test_bed.connect_client("lister");
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(Request::kListWideDirectory); });
  const Promise<std::multiset<std::string>> listed_names(lister.machine.get_process().get_loop());
  lister.machine.get_process().spawn(list_names(lister.client, directory_id, listed_names));
  gate.expect_packet();

  std::multiset<std::string> names;
  for (int index = 0; index < kFileCount; ++index) {
    const Location location{directory_id, *names.insert(fmt::format("file{}", index))};
    expect_value(simulation.run_task(client.create(location, {})), "create");
  }
  gate.set_predicate([](const SetPacket& packet) {
    return packet.is_request(Request::kListWideDirectory) && packet.request.list_wide_directory().has_start();
  });
  gate.send_packets(gate.take_packets());
  gate.expect_packet();

  for (int index = 0; index < kFileCount; index += 3) {
    const Location source{directory_id, fmt::format("file{}", index)};
    expect_value(simulation.run_task(client.rename(source, {directory_id, source.name + "-renamed"})),
                 "rename");
  }
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  cluster.wait_until_healthy();
  cluster.find_leader(1)->machine.crash();
  cluster.start_all_nodes();
  gate.release();
  const std::multiset<std::string> actual_names = simulation.run_task(listed_names.get_future());
  expect_true(actual_names == names, "the listing has {} names, which are not the {} pinned ones",
              actual_names.size(), names.size());
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"listing-with-rename", run_listing_with_rename},
                                   {"listing-without-changes", run_listing_without_changes},
                                   {"listing-across-growth", run_listing_across_growth}};

}  // namespace
}  // namespace shoal::simulation
