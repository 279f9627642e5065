// Many clients transfer more file content at once than a server's admission budget.
#include <algorithm>

#include "client/cache/page_lease.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr std::size_t kFileSize = 64 * kKiB;
constexpr std::size_t kBudget = 2 * kFileSize;

ClusterOptions generate_options(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.spare_count = 0;
  options.storage.memory_bytes = 2 * kBudget;
  return options;
}

// Clients that each write one file.
class WriteBurst {
 public:
  // With `shared_inode_id`, all of them write that file.
  WriteBurst(TestBed& test_bed, std::size_t client_count, InodeId shared_inode_id = 0,
             std::size_t file_size = kFileSize)
      : test_bed_(test_bed) {
    for (std::size_t index = 0; index < client_count; ++index) {
      writers_.push_back({test_bed.connect_client(fmt::format("writer{}", index)),
                          shared_inode_id != 0 ? shared_inode_id : test_bed.create_unrecorded_file(),
                          Bytes(fmt::format("{:.<{}}", index, file_size))});
      // The client learns the leader, as it would by creating the file.
      expect_value(
          test_bed.get_simulation().run_task(writers_.back().connection.client.get_attributes(kRootInodeId)),
          "getattr");
    }
  }

  void start_writes() {
    for (const Writer& writer : writers_) writer.connection.machine.get_process().spawn(write_file(writer));
  }

  [[nodiscard]] std::size_t get_finished_count() const { return finished_count_; }

  void wait_for_writes(std::size_t count, Duration timeout) {
    expect_true(test_bed_.get_simulation().run_until([&] { return finished_count_ >= count; }, timeout),
                "expected {} finished writes within {} ms", count, timeout / 1ms);
  }

  // Each client reads another's file, all at once.
  void verify_content() {
    finished_count_ = 0;
    for (std::size_t index = 0; index < writers_.size(); ++index) {
      const ClientConnection& reader = writers_[(index + 1) % writers_.size()].connection;
      reader.machine.get_process().spawn(check_file(reader.client, writers_[index]));
    }
    expect_true(
        test_bed_.get_simulation().run_until([&] { return finished_count_ == writers_.size(); }, 1min),
        "a read did not return");
  }

 private:
  struct Writer {
    ClientConnection connection;
    InodeId inode_id;
    Bytes content;
  };

  Task<> write_file(const Writer& writer) {
    const std::unique_ptr<OpenFile> file = writer.connection.client.open_file(writer.inode_id);
    expect_value(co_await file->write(0, writer.content), "writing a file");
    ++finished_count_;
  }

  Task<> check_file(Client& client, const Writer& writer) {
    const std::unique_ptr<OpenFile> file = client.open_file(writer.inode_id);
    const Result<Bytes> content = co_await file->read(0, kFileSize);
    expect_true(content && *content == writer.content, "wrong content: inode_id={}", writer.inode_id);
    ++finished_count_;
  }

  TestBed& test_bed_;
  std::vector<Writer> writers_;
  std::size_t finished_count_ = 0;
};

// The queue then lasts several attempt timeouts.
void set_high_latency(Simulation& simulation) {
  simulation.get_network().get_conditions() = {.min_latency = 20ms, .max_latency = 20ms};
}

void run_write_burst(Simulation& simulation) {
  constexpr std::size_t kClientCount = 200;
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  WriteBurst burst(test_bed, kClientCount);
  const Address leader = test_bed.get_cluster().find_leader(1)->get_address();
  std::size_t write_count = 0;
  std::size_t reply_count = 0;
  std::size_t leader_probe_count = 0;
  {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      if (packet.request.has_ping() && packet.packet.get_destination() == leader) ++leader_probe_count;
      if (packet.request.has_write_inode()) ++(packet.packet.is_to_server() ? write_count : reply_count);
      expect_true((write_count - reply_count) * kFileSize <= kBudget, "{} writes are in flight",
                  write_count - reply_count);
      return Duration::zero();
    });
    set_high_latency(simulation);
    burst.start_writes();
    burst.wait_for_writes(kClientCount, 1min);
  }
  expect_true(write_count == kClientCount, "{} clients sent {} writes", kClientCount, write_count);
  expect_true(leader_probe_count <= 2 * kClientCount, "the leader received {} probes", leader_probe_count);
  burst.verify_content();
  simulation.get_network().get_conditions() = {};
  test_bed.verify_convergence();
}

// A paused leader keeps its connections, and the queued calls have no timeout.
void run_write_burst_with_paused_leader(Simulation& simulation) {
  constexpr std::size_t kClientCount = 200;
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  WriteBurst burst(test_bed, kClientCount);
  set_high_latency(simulation);
  burst.start_writes();
  burst.wait_for_writes(kClientCount / 2, 1min);
  simulator::SimulatedEventLoop& loop =
      test_bed.get_cluster().find_leader(1)->machine.get_process().get_loop();
  loop.pause();
  simulation.get_network().get_conditions() = {};
  burst.wait_for_writes(burst.get_finished_count() + 10, 1500ms);
  burst.wait_for_writes(kClientCount, 10s);
  loop.resume();
  burst.verify_content();
  test_bed.verify_convergence();
}

// The writes wait for a page lease. Its holder needs budget for its writeback, or is cut off.
template <bool kIsCutOff>
void run_write_burst_on_leased_file(Simulation& simulation) {
  constexpr std::size_t kClientCount = 20;
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  WriteBurst burst(test_bed, kClientCount, inode_id);
  {
    const std::unique_ptr<OpenFile> other_file =
        test_bed.get_client().open_file(test_bed.create_unrecorded_file());
    Client& holder = test_bed.connect_client("holder").client;
    const std::unique_ptr<OpenFile> file = holder.open_file(inode_id);
    // This exceeds a connection's window, so it must be offered.
    const Bytes content(std::string(kBudget, 'h'));
    expect_value(simulation.run_task(file->write(0, content)), "the holder's write");
    const auto lease = holder.get_page_lease(inode_id);
    PageLease::Pin pin = expect_value(
        simulation.run_task(lease->pin_pages(get_pages(0, kBudget), PageLease::Purpose::kWritableFill)),
        "the holder's pin");
    if (kIsCutOff) simulation.get_network().isolate("holder");
    burst.start_writes();
    simulation.run_for(100ms);
    expect_value(simulation.run_task(other_file->write(0, content), 2s), "writing another file");
    if (!kIsCutOff) expect_value(simulation.run_task(file->write_pages(0, content), 2s), "the writeback");
    expect_true(burst.get_finished_count() == 0, "a write did not wait for the page lease");
    pin.reset();
    burst.wait_for_writes(kClientCount, kIsCutOff ? 30s : 2s);
    simulation.get_network().heal();
  }
  test_bed.verify_convergence();
}

enum class QueueEvent : std::uint8_t { kNone, kPausedLeader, kSlotMove };

// A client waits for admission for longer than the grace period of a file that it has open and that is
// unlinked.
template <QueueEvent kEvent>
void run_queued_handle_renewal(Simulation& simulation) {
  constexpr std::size_t kClientCount = 40;
  constexpr int kUnlinkedFileCount = 8;
  constexpr Duration kWriteDelay = 1500ms;
  ClusterOptions options = generate_options(simulation);
  options.storage.memory_bytes = 2 * kFileSize;  // The budget covers one write.
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  WriteBurst burst(test_bed, kClientCount, /*shared_inode_id=*/0, /*file_size=*/48 * kKiB);
  {
    const ClientConnection holder = test_bed.connect_client("holder");
    // Each is in its own directory, so that a rebalance moves some of them.
    std::vector<std::unique_ptr<OpenFile>> unlinked_files;
    for (int index = 0; index < kUnlinkedFileCount; ++index) {
      const Location location{
          test_bed.create_file({kRootInodeId, fmt::format("directory{}", index)}, S_IFDIR), "open"};
      unlinked_files.push_back(holder.client.open_file(test_bed.create_file(location, S_IFREG, "data")));
      simulation.run_for(2 * kHandleRenewalPeriod);
      test_bed.expect_success({.type = OperationType::kUnlink, .location = location});
    }
    const std::unique_ptr<OpenFile> file = holder.client.open_file(test_bed.create_unrecorded_file());

    const Address leader = cluster.find_leader(1)->get_address();
    std::size_t renewal_count = 0;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      if (packet.is_request(pb::SetRequest::kRenewHandles) && packet.packet.get_source() == "holder")
        ++renewal_count;
      const bool is_delayed =
          packet.is_request(pb::SetRequest::kWriteInode) && packet.packet.get_destination() == leader;
      return is_delayed ? kWriteDelay : Duration::zero();
    });
    burst.start_writes();
    simulation.run_for(1s);
    // It is admitted after the smaller writes, and shares the default connection with the renewals.
    const Bytes large_content(std::string(kMinBulkContentSize - 1, 'h'));
    std::optional<Status> write_status;
    const auto write_file = [&]() -> Task<> { write_status = co_await file->write(0, large_content); };
    holder.machine.get_process().spawn(write_file());
    simulation.run_for(2 * kHandleRenewalPeriod);
    expect_true(!write_status, "expected the holder's write to wait for admission");

    simulator::SimulatedEventLoop& leader_loop = cluster.find_leader(1)->machine.get_process().get_loop();
    if (kEvent == QueueEvent::kPausedLeader) leader_loop.pause();
    if (kEvent == QueueEvent::kSlotMove) {
      expect_value(simulation.run_task(cluster.add_set_from_spares()), "adding a set");
    }
    simulation.run_for(kOrphanGracePeriod + 2 * kHandleRenewalPeriod);
    if (kEvent == QueueEvent::kNone) {
      expect_true(!write_status, "expected the holder's write to wait beyond the grace period");
      expect_true(renewal_count == 1, "the waiting holder sent {} renewals", renewal_count);
    }
    burst.wait_for_writes(kClientCount, 1min);
    expect_true(simulation.run_until([&] { return write_status.has_value(); }, 1min),
                "the holder's write did not return");
    expect_value(write_status.value(), "the holder's write");
    if (kEvent == QueueEvent::kPausedLeader) leader_loop.resume();
    // The client's own renewals must have resumed.
    simulation.run_for(2 * kOrphanGracePeriod);
    for (const std::unique_ptr<OpenFile>& unlinked_file : unlinked_files) {
      const Bytes content =
          expect_value(simulation.run_task(unlinked_file->read(0, 8)), "reading an unlinked file");
      expect_true(content.view() == "data", "an unlinked file has wrong content");
    }
  }
  burst.verify_content();
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"write-burst", run_write_burst},
    {"queued-renewal", run_queued_handle_renewal<QueueEvent::kNone>},
    {"queued-renewal-with-paused-leader", run_queued_handle_renewal<QueueEvent::kPausedLeader>},
    {"queued-renewal-with-move", run_queued_handle_renewal<QueueEvent::kSlotMove>},
    {"write-burst-with-paused-leader", run_write_burst_with_paused_leader},
    {"write-burst-on-leased-file", run_write_burst_on_leased_file<false>},
    {"write-burst-with-cut-off-holder", run_write_burst_on_leased_file<true>},
};

}  // namespace
}  // namespace shoal::simulation
