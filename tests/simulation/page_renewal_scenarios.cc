// A set delays the renewals of a page lease, because it commits nothing and has an overdue proposal.
#include "client/cache/page_lease.h"
#include "rpc/frame.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

void run_page_renewal_in_commit_stall(Simulation& simulation) {
  constexpr std::size_t kDroppedSize = 8 * kKiB;
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.controller.replacement_delay = 10min;
  TestBed test_bed(simulation, options, kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const auto pin_page = [](PageLease& lease, std::uint64_t offset) {
    return lease.pin_pages(get_pages(offset, 1), PageLease::Purpose::kWritableFill);
  };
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

const DirectedScenarios kScenarios{{"page-renewal-in-commit-stall", run_page_renewal_in_commit_stall}};

}  // namespace
}  // namespace shoal::simulation
