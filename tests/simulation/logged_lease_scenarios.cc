// Leases whose holders the log names: their cost, their inheritance, and their recall and revocation.
#include "client/cache/file_cache.h"
#include "client/cache/file_watches.h"
#include "client/cache/proxy_caller.h"
#include "simulation/failure.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

// Less than the wait for unknown watchers, on any clock.
constexpr Duration kMaxUndelayedDuration = 600ms;

// An open file, of which a client caches the size.
class WatchedFile final : public FileCache, public std::enable_shared_from_this<WatchedFile> {
 public:
  WatchedFile(Client& client, InodeId inode_id)
      : client_(client), inode_id_(inode_id), file_(client.open_file(inode_id)) {}

  static WatchedFile& open_file(Simulation& simulation, const ClientConnection& connection,
                                InodeId inode_id) {
    const auto file = std::make_shared<WatchedFile>(connection.client, inode_id);
    expect_value(simulation.run_task(connection.client.get_watches().start_watch(inode_id, file, {})),
                 "watch");
    return *connection.machine.get_process().emplace<std::shared_ptr<WatchedFile>>(file);
  }
  void close_file() {
    client_.get_watches().stop_watch(inode_id_);
    file_.reset();
  }

  Task<Status> write_content(std::string content) { return file_->write(0, Bytes(std::move(content))); }
  [[nodiscard]] bool is_valid() const { return client_.get_router().get_loop().now() < expiry_time_; }
  void expect_size(std::uint64_t size) const {
    expect_true(!is_valid() || attributes_.size == size,
                "a watcher has an outdated size: size={} expected={}", attributes_.size, size);
  }

  void add_attributes(const Attributes& attributes) override {
    if (attributes.version >= attributes_.version) attributes_ = attributes;
  }
  Task<> wait_until_applied() override { co_return; }
  [[nodiscard]] bool has_unapplied_attributes() const override { return false; }
  void add_content(std::uint64_t /*version*/, Bytes /*content*/) override {}
  void extend_watch(MonotonicTime expiry_time) override { expiry_time_ = expiry_time + kSizeGracePeriod; }
  Task<> remove_pages(PageRanges /*pages*/) override { co_return; }

 private:
  Client& client_;
  InodeId inode_id_;
  std::unique_ptr<OpenFile> file_;
  Attributes attributes_;
  MonotonicTime expiry_time_;
};

class LeaseTestBed : public TestBed {
 public:
  explicit LeaseTestBed(Simulation& simulation)
      : TestBed(simulation, generate_cluster_options(simulation, 1, kNeverWideningThreshold), kNoWorkers) {
    holder.client.get_watches().enable_creation_watches();
  }

  auto run_call(auto call) { return expect_value(get_simulation().run_task(std::move(call)), "a call"); }
  WatchedFile& create_held_file() {
    inode_id = run_call(holder.client.create(location, {})).inode_id;
    return WatchedFile::open_file(get_simulation(), holder, inode_id);
  }
  WatchedFile& open_existing_file() {
    inode_id = create_unrecorded_file();
    return WatchedFile::open_file(get_simulation(), holder, inode_id);
  }
  void write_content(std::string content) {
    run_call(get_client().open_file(inode_id)->write(0, Bytes(std::move(content))));
  }
  std::string read_content() {
    return std::string(run_call(get_client().open_file(inode_id)->read(0, 64)).view());
  }
  // The first request finds the leader.
  void expect_undelayed_call(Client& client, const std::function<void()>& call) {
    run_call(client.get_attributes(inode_id));
    const Duration start_time = get_simulation().now();
    call();
    const Duration duration = get_simulation().now() - start_time;
    expect_true(duration < kMaxUndelayedDuration, "a write took {} ms", duration / 1ms);
  }

  const ClientConnection holder = connect_client("holder");
  const Location location{create_unrecorded_directory(), "file.tmp"};
  InodeId inode_id = 0;
};

void run_requests_of_publish(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  const SetTraffic traffic(simulation, [](const SetPacket& packet) {
    expect_true(!packet.request.has_renew_leases() && !packet.request.has_read_chunk() &&
                    !packet.request.has_acknowledge_recall(),
                "a publish caused {}", packet.request.ShortDebugString());
    return 0s;
  });
  WatchedFile& file = test_bed.create_held_file();
  test_bed.run_call(file.write_content("content"));
  file.close_file();
  test_bed.run_call(
      test_bed.holder.client.rename(test_bed.location, {test_bed.location.directory_id, "file"}));
  simulation.run_for(5s);
  simulation.get_network().isolate("holder");
  test_bed.expect_undelayed_call(test_bed.get_client(), [&] { test_bed.write_content("changed"); });
}

void run_renewals_of_many_watches(Simulation& simulation) {
  constexpr int kPeriodCount = 20;
  LeaseTestBed test_bed(simulation);
  std::vector<WatchedFile*> files(100);
  for (WatchedFile*& file : files) file = &test_bed.open_existing_file();
  simulation.run_for(3s);
  int request_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    expect_true(!packet.request.has_watch_interest(), "the watch of an unchanged file was requested again");
    request_count += static_cast<int>(packet.is_request(pb::SetRequest::kRenewLeases));
    return 0s;
  });
  simulation.run_for(kPeriodCount * kLeaseRenewalPeriod);
  expect_true(request_count <= kPeriodCount * 5 / 4, "{} periods had {} renewals", kPeriodCount,
              request_count);
  expect_true(std::ranges::all_of(files, &WatchedFile::is_valid), "a watch has expired");
}

// A successor waits only for a watcher that its log names, and that does not answer.
void run_writer_across_takeover(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  WatchedFile& file =
      simulation.get_random().generate_bool() ? test_bed.create_held_file() : test_bed.open_existing_file();
  simulation.run_for(2s);
  test_bed.run_call(file.write_content("1"));
  const ClientConnection watcher = test_bed.connect_client("watcher");
  const WatchedFile& watched_file = WatchedFile::open_file(simulation, watcher, test_bed.inode_id);
  const bool is_cut_off = simulation.get_random().generate_bool();
  if (is_cut_off) {
    simulation.get_network().isolate("watcher");
  } else {
    simulation.run_for(2 * kLeaseRenewalPeriod);
  }
  move_file_authority(test_bed, test_bed.inode_id);
  const auto extend_file = [&] { test_bed.run_call(file.write_content("12")); };
  if (is_cut_off) {
    extend_file();
  } else {
    // The successor may be the restarted leader, which has no connection to the watcher.
    test_bed.run_call(watcher.client.get_attributes(test_bed.inode_id));
    test_bed.expect_undelayed_call(test_bed.holder.client, extend_file);
  }
  watched_file.expect_size(2);
}

void run_unlogged_watch_across_handover(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  simulation.run_for(5s);
  const WatchedFile& file = test_bed.open_existing_file();
  Cluster& cluster = test_bed.get_cluster();
  Node& leader = *cluster.find_leader(1);
  Cluster::stop_node(leader, [] {});
  simulation.run_until([&] { return cluster.find_leader(1) != nullptr && cluster.find_leader(1) != &leader; },
                       1min);
  test_bed.expect_undelayed_call(test_bed.get_client(), [&] { test_bed.write_content("1"); });
  file.expect_size(1);
}

// The write comes when the successor has forgotten the watches that were not requested again.
void run_write_long_after_takeover(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  const WatchedFile& file = test_bed.open_existing_file();
  simulation.run_for(3s);
  move_file_authority(test_bed, test_bed.inode_id);
  simulation.run_for(4 * kLongWatchTerm);
  test_bed.write_content("1");
  expect_true(file.is_valid(), "the watch has expired");
  file.expect_size(1);
}

// The watcher learns of the handoff only from a late renewal at the source, and cannot reach the destination.
void run_renewal_at_former_owner(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  Cluster& cluster = test_bed.get_cluster();
  const WatchedFile& file = test_bed.open_existing_file();
  simulation.run_for(simulation.get_random().generate_duration(3s, 4s));
  bool is_handed_off = false;
  // The source is not removed before the destination's reply arrives.
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    const pb::ImportBatch& batch = packet.request.import_batch();
    is_handed_off |=
        batch.has_handoff() && SlotSet(batch.move().slots()).contains(get_slot(test_bed.inode_id));
    return is_handed_off && packet.is_reply(pb::SetRequest::kImportBatch) ? 2s : 0s;
  });
  const NodeList source_nodes = cluster.list_members(1);
  test_bed.run_call(cluster.add_servers(1, 0));
  for (const Node* node : cluster.list_nodes()) {
    if (std::ranges::count(source_nodes, node) == 0)
      simulation.get_network().block_link("holder", node->get_address());
  }
  test_bed.run_call(cluster.drain_set(1));
  expect_true(simulation.run_until([&] { return is_handed_off; }, 5min), "the file's slot did not move");
  test_bed.holder.machine.get_process().get_loop().pause();
  simulation.run_for(kLeaseRenewalPeriod);
  test_bed.holder.machine.get_process().get_loop().resume();
  test_bed.write_content("1");
  file.expect_size(1);
}

void run_release_after_next_watch(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kRenewLeases); });
  test_bed.create_held_file().close_file();
  gate.expect_packet();
  gate.open();
  const WatchedFile& file = WatchedFile::open_file(simulation, test_bed.holder, test_bed.inode_id);
  simulation.run_for(kLeaseRenewalPeriod);
  gate.release();
  simulation.run_for(kLeaseRenewalPeriod);
  move_file_authority(test_bed, test_bed.inode_id);
  test_bed.write_content("1");
  file.expect_size(1);
}

// The second reader's lease needs its own log entry, although the file is marked already.
void run_second_reader_across_takeover(Simulation& simulation) {
  LeaseTestBed test_bed(simulation);
  WatchedFile& file = test_bed.create_held_file();
  const auto acquire_lease = [&](const std::string& name) {
    const ClientConnection reader = test_bed.connect_client(name);
    for (int count = 0;
         test_bed.run_call(reader.client.get_attributes(test_bed.inode_id)).lease.lease.expired(); ++count) {
      expect_true(count < 100, "repeated reads got no lease");
      simulation.run_for(20ms);
    }
    return reader;
  };
  const ClientConnection first_reader = acquire_lease("first");
  const ClientConnection second_reader = acquire_lease("second");
  simulation.get_network().isolate("second");
  move_file_authority(test_bed, test_bed.inode_id);
  test_bed.run_call(first_reader.client.lookup(test_bed.location));
  test_bed.run_call(file.write_content("1"));
  simulation.get_network().heal();
  expect_true(test_bed.run_call(second_reader.client.get_attributes(test_bed.inode_id)).size == 1,
              "a reader saw an outdated size");
}

// The holder has open files on the two sets that are not its proxy.
class HeartbeatTestBed : public TestBed {
 public:
  explicit HeartbeatTestBed(Simulation& simulation)
      : TestBed(simulation, generate_cluster_options(simulation, 3), kNoWorkers) {
    const InodeId directory_id = create_unrecorded_directory();
    for (SetId index = 0; index < 10; ++index) {
      locations.push_back(find_name_on_set(directory_id, (proxy_id + index % 2) % 3 + 1));
      inode_ids.push_back(
          expect_value(simulation.run_task(get_client().create(locations.back(), {})), "create").inode_id);
      files.push_back(&WatchedFile::open_file(simulation, holder, inode_ids.back()));
    }
    simulation.run_for(10s);
  }

  void expect_valid_watches(Duration duration) {
    const auto has_expired_watch = [&] { return !std::ranges::all_of(files, &WatchedFile::is_valid); };
    expect_true(!get_simulation().run_until(has_expired_watch, duration), "a watch has expired");
  }
  void extend_first_file() {
    Client& writer = connect_client("writer", 15s).client;
    expect_value(get_simulation().run_task(writer.open_file(inode_ids.front())->write(0, Bytes("1"))),
                 "a write");
    files.front()->expect_size(1);
  }

  const ClientConnection holder = connect_client("holder");
  const SetId proxy_id = find_owner(ProxyCaller::get_candidate_slot(holder.client.get_id(), 0));
  const SetId first_owner_id = proxy_id % 3 + 1;
  std::vector<Location> locations;
  std::vector<InodeId> inode_ids;
  std::vector<WatchedFile*> files;
};

void run_heartbeat_of_open_files(Simulation& simulation) {
  constexpr int kPeriodCount = 100;
  HeartbeatTestBed test_bed(simulation);
  expect_value(simulation.run_task(test_bed.get_client().unlink(test_bed.locations.front())), "unlink");
  test_bed.expect_valid_watches(5s);
  int request_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    request_count +=
        static_cast<int>(packet.packet.get_source() == "holder" && !packet.request.has_report_closed_files());
    return 0s;
  });
  test_bed.expect_valid_watches(kPeriodCount * kLeaseRenewalPeriod);
  expect_true(request_count <= kPeriodCount * 3 / 2, "{} periods had {} requests", kPeriodCount,
              request_count);
  expect_value(simulation.run_task(test_bed.files.front()->write_content("1")), "writing an unlinked file");
}

void run_heartbeat_without_proxy(Simulation& simulation) {
  HeartbeatTestBed test_bed(simulation);
  for (Node* node : test_bed.get_cluster().list_members(test_bed.proxy_id)) node->machine.lose_power();
  test_bed.expect_valid_watches(70s);
}

// The first owner gets no request from the holder, and no relay request.
void run_heartbeat_without_owner(Simulation& simulation) {
  HeartbeatTestBed test_bed(simulation);
  for (const Node* node : test_bed.get_cluster().list_members(test_bed.first_owner_id))
    simulation.get_network().block_link(node->get_address(), "holder");
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
    if (packet.request.set_id() == test_bed.first_owner_id && packet.request.has_renew_leases())
      return std::nullopt;
    return 0s;
  });
  test_bed.extend_first_file();
}

// The first owner can reach the holder only through the proxy, which carries no recall.
void run_heartbeat_of_cut_off_holder(Simulation& simulation) {
  HeartbeatTestBed test_bed(simulation);
  expect_value(simulation.run_task(test_bed.holder.client.get_watches().acquire_page_permit(
                   test_bed.inode_ids.front(), pb::PagePermit::ALL_PAGES)),
               "a page permit");
  for (const Node* node : test_bed.get_cluster().list_members(test_bed.first_owner_id)) {
    simulation.get_network().block_link(node->get_address(), "holder");
    simulation.get_network().block_link("holder", node->get_address());
  }
  test_bed.expect_valid_watches(5s);
  test_bed.extend_first_file();
}

const DirectedScenarios kScenarios{
    {"requests-of-publish", run_requests_of_publish},
    {"heartbeat-of-open-files", run_heartbeat_of_open_files},
    {"heartbeat-without-proxy", run_heartbeat_without_proxy},
    {"heartbeat-without-owner", run_heartbeat_without_owner},
    {"heartbeat-of-cut-off-holder", run_heartbeat_of_cut_off_holder},
    {"renewals-of-many-watches", run_renewals_of_many_watches},
    {"writer-across-takeover", run_writer_across_takeover},
    {"unlogged-watch-across-handover", run_unlogged_watch_across_handover},
    {"write-long-after-takeover", run_write_long_after_takeover},
    {"renewal-at-former-owner", run_renewal_at_former_owner},
    {"release-after-next-watch", run_release_after_next_watch},
    {"second-reader-across-takeover", run_second_reader_across_takeover},
};

}  // namespace
}  // namespace shoal::simulation
