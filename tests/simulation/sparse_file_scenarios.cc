// The block map and fallocate, while writes stall or their clients die.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/sparse_file_check.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;
using Request = pb::SetRequest;

void expect_reported_data(TestBed& test_bed, InodeId inode_id, std::uint64_t offset,
                          std::string_view expected) {
  const Operation& read = test_bed.expect_success(
      {.type = kRead, .inode_id = inode_id, .offset = offset, .length = expected.size()});
  expect_true(read.content == expected, "expected \"{}\": {}", expected, read.describe());
  test_bed.get_simulation().run_task(expect_no_skipped_data(test_bed.get_client(), read));
}

// A write reaches a chunk after a hole, but is published before it.
void run_write_into_open_hole(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  test_bed.expect_success({.type = kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "old"});
  const ClientConnection puncher = test_bed.connect_client("puncher");
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(Request::kWriteInode) && !packet.request.write_inode().cleared_ranges().empty();
  });
  const Operation& hole = test_bed.start_operation(
      puncher,
      {.type = kPunchHole, .inode_id = inode_id, .offset = kChunkSize, .content = std::string(3, '\0')});
  gate.expect_packet();
  test_bed.expect_success({.type = kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "new"});
  gate.release();
  test_bed.wait_for_return(hole);
  expect_reported_data(test_bed, inode_id, kChunkSize, "new");
  test_bed.verify_convergence();
}

// A write into a hole is visible, but its client dies before it is published.
void run_unpublished_write_in_hole(Simulation& simulation) {
  constexpr std::uint64_t kOffset = kChunkSize + kChunkSize / 2;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  test_bed.expect_success({.type = kTruncate, .inode_id = inode_id, .offset = 2 * kChunkSize});
  const ClientConnection writer = test_bed.connect_client("writer");
  Operation write{.type = kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "data"};
  for (int count = 0; count < 3; ++count) test_bed.wait_for_return(test_bed.start_operation(writer, write));
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(Request::kWriteInode); });
  write.offset = kOffset;
  test_bed.start_operation(writer, write);
  gate.expect_packet();
  writer.machine.crash();
  gate.open();
  expect_reported_data(test_bed, inode_id, kOffset, "data");
  test_bed.verify_convergence();
}

Task<> write_or_append(Client& client, InodeId inode_id, std::optional<std::uint64_t> offset,
                       std::string content, std::optional<std::uint64_t>& written_offset) {
  const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
  if (offset) {
    expect_value(co_await file->write(*offset, Bytes(std::move(content))), "write");
  } else {
    offset = expect_value(co_await file->append(Bytes(std::move(content))), "append");
  }
  written_offset = offset;
}

// fallocate raises the size into the middle of an unpublished write or append, and must not cut it.
void run_allocation_during_write(Simulation& simulation) {
  constexpr std::uint64_t kOldSize = kChunkSize + 4;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  expect_value(simulation.run_task(write_and_sync(test_bed.get_client(), inode_id, kChunkSize, "0000")),
               "write");
  const ClientConnection writer = test_bed.connect_client("writer");
  PacketGate gate(simulation, [](const SetPacket& packet) { return packet.is_reply(Request::kWriteChunk); });
  const bool is_append = simulation.get_seed() % 2 == 0;
  std::optional<std::uint64_t> offset;
  writer.machine.get_process().spawn(write_or_append(
      writer.client, inode_id, is_append ? std::nullopt : std::optional(kOldSize), "aaaaaaaa", offset));
  gate.expect_packet();
  {
    const std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(inode_id);
    expect_value(simulation.run_task(file->allocate_range(0, kOldSize + 3, {})), "allocate_range");
    gate.release();
    expect_true(simulation.run_until([&] { return offset.has_value(); }, 1min), "the write did not return");
    const Bytes content = expect_value(simulation.run_task(file->read(kOldSize, 64)), "read");
    expect_true(content.view() == std::string(is_append ? 3 : 0, '\0') + "aaaaaaaa",
                "fallocate left \"{}\" of a write at offset {}", content.view(), offset.value_or(0));
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"write-into-open-hole", run_write_into_open_hole},
                                   {"unpublished-write-in-hole", run_unpublished_write_in_hole},
                                   {"allocation-during-write", run_allocation_during_write}};

}  // namespace
}  // namespace shoal::simulation
