// A read has every acknowledged write of a burst, or fails; see state/namespace/open_tail.h.
#include "protocol/lease_terms.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/tail_test_bed.h"

namespace shoal::simulation {
namespace {

// By the seed, the buffered writes are in the first chunk or beyond it.
void cut_off_in_burst(TailTestBed& test_bed) {
  if (test_bed.get_simulation().get_random().generate_bool()) test_bed.write_random_records(12);
  test_bed.buffer_record();
  test_bed.get_simulation().get_network().isolate("writer");
}

void expect_complete(TailTestBed& test_bed) {
  expect_true(test_bed.read_content(test_bed.get_client()) == test_bed.expected,
              "another client missed a buffered write");
}

void run_write_lease_recall(Simulation& simulation) {
  TailTestBed test_bed(simulation, 1);
  Client& client = test_bed.get_client();
  const InodeId inode_id = test_bed.inode_id;
  const std::vector<std::function<std::uint64_t()>> size_reads{
      [&] { return test_bed.run_call(client.get_attributes(inode_id)).size; },
      [&] { return test_bed.read_content(client).size(); },
      [&] { return test_bed.run_call(client.set_attributes(inode_id, {.permissions = 0600})).size; },
      [&] { return test_bed.run_call(client.open_file(inode_id)->append(Bytes("+"))); }};
  for (const auto& read_size : size_reads) {
    test_bed.buffer_record();
    if (&read_size == &size_reads[1]) move_file_authority(test_bed, inode_id);
    expect_true(read_size() == test_bed.expected.size(), "another client missed a buffered write");
  }
}

void run_burst_beside_watcher(Simulation& simulation) {
  TailTestBed test_bed(simulation, 1);
  Client& watcher = test_bed.connect_client("watcher").client;
  const auto watched_file = test_bed.run_call(watcher.open_buffered_file(test_bed.inode_id));
  simulation.run_for(3s);
  for (int index = 0; index < 10; ++index) test_bed.write_record(100);
  expect_complete(test_bed);
}

// The tail outlasts the revocation, a move or failover, and the writer's request timeout.
void run_abandoned_tail(Simulation& simulation) {
  TailTestBed test_bed(simulation, 1);
  cut_off_in_burst(test_bed);
  const Duration start_time = simulation.now();
  move_file_authority(test_bed, test_bed.inode_id);
  test_bed.expect_incomplete(test_bed.get_client());
  const Duration delay = simulation.now() - start_time;
  expect_true(delay >= kWriteLeaseTimeout * 3 / 4, "the write lease was revoked after {} ms", delay / 1ms);
  expect_code(simulation.run_task(test_bed.file->sync_writes()), ErrorCode::kTimeout,
              "a sync in a partition");
  test_bed.expect_incomplete(test_bed.get_client());
  simulation.get_network().heal();
  test_bed.run_call(test_bed.file->sync_writes());
  expect_complete(test_bed);
}

void run_tail_beside_append(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  cut_off_in_burst(test_bed);
  test_bed.run_call(test_bed.get_client().open_file(test_bed.inode_id)->append(Bytes("+")));
  simulation.get_network().heal();
  expect_code(simulation.run_task(test_bed.file->sync_writes()), ErrorCode::kIo, "a sync after a loss");
  test_bed.expect_incomplete(test_bed.get_client());
  test_bed.expect_incomplete(test_bed.writer.client);
}

// The new content has the size that the writer expects.
void run_tail_beside_rewrite(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  cut_off_in_burst(test_bed);
  Client& client = test_bed.get_client();
  const std::string content(test_bed.run_call(client.get_attributes(test_bed.inode_id)).size, '+');
  test_bed.run_call(client.set_attributes(test_bed.inode_id, {.size = 0}));
  test_bed.run_call(client.open_file(test_bed.inode_id)->write(0, Bytes(std::string(content))));
  simulation.get_network().heal();
  test_bed.run_call(test_bed.file->sync_writes());
  expect_true(test_bed.read_content(client) == content, "a removed write took effect");
}

void run_tail_with_lost_replies(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  if (simulation.get_random().generate_bool()) test_bed.write_random_records(12);
  test_bed.buffer_record();
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) -> std::optional<Duration> {
      const bool is_commit =
          packet.is_reply(pb::SetRequest::kWriteInode) ||
          (packet.is_reply(pb::SetRequest::kAppend) &&
           packet.request.append().expected_size() + packet.request.append().length() <= kChunkSize);
      return is_commit ? std::nullopt : std::optional<Duration>(0s);
    });
    simulation.run_for(TailTestBed::kWriterTimeout * 3 / 2);
  }
  test_bed.run_call(test_bed.file->sync_writes());
  expect_complete(test_bed);
}

// A dead host's leases on several sets cost one wait in all.
void run_tails_of_dead_writer(Simulation& simulation) {
  TailTestBed test_bed(simulation, 3);
  std::vector<InodeId> inode_ids;
  std::vector<std::unique_ptr<OpenFile>> files;
  for (std::set<SetId> set_ids; set_ids.size() < 3;) {
    const InodeId directory_id = test_bed.create_unrecorded_directory();
    if (!set_ids.insert(test_bed.find_owner(get_slot(directory_id))).second) continue;
    const Location location{directory_id, "file"};
    inode_ids.push_back(test_bed.run_call(test_bed.writer.client.create(location, {})).inode_id);
    files.push_back(test_bed.run_call(test_bed.writer.client.open_buffered_file(inode_ids.back())));
  }
  for (int index = 0; index < 10; ++index) {
    for (const auto& file : files) test_bed.run_call(file->append(Bytes("line")));
  }
  simulation.get_network().isolate("writer");
  const Duration start_time = simulation.now();
  for (const InodeId inode_id : inode_ids) {
    expect_true(test_bed.run_call(test_bed.get_client().get_attributes(inode_id)).is_incomplete,
                "the writer had no tail");
  }
  const Duration delay = simulation.now() - start_time;
  expect_true(delay < kWriteLeaseTimeout + 3s, "the calls waited {} ms", delay / 1ms);
}

// Random bursts, pauses, partitions and failovers. No other client writes, so no write may be lost.
void run_tails_under_faults(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  auto& random = simulation.get_random();
  for (int round = 0; round < 8; ++round) {
    test_bed.write_random_records(round % 3 * 3);
    if (random.generate_bool()) test_bed.buffer_record();
    simulation.run_for(random.generate_duration(0ms, random.generate_bool() ? 30ms : 1500ms));
    const bool is_cut_off = random.generate_bool();
    if (is_cut_off) simulation.get_network().isolate("writer");
    if (round == 3) move_file_authority(test_bed, test_bed.inode_id);
    const Result<Bytes> content = test_bed.try_read(test_bed.get_client());
    expect_true(
        content ? content->view() == test_bed.expected : is_cut_off && content.code() == ErrorCode::kIo,
        "a read missed a buffered write, or failed: succeeded={}", static_cast<bool>(content));
    if (!is_cut_off) continue;
    simulation.run_for(random.generate_duration(0s, 2 * TailTestBed::kWriterTimeout));
    simulation.get_network().heal();
    test_bed.run_call(test_bed.file->sync_writes());
  }
  expect_complete(test_bed);
}

const DirectedScenarios kScenarios{{"write-lease-recall", run_write_lease_recall},
                                   {"burst-beside-watcher", run_burst_beside_watcher},
                                   {"abandoned-tail", run_abandoned_tail},
                                   {"tail-beside-append", run_tail_beside_append},
                                   {"tail-beside-rewrite", run_tail_beside_rewrite},
                                   {"tail-with-lost-replies", run_tail_with_lost_replies},
                                   {"tails-of-dead-writer", run_tails_of_dead_writer},
                                   {"tails-under-faults", run_tails_under_faults}};

}  // namespace
}  // namespace shoal::simulation
