// A set delays the renewals of a live holder's page lease, which must not be fenced.
#include "client/cache/page_lease.h"
#include "rpc/frame.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

Task<Result<PageLease::Pin>> pin_page(PageLease& lease, std::uint64_t offset) {
  return lease.pin_pages(get_pages(offset, 1), PageLease::Purpose::kWritableFill);
}

// The set commits nothing, and has an overdue proposal.
void run_page_renewal_in_commit_stall(Simulation& simulation) {
  constexpr std::size_t kDroppedSize = 8 * kKiB;
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.controller.replacement_delay = 10min;
  TestBed test_bed(simulation, options, kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const std::unique_ptr<OpenFile> file = test_bed.connect_client("writer", 3s).client.open_file(inode_id);
  expect_value(simulation.run_task(file->write(0, Bytes("content"))), "the first write");
  const auto holder = test_bed.connect_client("holder").client.get_page_lease(inode_id);
  const auto contender = test_bed.connect_client("contender").client.get_page_lease(inode_id);
  const PageLease::Pin pin = expect_value(simulation.run_task(pin_page(*holder, 0)), "the holder's pin");
  const std::uint64_t lease_id = holder->get_id();
  expect_value(simulation.run_task(pin_page(*contender, kLeasedPageSize)), "the contender's pin");

  simulation.get_network().set_filter([](const simulator::Packet& packet) -> std::optional<Duration> {
    if (packet.service == Service::kRaft && get_message_size(packet.message) >= kDroppedSize)
      return std::nullopt;
    return 0s;
  });
  expect_code(simulation.run_task(file->write(0, Bytes(std::string(kDroppedSize, 'x')))), ErrorCode::kTimeout,
              "the stalled write");
  simulation.run_for((kMaxMissedPageRenewalCount + 3) * kPageRenewalPeriod);
  TaskScope scope;
  scope.spawn(pin_page(*contender, 0));
  simulation.run_for(2s);
  simulation.get_network().set_filter(nullptr);
  simulation.run_for(10s);
  expect_true(!scope.empty() && holder->get_id() == lease_id, "the live holder's page lease was fenced");
}

// A leader that receives no request hands over, and its successor has no report.
Task<> send_pings(Router& router, SetId set_id) {
  TaskScope calls;
  pb::SetRequest ping;
  ping.mutable_ping();
  while (true) {
    calls.spawn(router.call_set(set_id, ping));
    co_await sleep_for(router.get_loop(), 100ms);
  }
}

enum class PartitionReport { kOfOwnSet, kBeforeQueue };

// The holder cannot release a recalled page, and its renewals name an unreachable set that answers the
// leader. With kOfOwnSet, that is their recipient. With kBeforeQueue, a queue explains the silence that
// follows them.
template <PartitionReport kReport>
void run_false_partition_report(Simulation& simulation) {
  constexpr bool kHasQueue = kReport == PartitionReport::kBeforeQueue;
  constexpr Duration kQueueDelay = 6s;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const SetId own_set_id = test_bed.find_owner(get_slot(inode_id));
  Client& holder_client = test_bed.connect_client("holder").client;
  const auto holder = holder_client.get_page_lease(inode_id);
  const auto contender = test_bed.connect_client("contender").client.get_page_lease(inode_id);
  expect_value(simulation.run_task(pin_page(*contender, kLeasedPageSize)), "the contender's pin");
  const PageLease::Pin pin = expect_value(simulation.run_task(pin_page(*holder, 0)), "the holder's pin");

  pb::SetRequest report;
  report.set_renew_page_lease(inode_id);
  report.set_page_lease_id(holder->get_id());
  report.add_unreachable_set_ids(own_set_id);
  if (kHasQueue) report.add_unreachable_set_ids(3 - own_set_id);
  bool drops_renewals = false;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
    if (!packet.packet.is_to_server()) return 0s;
    if (drops_renewals && packet.request.page_lease_id() == report.page_lease_id() &&
        packet.request.session_id() != 0)
      return std::nullopt;
    return kHasQueue && packet.request.has_expected_arrival_time() ? kQueueDelay : 0s;
  });
  TaskScope load;
  load.spawn(send_pings(holder_client.get_router(), own_set_id));
  load.spawn(send_pings(test_bed.get_client().get_router(), own_set_id));
  simulation.run_for(4 * kQueueDelay);
  drops_renewals = true;
  TaskScope reports;
  TaskScope acquisition;
  for (int index = 0; index < (kHasQueue ? 2 : 2 * kMaxMissedPageRenewalCount); ++index) {
    reports.spawn(holder_client.get_router().call_slot(get_slot(inode_id), report));
    if (index == 0) acquisition.spawn(pin_page(*contender, 0));
    simulation.run_for(kPageRenewalPeriod);
  }
  if (kHasQueue) simulation.run_for(5 * kQueueDelay);
  expect_true(!acquisition.empty(), "the live holder's page lease was fenced");
}

const DirectedScenarios kScenarios{
    {"page-renewal-in-commit-stall", run_page_renewal_in_commit_stall},
    {"partition-report-of-own-set", run_false_partition_report<PartitionReport::kOfOwnSet>},
    {"partition-report-before-queue", run_false_partition_report<PartitionReport::kBeforeQueue>}};

}  // namespace
}  // namespace shoal::simulation
