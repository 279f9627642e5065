// A narrow directory that grows to several pages, because another set is down.
#include "protocol/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

constexpr std::size_t kFileCount = 3 * kEntryPageSize;
// A name of 5 bytes, an inode id and a type, with their tags.
constexpr std::size_t kMaxBytesPerEntry = 24;

ClusterOptions generate_options(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2, 1000);
  options.storage.memory_bytes = 8 * kMiB;
  options.storage.index_flush_log_bytes = 4 * kMiB;
  return options;
}

class LargeDirectory {
 public:
  // Set 2 is down afterwards.
  explicit LargeDirectory(TestBed& test_bed)
      : test_bed_(test_bed), id_(create_unrecorded_directory_on_set(test_bed, 1)) {
    fail_set(test_bed, 2);
    add_files(kFileCount);
  }

  void add_files(std::size_t file_count) {
    run_in_bulk(test_bed_, file_count, [this](std::size_t /*index*/) -> Task<Status> {
      const Location location{id_, *names_.insert(fmt::format("{:05}", created_count_++)).first};
      co_return to_status(co_await test_bed_.get_client().create(location, {}));
    });
  }

  void remove_files(std::size_t file_count) {
    run_in_bulk(test_bed_, file_count, [this](std::size_t /*index*/) {
      return test_bed_.get_client().unlink({id_, names_.extract(names_.begin()).value()});
    });
  }

  // Expects that a listing shows the present entries, although `change` runs after its first page.
  void expect_snapshot(absl::FunctionRef<void()> change) {
    const std::set<std::string> expected_names = names_;
    const std::unique_ptr<DirectoryStream> stream = test_bed_.get_client().open_directory(id_);
    std::set<std::string> listed_names;
    read_names(test_bed_, *stream, listed_names, 1);
    change();
    read_names(test_bed_, *stream, listed_names);
    expect_true(listed_names == expected_names, "a listing of {} names differs from the {} expected",
                listed_names.size(), expected_names.size());
  }

  void wait_until_wide() {
    Simulation& simulation = test_bed_.get_simulation();
    Client& client = test_bed_.get_client();
    for (int second_count = 0; second_count < 60; ++second_count) {
      simulation.run_for(1s);
      VolumeLayout layout = client.get_router().get_layout();
      Router router(observer_.machine.get_process().get_transport(), layout, {});
      pb::SetRequest request;
      request.set_list_narrow_directory(id_);
      if (simulation.run_task(router.call_slot(get_slot(id_), request)).get_code() ==
          ErrorCode::kDirectoryIsWide)
        return;
    }
    fail_scenario("directory {} with {} entries was not widened", id_, names_.size());
  }

  // The observer still takes the directory for narrow, so it asks the home first.
  void expect_rename_is_visible() {
    const Location location{id_, *names_.begin()};
    Simulation& simulation = test_bed_.get_simulation();
    expect_value(simulation.run_task(test_bed_.get_client().rename(location, {id_, "moved"})), "rename");
    names_.erase(location.name);
    names_.insert("moved");
    expect_code(simulation.run_task(observer_.client.lookup(location)), ErrorCode::kNotFound,
                "looking up a former name");
  }

  void verify_and_clear() {
    expect_snapshot([] {});
    test_bed_.get_cluster().wait_until_healthy();
    test_bed_.get_cluster().expect_clean_fsck();
    remove_files(names_.size());
    test_bed_.verify_convergence();
  }

 private:
  TestBed& test_bed_;
  ClientConnection observer_ = test_bed_.connect_client("observer");
  InodeId id_;
  std::set<std::string> names_;
  std::size_t created_count_ = 0;
};

void run_growth_during_outage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  LargeDirectory directory(test_bed);
  std::size_t max_reply_size = 0;
  {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      if (!packet.packet.is_to_server() && !packet.request.has_scan_records())
        max_reply_size = std::max(max_reply_size, packet.packet.message.body.size());
      return 0s;
    });
    directory.expect_snapshot([&] {
      directory.remove_files(300);
      directory.add_files(300);
      if (simulation.get_random().generate_bool()) cluster.find_leader(1)->machine.lose_power();
      cluster.start_all_nodes();
      directory.wait_until_wide();
      directory.expect_rename_is_visible();
      // The pin, the removed entries and the obsolete ones move with the home.
      if (simulation.get_random().generate_bool())
        expect_value(simulation.run_task(cluster.drain_set(1)), "draining a set");
      simulation.run_for(15s);
      cluster.wait_until_healthy();
      cluster.expect_clean_fsck();
    });
  }
  expect_true(max_reply_size < kEntryPageSize * kMaxBytesPerEntry, "a reply has {} bytes", max_reply_size);
  directory.verify_and_clear();
}

// Set 1 has copied its whole share when the attempt is aborted, and most of those entries are then removed.
void run_aborted_paged_widening(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  LargeDirectory directory(test_bed);
  {
    PacketGate gate(simulation, [](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kPullEntries) && packet.request.set_id() == 2 &&
             packet.request.pull_start().hash() != 0;
    });
    test_bed.get_cluster().start_all_nodes();
    gate.expect_packet();
    directory.remove_files(
        simulation.get_random().choose_value({kFileCount / 10, kFileCount - 100, kFileCount}));
    directory.add_files(simulation.get_random().generate_below(100));
    gate.release();
  }
  directory.wait_until_wide();
  directory.verify_and_clear();
}

const DirectedScenarios kScenarios{{"directory-growth-during-outage", run_growth_during_outage},
                                   {"aborted-paged-widening", run_aborted_paged_widening}};

}  // namespace
}  // namespace shoal::simulation
