#include "simulation/share_test_bed.h"

#include "simulation/bulk_operations.h"
#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

ClusterOptions generate_options(Simulation& simulation, Duration clock_error, std::size_t set_count) {
  ClusterOptions options = generate_cluster_options(simulation, set_count);
  if (clock_error == 0s) options.has_clock_drift = false;
  return options;
}

}  // namespace

ShareTestBed::ShareTestBed(Simulation& simulation, Duration clock_error, std::size_t set_count)
    : TestBed(simulation, generate_options(simulation, clock_error, set_count), kNoWorkers),
      directory_id(create_unrecorded_directory_on_set(*this, 1)),
      reader(connect_client("reader")),
      writer(connect_client("writer")),
      other_writer(connect_client("other")) {
  for (Node* node : get_cluster().list_nodes())
    node->machine.get_process().get_loop().set_wall_clock_offset(0s);
  for (Node* node : get_cluster().list_members(kLeadingSetId))
    node->machine.get_process().get_loop().set_wall_clock_offset(clock_error);
  simulation.run_for(5s);
}

Attributes ShareTestBed::run_call(Task<Result<Attributes>> call) {
  return expect_value(get_simulation().run_task(std::move(call)), "a call");
}

std::shared_ptr<bool> ShareTestBed::start_call(const ClientConnection& connection,
                                               Task<Result<Attributes>> call) {
  const auto await_call = [](Task<Result<Attributes>> task, std::shared_ptr<bool> has_succeeded) -> Task<> {
    const Result<Attributes> result = co_await task;
    *has_succeeded = static_cast<bool>(result);
  };
  auto has_succeeded = std::make_shared<bool>();
  connection.machine.get_process().spawn(await_call(std::move(call), has_succeeded));
  return has_succeeded;
}

void ShareTestBed::wait_for_call(const std::shared_ptr<bool>& has_succeeded) {
  expect_true(get_simulation().run_until([&] { return *has_succeeded; }, 1min), "a call did not succeed");
}

void ShareTestBed::isolate_set(SetId set_id) {
  for (const Node* node : get_cluster().list_members(set_id))
    get_simulation().get_network().isolate(node->get_address());
}

Task<Result<Attributes>> ShareTestBed::create_entry(const ClientConnection& connection, SetId set_id) {
  return connection.client.create(find_name_on_set(directory_id, set_id), {});
}

Attributes ShareTestBed::read_status(const ClientConnection& connection) {
  return run_call(connection.client.complete_times(run_call(connection.client.get_attributes(directory_id))));
}

void ShareTestBed::expect_later_time(const ClientConnection& connection) {
  const std::int64_t time = read_status(connection).modification_time;
  expect_true(time > std::exchange(last_time_, time), "the modification time lacks a change");
}

void ShareTestBed::expect_same_time(const ClientConnection& connection, int call_count) {
  for (int index = 0; index < call_count; ++index) {
    if (index != 0) get_simulation().run_for(20ms);
    expect_true(read_status(connection).modification_time == last_time_,
                "the modification time changed without a change");
  }
}

void ShareTestBed::change_and_check(const ClientConnection& connection, SetId set_id) {
  run_call(create_entry(connection, set_id));
  expect_later_time(connection);
}

void ShareTestBed::acquire_read_lease(const ClientConnection& connection) {
  for (int count = 0; !connection.client.has_leased_attributes(directory_id); ++count) {
    expect_true(count < 1000, "repeated calls got no read lease");
    get_simulation().run_for(10ms);
    read_status(connection);
  }
}

void ShareTestBed::acquire_writer_lease() {
  get_simulation().run_for(3s);
  read_status(writer);
  for (int index = 0; index < 2; ++index) change_and_check(writer, choose_set());
  acquire_read_lease(writer);
}

SetId ShareTestBed::choose_set() {
  return get_simulation().get_random().generate_bool() ? kLaggingSetId : kLeadingSetId;
}

}  // namespace shoal::simulation
