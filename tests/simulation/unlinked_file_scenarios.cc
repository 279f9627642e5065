// An open file outlives its unlink and an outage of its holder of under 20 s, however it was opened.
#include "client/cache/file_cache.h"
#include "client/cache/file_watches.h"
#include "client/cache/proxy_caller.h"
#include "protocol/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/proxy_test_bed.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

// Just below the limit in docs/guarantees.md. It must not follow the constants under test.
constexpr Duration kOutageDuration = 19950ms;
constexpr std::size_t kFileSize = 48 * kKiB;

class EmptyCache final : public FileCache {
 public:
  void add_attributes(const Attributes& /*attributes*/) override {}
  Task<> wait_until_applied() override { co_return; }
  [[nodiscard]] bool has_unapplied_attributes() const override { return false; }
  void add_content(std::uint64_t /*version*/, Bytes /*content*/) override {}
  void extend_watch(MonotonicTime /*expiry_time*/) override {}
  Task<> remove_pages(PageRanges /*pages*/) override { co_return; }
};

ClusterOptions generate_options(Simulation& simulation, bool is_volume_small) {
  ClusterOptions options = generate_cluster_options(simulation, 2, kNeverWideningThreshold);
  if (is_volume_small) options.storage.capacity_bytes = 16 * kMiB;
  return options;
}

// A file on set 1, and a client that opens it. Only a small volume frees a closed file of kFileSize early.
class HeldFile {
 public:
  HeldFile(Simulation& simulation, bool is_volume_small)
      : simulation_(simulation),
        test_bed_(simulation, generate_options(simulation, is_volume_small), kNoWorkers) {
    holder_.client.enable_short_leases();
    simulation_.run_for(simulation_.get_random().generate_duration(2s, 2 * kUseRetention));
  }

  void open_under_short_lease() {
    for (int attempt_count = 0; !try_cached_lookup(location_); ++attempt_count)
      expect_true(attempt_count < 4, "a lookup got no short lease");
    open_handle();
  }

  void open_from_batch() {
    const std::array names{"a", "b", "c", "d"};
    for (const char* name : names) create_file({location_.directory_id, name});
    for (int attempt_count = 0; attempt_count < 10; ++attempt_count) {
      simulation_.run_for(3s);
      expect_value(simulation_.run_task(list_directory(holder_.client, location_.directory_id)), "listing");
      for (const char* name : names) try_cached_lookup({location_.directory_id, name});
      if (try_cached_lookup(location_)) return open_handle();
      simulation_.run_for(2 * kUseRetention);
    }
    fail_scenario("a walk did not prefetch the file");
  }

  // The handle is not renewed, and the owner forgets the holder.
  void open_under_proxy_lease() {
    share_file(test_bed_, holder_.client, inode_id_);
    open_with_watch();
    simulation_.run_for(simulation_.get_random().generate_duration(0s, 2 * kUseRetention));
  }

  // As a mount whose kernel has the inode, and sends no lookup.
  void open_with_watch() {
    open_handle();
    expect_value(simulation_.run_task(holder_.client.get_watches().start_watch(inode_id_, cache_, {})),
                 "watch");
  }

  void unlink_file() {
    expect_value(simulation_.run_task(test_bed_.get_client().unlink(location_)), "unlink");
  }

  void start_holder_outage() {
    simulator::SimulatedEventLoop& loop = holder_.machine.get_process().get_loop();
    if (simulation_.get_random().generate_bool()) {
      loop.pause();
      outage_timer_.start(kOutageDuration, [&loop] { loop.resume(); });
    } else {
      simulation_.get_network().isolate("holder");
      outage_timer_.start(kOutageDuration, [this] { simulation_.get_network().heal(); });
    }
  }

  // By the seed: a failover of the owner or the proxy, a handover, a move of the file, or nothing.
  void change_cluster() {
    Cluster& cluster = test_bed_.get_cluster();
    const std::uint64_t choice = simulation_.get_seed() % 6;
    const SetId set_id =
        choice == 1 ? test_bed_.find_owner(ProxyCaller::get_candidate_slot(holder_.client.get_id(), 0)) : 1;
    expect_true(simulation_.run_until([&] { return cluster.find_leader(set_id) != nullptr; }, 1min),
                "set {} has no leader", set_id);
    Node& leader = *cluster.find_leader(set_id);
    if (choice <= 1) {
      leader.machine.crash();
    } else if (choice == 2) {
      Cluster::stop_node(leader, [] {});
    } else if (choice == 3) {
      expect_value(simulation_.run_task(cluster.drain_set(1)), "drain");
      cluster.wait_until_healthy();
    }
  }

  // Only renewals keep the file meanwhile. Another client's read shows that no cache has answered.
  void verify_content() {
    simulation_.run_for(2 * kOrphanGracePeriod);
    expect_value(simulation_.run_task(test_bed_.get_client().get_attributes(inode_id_)),
                 "reading an unlinked file");
    const Bytes content = expect_value(simulation_.run_task(file_->read(0, kFileSize)), "the holder's read");
    expect_true(content.view() == std::string(kFileSize, 'x'), "an unlinked file has wrong content");
    holder_.client.get_watches().stop_watch(inode_id_);
    file_ = nullptr;
    test_bed_.get_cluster().start_all_nodes();
    test_bed_.verify_convergence();
  }

 private:
  InodeId create_file(const Location& location) {
    const NewFile file{.content = Bytes(std::string(kFileSize, 'x'))};
    return expect_value(simulation_.run_task(test_bed_.get_client().create(location, file)), "create")
        .inode_id;
  }

  // Looks `location` up. Returns false if that needed a lookup request.
  bool try_cached_lookup(const Location& location) {
    bool has_sent_lookup = false;
    const SetTraffic traffic(simulation_, [&](const SetPacket& packet) {
      has_sent_lookup |= packet.is_request(pb::SetRequest::kLookup);
      return 0s;
    });
    expect_value(simulation_.run_task(holder_.client.lookup(location)), "lookup");
    return !has_sent_lookup;
  }

  void open_handle() { file_ = holder_.client.open_file(inode_id_); }

  Simulation& simulation_;
  TestBed test_bed_;
  const ClientConnection holder_ = test_bed_.connect_client("holder");
  const Location location_{create_unrecorded_directory_on_set(test_bed_, 1), "file"};
  const InodeId inode_id_ = create_file(location_);
  const std::shared_ptr<FileCache> cache_ = std::make_shared<EmptyCache>();
  std::unique_ptr<OpenFile> file_;
  Timer outage_timer_{test_bed_.get_client().get_router().get_loop()};
};

// The outage begins before the unlink, or after it at any phase of the renewal period.
template <void (HeldFile::*kOpen)()>
void run_holder_outage(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  HeldFile file(simulation, /*is_volume_small=*/random.generate_bool());
  (file.*kOpen)();
  std::vector steps{&HeldFile::start_holder_outage, &HeldFile::change_cluster, &HeldFile::unlink_file};
  while (!steps.empty()) {
    std::swap(steps[random.generate_below(steps.size())], steps.back());
    (file.*steps.back())();
    steps.pop_back();
    simulation.run_for(random.generate_duration(0s, 2 * kHandleRenewalPeriod));
  }
  file.verify_content();
}

// As an open through /proc/self/fd of an O_PATH descriptor. The outage precedes the first renewal.
void run_open_after_unlink(Simulation& simulation) {
  HeldFile file(simulation, /*is_volume_small=*/false);
  file.unlink_file();
  simulation.run_for(kOrphanGracePeriod * 3 / 4);
  file.open_with_watch();
  file.start_holder_outage();
  file.verify_content();
}

const DirectedScenarios kScenarios{
    {"unlink-after-short-lease-open", run_holder_outage<&HeldFile::open_under_short_lease>},
    {"unlink-after-batched-open", run_holder_outage<&HeldFile::open_from_batch>},
    {"unlink-after-proxied-open", run_holder_outage<&HeldFile::open_under_proxy_lease>},
    {"unlink-after-open-without-lookup", run_holder_outage<&HeldFile::open_with_watch>},
    {"open-after-unlink", run_open_after_unlink}};

}  // namespace
}  // namespace shoal::simulation
