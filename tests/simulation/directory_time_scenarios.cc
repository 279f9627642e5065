// The times of Client::complete_times have every change that has returned, and never go back.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

Task<Result<Attributes>> fetch_status(Client& client, InodeId directory_id) {
  SHOAL_CO_ASSIGN(Attributes attributes, co_await client.get_attributes(directory_id));
  co_return co_await client.complete_times(std::move(attributes));
}

// Each set has its own writer, so no writer carries one set's clock to another.
void run_exact_directory_times(Simulation& simulation) {
  constexpr SetId kSetCount = 3;
  TestBed test_bed(simulation, generate_cluster_options(simulation, kSetCount), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const auto [location, directory_id] = test_bed.create_directory_on_set(1);
  Client& reader = test_bed.connect_client("reader").client;
  std::int64_t last_time = 0;
  const auto read_time = [&] {
    return expect_value(simulation.run_task(fetch_status(reader, directory_id)), "stat").modification_time;
  };
  const auto expect_later_time = [&](std::string_view change) {
    const std::int64_t time = read_time();
    expect_true(time > std::exchange(last_time, time), "the modification time lacks {}", change);
  };
  std::vector<ClientConnection> writers;
  for (SetId set_id = 1; set_id <= kSetCount; ++set_id)
    writers.push_back(test_bed.connect_client(fmt::format("writer{}", set_id)));
  std::vector<Location> names;
  for (SetId index = 0; index < 4 * kSetCount; ++index) {
    names.push_back(test_bed.find_name_on_set(directory_id, index % kSetCount + 1));
    test_bed.wait_for_return(test_bed.start_operation(
        writers[index % kSetCount],
        {.type = OperationType::kCreate, .location = names.back(), .file_type = S_IFREG}));
    expect_later_time("a create");
  }
  simulation.run_for(2s);
  expect_true(read_time() == last_time, "the modification time changed without a change");

  for (std::size_t index = 1; index < names.size(); index += kSetCount)
    test_bed.expect_success({.type = OperationType::kUnlink, .location = names[index]});
  expect_code(simulation.run_task(test_bed.get_client().remove_directory(location)), ErrorCode::kNotEmpty,
              "rmdir");
  expect_later_time("the unlinks before a failed rmdir");

  test_bed.create_file(test_bed.find_name_on_set(directory_id, kSetCount));
  expect_value(simulation.run_task(cluster.drain_set(kSetCount)), "draining a set");
  expect_later_time("the create on a drained set");
  test_bed.verify_convergence();
}

// No report or poll of a drained set reaches the directory's home.
void run_unreported_directory_time(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId directory_id = test_bed.create_directory_on_set(1).second;
  const SetTraffic traffic(simulation, [](const SetPacket& packet) -> std::optional<Duration> {
    if (packet.is_request(pb::SetRequest::kTouchDirectories) && packet.request.has_slots())
      return std::nullopt;
    return 0s;
  });
  const InodeId file_id = test_bed.create_file(test_bed.find_name_on_set(directory_id, 2));
  expect_value(simulation.run_task(test_bed.get_cluster().drain_set(2)), "draining a set");
  simulation.run_for(1min);
  Client& reader = test_bed.connect_client("reader").client;
  const auto read_time = [&](InodeId inode_id) {
    return expect_value(simulation.run_task(fetch_status(reader, inode_id)), "stat").modification_time;
  };
  expect_true(read_time(directory_id) == read_time(file_id),
              "the modification time lacks a drained set's create");
}

// The source of a rename is prepared, and its decision cannot be fetched until it is aborted.
void run_undecided_directory_time(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  const Location source{create_unrecorded_directory_on_set(test_bed, 1), "source"};
  const Location destination{create_unrecorded_directory_on_set(test_bed, 2), "destination"};
  const InodeId file_id =
      expect_value(simulation.run_task(test_bed.get_client().create(source, {})), "create").inode_id;
  Client& renamer = test_bed.connect_client("renamer", 5s).client;
  Client& reader = test_bed.connect_client("reader", 20s).client;
  const auto read_times = [&] {
    return std::pair(expect_value(simulation.run_task(fetch_status(reader, source.directory_id)), "stat")
                         .modification_time,
                     expect_value(simulation.run_task(fetch_status(reader, file_id)), "stat").change_time);
  };
  auto expected_times = read_times();
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) -> std::optional<Duration> {
      if (packet.is_request(pb::SetRequest::kRecoverTransaction) ||
          packet.is_request(pb::SetRequest::kExecute))
        return std::nullopt;
      return 0s;
    });
    expect_code(simulation.run_task(renamer.rename(source, destination, RenameMode::kReplace)),
                ErrorCode::kTimeout, "rename");
    expected_times.first = read_times().first;
  }
  simulation.run_for(1min);
  expect_true(read_times() == expected_times,
              "an abort changed the directory's time, or its rename changed the file's");
  test_bed.verify_convergence();
}

// Each step takes 1 s, so the move outlasts the age at which a first attempt counts as abandoned.
void run_slow_directory_move(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  Client& client = test_bed.get_client();
  const auto create_directory = [&](const Location& location) {
    return expect_value(simulation.run_task(client.create(location, {.mode = S_IFDIR})), "mkdir").inode_id;
  };
  const Location source{test_bed.create_unrecorded_directory(), "source"};
  create_directory(source);
  Location destination{source.directory_id, "child"};
  for (int depth = 0; depth < 10; ++depth) destination.directory_id = create_directory(destination);
  const SetTraffic traffic(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kPrepare) ? 1s : 0s;
  });
  expect_value(simulation.run_task(client.rename(source, destination, RenameMode::kReplace)), "rename");
}

const DirectedScenarios kScenarios{{"exact-directory-times", run_exact_directory_times},
                                   {"unreported-directory-time", run_unreported_directory_time},
                                   {"undecided-directory-time", run_undecided_directory_time},
                                   {"slow-directory-move", run_slow_directory_move}};

}  // namespace
}  // namespace shoal::simulation
