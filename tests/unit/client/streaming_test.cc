// Read-ahead, replica reads and write pacing against production servers on the simulator.
#include <gtest/gtest.h>

#include <set>

#include "control/config/configuration.h"
#include "protocol/stripes.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

class StreamingTest : public testing::Test {
 protected:
  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  InodeId create_file(const std::string& name) {
    return run_task(client_.create({directory_id_, name}, {}))->inode_id;
  }

  Task<Status> write_stream(InodeId inode_id, ChunkIndex chunk_count) {
    const std::unique_ptr<OpenFile> file = client_.open_file(inode_id);
    std::vector<Task<Status>> writes;
    writes.reserve(chunk_count);
    for (ChunkIndex index = 0; index < chunk_count; ++index)
      writes.push_back(file->write(get_chunk_start(index), chunk_));
    for (const Status& status : co_await await_all(loop_, std::move(writes), 24)) SHOAL_CO_TRY(status);
    co_return {};
  }

  Task<bool> read_stream(InodeId inode_id, ChunkIndex chunk_count, Duration pause) {
    const std::unique_ptr<OpenFile> file = client_.open_file(inode_id);
    for (ChunkIndex index = 0; index < chunk_count; ++index) {
      const Result<Bytes> content = co_await file->read(get_chunk_start(index), kChunkSize);
      if (!content || *content != chunk_) co_return false;
      co_await sleep_for(loop_, pause);
    }
    co_return true;
  }

  Task<> change_mode_repeatedly(InodeId inode_id) {
    while (true) EXPECT_TRUE(co_await client_.set_attributes(inode_id, {.permissions = 0600}));
  }

  // Writes a file, and returns the mean number of chunk writes in flight during its second half.
  double measure_writes_in_flight(const std::string& name) {
    constexpr ChunkIndex kChunkCount = 80;
    int in_flight_count = 0;
    int sample_sum = 0;
    const SetTraffic traffic(simulation_, [&](const SetPacket& packet) {
      if (packet.is_request(pb::SetRequest::kWriteChunk)) {
        ++in_flight_count;
        if (packet.request.write_chunk().chunk_index() >= kChunkCount / 2) sample_sum += in_flight_count;
      }
      in_flight_count -= packet.is_reply(pb::SetRequest::kWriteChunk) ? 1 : 0;
      return Duration::zero();
    });
    EXPECT_TRUE(run_task(write_stream(create_file(name), kChunkCount)));
    return 2.0 * sample_sum / kChunkCount;
  }

  Simulation simulation_{1};
  TestBed test_bed_{simulation_, {.set_count = 1}};
  Client& client_ = test_bed_.get_client();
  EventLoop& loop_ = client_.get_router().get_loop();
  InodeId directory_id_ = test_bed_.create_unrecorded_directory();
  Bytes chunk_{std::string(kChunkSize, 'x')};
};

TEST_F(StreamingTest, ConcurrentReadersOfDifferentSpeedsFetchEachChunkOnce) {
  constexpr int kReaderCount = 8;
  constexpr ChunkIndex kChunkCount = 24;
  std::vector<Task<bool>> reads;
  for (int index = 0; index < kReaderCount; ++index) {
    const InodeId inode_id = create_file(std::to_string(index));
    ASSERT_TRUE(run_task(write_stream(inode_id, kChunkCount)));
    reads.push_back(read_stream(inode_id, kChunkCount, index * 5ms));
  }
  simulation_.run_for(1s);
  int fetch_count = 0;
  const SetTraffic traffic(simulation_, [&](const SetPacket& packet) {
    fetch_count += packet.is_request(pb::SetRequest::kReadChunk) ? 1 : 0;
    return Duration::zero();
  });
  EXPECT_EQ(run_task(await_all(loop_, std::move(reads))), std::vector(kReaderCount, true));
  EXPECT_EQ(fetch_count, kReaderCount * kChunkCount);
}

TEST_F(StreamingTest, ShortRunsOfSmallReadsFetchNoWholeChunk) {
  constexpr ChunkIndex kChunkCount = 8;
  constexpr std::uint64_t kReadSize = 16 * kKiB;
  const InodeId inode_id = create_file("indexed");
  ASSERT_TRUE(run_task(write_stream(inode_id, kChunkCount)));
  simulation_.run_for(1s);
  std::uint64_t max_length = 0;
  const SetTraffic traffic(simulation_, [&](const SetPacket& packet) {
    max_length = std::max<std::uint64_t>(max_length, packet.request.read_chunk().length());
    return Duration::zero();
  });
  const std::unique_ptr<OpenFile> file = client_.open_file(inode_id);
  for (ChunkIndex index = 1; index < kChunkCount; ++index) {
    const std::uint64_t begin = get_chunk_start(index) - index * kReadSize;
    for (std::uint64_t offset = begin; offset < begin + 2 * kReadSize; offset += kReadSize)
      EXPECT_TRUE(*run_task(file->read(offset, kReadSize)) == chunk_.slice(0, kReadSize));
  }
  EXPECT_EQ(max_length, 32 * kKiB);
}

TEST_F(StreamingTest, NewClientsReadAFileOfOneChunkFromEveryMember) {
  const InodeId inode_id = create_file("popular");
  ASSERT_TRUE(run_task(write_stream(inode_id, 1)));
  simulation_.run_for(1s);
  std::set<Address> sources;
  const SetTraffic traffic(simulation_, [&](const SetPacket& packet) {
    if (!packet.packet.message.payloads.empty()) sources.insert(packet.packet.get_source());
    return Duration::zero();
  });
  for (int index = 0; index < 40; ++index) {
    Client& client = test_bed_.connect_client(fmt::format("reader-{}", index)).client;
    EXPECT_TRUE(*run_task(client.open_file(inode_id)->read(0, kChunkSize)) == chunk_);
  }
  EXPECT_EQ(sources.size(), kReplicaCount);
}

TEST_F(StreamingTest, FileBelowTheReplicaReadThresholdTakesOneRequest) {
  const std::unique_ptr<OpenFile> file = client_.open_file(create_file("small"));
  const Bytes content = chunk_.slice(0, client_.get_router().get_options().min_replica_read_bytes - 1);
  ASSERT_TRUE(run_task(file->write(0, content)));
  const SetTraffic traffic(simulation_, [&](const SetPacket& packet) {
    EXPECT_FALSE(packet.is_request(pb::SetRequest::kReadBlobs));
    return Duration::zero();
  });
  EXPECT_TRUE(*run_task(file->read(0, kChunkSize)) == content);
}

TEST_F(StreamingTest, WriterIsPacedOnlyWhileSmallMutationsCompete) {
  EXPECT_GT(measure_writes_in_flight("alone"), 4);
  TaskScope small_mutations;
  for (int index = 0; index < 16; ++index) {
    small_mutations.spawn(change_mode_repeatedly(create_file(std::to_string(index))));
  }
  EXPECT_LT(measure_writes_in_flight("contended"), 2);
  small_mutations.cancel_all();
  EXPECT_GT(measure_writes_in_flight("alone-again"), 4);
}

}  // namespace
}  // namespace shoal::simulation
