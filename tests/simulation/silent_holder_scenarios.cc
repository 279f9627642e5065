// Failovers do not restart the wait for a client that is cut off, nor shorten it for a live one.
#include "client/cache/page_lease.h"
#include "client/locks/file_locks.h"
#include "protocol/file_lock_rules.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr Duration kFailoverPeriod = 6s;
constexpr int kFailoverCount = 10;

// Returns the time until `is_finished`, or the time of all failovers.
Duration kill_leaders_until(TestBed& test_bed, const std::function<bool()>& is_finished) {
  Duration elapsed{};
  while (!is_finished() && elapsed < kFailoverCount * kFailoverPeriod) {
    test_bed.get_simulation().run_for(100ms);
    elapsed += 100ms;
    if (elapsed % kFailoverPeriod != 0s) continue;
    test_bed.get_cluster().find_leader(1)->machine.crash();
    test_bed.get_cluster().start_all_nodes();
  }
  return elapsed;
}

Task<> acquire_lock(FileLocks& locks, pb::FileLock lock, bool& is_acquired) {
  expect_value(co_await locks.wait_for_lock(std::move(lock), [] { return false; }), "the contender's lock");
  is_acquired = true;
}

void run_lock_holder_through_failovers(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const auto holder = test_bed.connect_client("holder").client.open_locks(inode_id);
  const auto contender = test_bed.connect_client("contender").client.open_locks(inode_id);
  pb::FileLock lock;
  lock.set_is_exclusive(true);
  lock.set_end(UINT64_MAX);
  expect_value(simulation.run_task(holder->try_lock(lock)), "the holder's lock");
  bool is_acquired = false;
  TaskScope scope;
  scope.spawn(acquire_lock(*contender, lock, is_acquired));

  kill_leaders_until(test_bed, [&] { return is_acquired; });
  expect_true(!is_acquired, "a live holder lost its lock");
  simulation.get_network().isolate("holder");
  const Duration delay = kill_leaders_until(test_bed, [&] { return is_acquired; });
  expect_true(kFileLockTimeout * 3 / 4 <= delay && delay <= 2 * kFileLockTimeout,
              "the lock expired after {} ms", delay / 1ms);
}

void run_page_holder_through_failovers(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1), kNoWorkers);
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"}, S_IFREG, "content");
  const auto holder = test_bed.connect_client("holder").client.get_page_lease(inode_id);
  const PageLease::Pin pin =
      expect_value(simulation.run_task(holder->pin_pages(get_pages(0, 1), PageLease::Purpose::kWritableFill)),
                   "the holder's pin");
  simulation.get_network().isolate("holder");
  const Operation& read = test_bed.start_operation(test_bed.connect_client("reader"),
                                                   {.type = kRead, .inode_id = inode_id, .length = 16});
  const Duration delay = kill_leaders_until(test_bed, [&] { return read.has_returned(); });
  expect_true(11s <= delay && delay <= 20s, "the holder was fenced after {} ms", delay / 1ms);
  expect_true(read.content == "content", "wrong result after the fence: {}", read.describe());
}

const DirectedScenarios kScenarios{{"lock-holder-through-failovers", run_lock_holder_through_failovers},
                                   {"page-holder-through-failovers", run_page_holder_through_failovers}};

}  // namespace
}  // namespace shoal::simulation
