// Buffered writes: their cost, their visibility, and what remains of them after a fault.
#include "protocol/lease_terms.h"
#include "protocol/stream_publication.h"
#include "simulation/failure.h"
#include "simulation/file_authority.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/tail_test_bed.h"

namespace shoal::simulation {
namespace {

void run_merged_writes(Simulation& simulation) {
  TailTestBed test_bed(simulation, 1);
  test_bed.buffer_record();
  std::set<std::uint64_t> batch_offsets;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    expect_true(!packet.is_request(pb::SetRequest::kWriteInode) ||
                    packet.request.tail_change().action() == pb::TailChange::CLOSE,
                "a write was not buffered");
    if (packet.is_request(pb::SetRequest::kAppend))
      batch_offsets.insert(packet.request.append().expected_size());
    return 0s;
  });
  for (int index = 0; index < 200; ++index) test_bed.write_record(100);
  test_bed.run_call(test_bed.file->sync_writes());
  expect_true(batch_offsets.size() <= 10, "200 writes took {} batches", batch_offsets.size());
  expect_true(test_bed.read_content(test_bed.get_client()) == test_bed.expected, "a synced write is missing");
}

void run_visible_buffered_writes(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  for (int round = 0; round < 6; ++round) {
    test_bed.write_random_records(8);
    test_bed.buffer_record();
    if (round == 2) move_file_authority(test_bed, test_bed.inode_id);
    Client& reader = simulation.get_random().generate_bool() ? test_bed.get_client() : test_bed.writer.client;
    if (simulation.get_random().generate_bool()) {
      expect_true(
          test_bed.run_call(reader.get_attributes(test_bed.inode_id)).size == test_bed.expected.size(),
          "the size lacks a buffered write");
    }
    expect_true(test_bed.read_content(reader) == test_bed.expected, "a read missed a buffered write");
    simulation.run_for(3s);
  }
  test_bed.run_call(test_bed.file->sync_writes());
}

void run_lost_buffered_writes(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  test_bed.write_random_records(6);
  test_bed.run_call(test_bed.file->sync_writes());
  const std::size_t synced_size = test_bed.expected.size();
  test_bed.write_random_records(12);
  simulation.run_for(simulation.get_random().generate_duration(0ms, 40ms));
  test_bed.buffer_record();
  simulation.get_network().isolate("writer");
  test_bed.expect_incomplete(test_bed.get_client());
  const std::string prefix = test_bed.accept_prefix();
  expect_true(prefix.size() >= synced_size, "a synced write is missing");
  simulation.get_network().heal();
  for (int attempt = 0; attempt < 2; ++attempt) {
    expect_code(simulation.run_task(test_bed.file->sync_writes()), ErrorCode::kIo, "a sync after a loss");
    expect_true(!test_bed.try_write_record(10), "a write succeeded after a loss");
  }
  expect_true(test_bed.read_content(test_bed.get_client()) == prefix, "a lost write took effect later");
}

// Chunks arrive out of order, and the writer is cut off while its append is pending.
void run_streamed_writes(Simulation& simulation) {
  TailTestBed test_bed(simulation, 2);
  int continuation_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> Duration {
    if (packet.is_request(pb::SetRequest::kWriteInode) && continues_append(packet.request.write_inode()))
      ++continuation_count;
    return packet.is_request(pb::SetRequest::kWriteChunk)
               ? simulation.get_random().generate_duration(0ms, 50ms)
               : 0s;
  });
  test_bed.write_random_records(40);
  if (simulation.get_random().generate_bool()) move_file_authority(test_bed, test_bed.inode_id);
  test_bed.write_random_records(20);
  test_bed.run_call(test_bed.file->sync_writes());
  expect_true(test_bed.read_content(test_bed.writer.client) == test_bed.expected,
              "a synced write is missing");

  const std::size_t synced_size = test_bed.expected.size();
  continuation_count = 0;
  for (int index = 0; index < 100 && continuation_count < 2; ++index) {
    test_bed.write_record(700'001);
    simulation.run_for(5ms);  // Buffering takes no time.
  }
  expect_true(continuation_count >= 2, "no publication kept its epoch");
  simulation.run_for(simulation.get_random().generate_duration(0ms, 20ms));
  simulation.get_network().isolate("writer");
  std::string content = test_bed.accept_prefix();
  expect_true(content.size() >= synced_size, "a synced write is missing");
  // A write beyond the end must not expose the unpublished chunks.
  content.resize(test_bed.expected.size());
  test_bed.run_call(
      test_bed.get_client().open_file(test_bed.inode_id)->write(content.size(), Bytes(std::string("z"))));
  expect_true(test_bed.read_content(test_bed.get_client()) == content + "z",
              "a lost write took effect later");
  simulation.get_network().heal();
}

// The writer loses its watch, and renews that of another file. Then it is silent for longer than
// kWriteLeaseTimeout, and loses its write lease, but no write.
void run_uncontended_write_lease(Simulation& simulation) {
  TailTestBed test_bed(simulation, 1);
  const InodeId other_id = test_bed.create_unrecorded_file();
  test_bed.buffer_record();
  bool is_cut_off = true;
  {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) -> std::optional<Duration> {
      if (packet.packet.get_source() != "writer" || packet.is_request(pb::SetRequest::kPing)) return 0s;
      if (is_cut_off || packet.is_request(pb::SetRequest::kAppend) ||
          packet.is_request(pb::SetRequest::kGetManyAttributes) ||
          packet.request.read_chunk().inode_id() == test_bed.inode_id)
        return std::nullopt;
      return 0s;
    });
    simulation.run_for(15s);
    is_cut_off = false;
    const auto other_file = test_bed.run_call(test_bed.writer.client.open_buffered_file(other_id));
    simulation.run_for(10s);
    is_cut_off = true;
    simulation.run_for(2 * kWriteLeaseTimeout);
  }
  test_bed.run_call(test_bed.file->sync_writes());
  expect_true(test_bed.read_content(test_bed.get_client()) == test_bed.expected, "a synced write is missing");
}

const DirectedScenarios kScenarios{{"uncontended-write-lease", run_uncontended_write_lease},
                                   {"streamed-writes", run_streamed_writes},
                                   {"merged-writes", run_merged_writes},
                                   {"visible-buffered-writes", run_visible_buffered_writes},
                                   {"lost-buffered-writes", run_lost_buffered_writes}};

}  // namespace
}  // namespace shoal::simulation
