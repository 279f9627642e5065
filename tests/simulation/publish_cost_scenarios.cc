// The requests of a publish in a wide directory, which a mount sends under the kernel's directory lock.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

struct PublishTest {
  explicit PublishTest(Simulation& simulation)
      : test_bed(simulation, generate_cluster_options(simulation, 2, /*widening_threshold=*/0), kNoWorkers),
        publisher(test_bed.connect_client("publisher")) {}

  const Operation& run_on_publisher(Operation operation, ErrorCode expected_code = ErrorCode::kOk) {
    const Operation& record =
        test_bed.wait_for_return(test_bed.start_operation(publisher, std::move(operation)));
    expect_true(record.code == expected_code, "unexpected result: {}", record.describe());
    return record;
  }
  [[nodiscard]] std::uint64_t count_requests() const {
    return publisher.client.get_router().get_statistics().request_count;
  }

  TestBed test_bed;
  ClientConnection publisher;
};

// The reader has a short lease or a read lease on the inode. With an odd seed, no resolution arrives.
void run_rename_change_time(Simulation& simulation) {
  PublishTest test(simulation);
  const ClientConnection reader = test.test_bed.connect_client("reader");
  const Location source = test.test_bed.find_name_on_set(kRootInodeId, 1);
  const Location destination = test.test_bed.find_name_on_set(kRootInodeId, 2);
  const InodeId inode_id = test.test_bed.create_file(source);
  test.run_on_publisher({.type = kLookup, .location = source});
  simulation.run_for(2s);
  const auto get_change_time = [&] {
    return expect_value(simulation.run_task(reader.client.get_attributes(inode_id)), "reading attributes")
        .change_time;
  };
  const auto initial_time = get_change_time();
  if (simulation.get_seed() % 3 == 0) {
    for (int index = 0; index < 50; ++index) get_change_time();
  }
  expect_value(simulation.run_task(reader.client.lookup(source)), "looking up the source");
  {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
      expect_true(!packet.is_request(pb::SetRequest::kSetAttributes), "the rename sent set_attributes");
      if (simulation.get_seed() % 2 == 1 && packet.is_request(pb::SetRequest::kResolve)) return std::nullopt;
      return 0s;
    });
    test.run_on_publisher({.type = kRename, .location = source, .destination = destination});
    expect_true(get_change_time() > initial_time, "the rename did not update the change time");
  }
  test.test_bed.verify_convergence();
}

// The leases of the creation have expired before the kernel looks up the two names of the rename.
void run_late_rename_lookups(Simulation& simulation) {
  constexpr int kFileCount = 10;
  PublishTest test(simulation);
  int fetch_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const Location destination{kRootInodeId, std::to_string(index)};
    const Location source{kRootInodeId, destination.name + ".tmp"};
    test.run_on_publisher({.type = kCreate, .location = source, .file_type = S_IFREG});
    simulation.run_for(230ms);
    test.run_on_publisher({.type = kLookup, .location = source});
    const std::uint64_t initial_count = test.count_requests();
    test.run_on_publisher({.type = kLookup, .location = destination}, ErrorCode::kNotFound);
    if (test.count_requests() != initial_count) ++fetch_count;
    test.test_bed.create_file(destination);
    test.run_on_publisher({.type = kLookup, .location = destination});
  }
  expect_true(fetch_count < kFileCount / 2, "final names were not leased: fetch_count={}", fetch_count);
  test.test_bed.verify_convergence();
}

// Another client creates the prefetched name, with an odd index while the prefetch is in progress.
void run_prefetched_missing_name(Simulation& simulation) {
  constexpr int kFileCount = 40;
  PublishTest test(simulation);
  int leased_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const Location location{kRootInodeId, std::to_string(index)};
    test.publisher.client.prefetch_entry(location);
    if (index % 2 == 0) {
      simulation.run_for(15ms);
      const std::uint64_t initial_count = test.count_requests();
      test.run_on_publisher({.type = kLookup, .location = location}, ErrorCode::kNotFound);
      if (test.count_requests() == initial_count) ++leased_count;
    }
    test.test_bed.create_file(location);
    test.run_on_publisher({.type = kLookup, .location = location});
  }
  expect_true(leased_count > kFileCount / 4, "missing names were not leased: leased_count={}", leased_count);
  test.test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"prefetched-missing-name", run_prefetched_missing_name},
                                   {"rename-change-time", run_rename_change_time},
                                   {"late-rename-lookups", run_late_rename_lookups}};

}  // namespace
}  // namespace shoal::simulation
