// A read-only client keeps renewing a page lease, and releases no page.
#include "client/cache/page_lease.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

void run_stalled_read_only_holder(Simulation& simulation) {
  constexpr Duration kMaxWriteDelay = (2 * kMaxMissedPageRenewalCount + 4) * kPageRenewalPeriod;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  Client& reader =
      test_bed.get_cluster().start_client(simulation.add_machine("reader", Role::kReadOnlyClient), 5min);
  expect_value(simulation.run_task(reader.connect(1min)), "connect");
  {
    const auto pin_page = [&](PageLease& lease, std::uint64_t offset, PageLease::Purpose purpose) {
      return expect_value(simulation.run_task(lease.pin_pages(get_pages(offset, 1), purpose)), "pin_pages");
    };
    const auto mapper_lease = test_bed.connect_client("mapper").client.get_page_lease(inode_id);
    pin_page(*mapper_lease, kLeasedPageSize, PageLease::Purpose::kWritableFill);
    const auto reader_lease = reader.get_page_lease(inode_id);
    PageLease::Pin pin = pin_page(*reader_lease, 0, PageLease::Purpose::kAccess);

    const std::unique_ptr<OpenFile> file = test_bed.connect_client("writer", 1min).client.open_file(inode_id);
    const Duration start_time = simulation.now();
    expect_value(simulation.run_task(file->write(0, Bytes("content"))), "write");
    const Duration delay = simulation.now() - start_time;
    expect_true(delay >= kMaxMissedPageRenewalCount * kPageRenewalPeriod && delay <= kMaxWriteDelay,
                "the write took {} ms", delay / 1ms);

    pin.reset();
    const std::unique_ptr<OpenFile> reader_file = reader.open_file(inode_id);
    expect_true(expect_value(simulation.run_task(reader_file->read(0, 7)), "read").view() == "content",
                "the fenced reader missed the write");
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"stalled-read-only-holder", run_stalled_read_only_holder}};

}  // namespace
}  // namespace shoal::simulation
