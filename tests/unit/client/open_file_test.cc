// The library's file operations against production servers on the simulator.
#include <gtest/gtest.h>

#include <random>

#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

class OpenFileTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  // Most offsets are near a chunk boundary.
  std::uint64_t generate_offset() { return random_() % 4 * kChunkSize + kChunkSize - 300 + random_() % 600; }

  // Applies one change through `client` and `file`, and to `expected`.
  Status change_file(Client& client, OpenFile& file, std::string& expected) {
    const std::uint64_t offset = generate_offset();
    const std::string content(random_() % 10 == 0 ? kChunkSize + 7 : 1 + random_() % 400,
                              static_cast<char>('a' + random_() % 26));
    switch (random_() % 6) {
      case 0:
        expected.resize(offset);
        return to_status(run_task(client.set_attributes(inode_id_, {.size = offset})));
      case 1:
        if (offset < expected.size()) {
          std::fill_n(&expected[offset], std::min(content.size(), expected.size() - offset), '\0');
        }
        return run_task(file.punch_hole(offset, content.size()));
      case 2:
        expected += content;
        return to_status(run_task(file.append(Bytes(content))));
      default:
        expected.resize(std::max(expected.size(), offset + content.size()));
        expected.replace(offset, content.size(), content);
        return run_task(file.write(offset, Bytes(content)));
    }
  }

  std::mt19937_64 random_{GetParam()};
  Simulation simulation_{GetParam()};
  TestBed test_bed_{simulation_, {.set_count = 2}};
  Location location_{test_bed_.create_unrecorded_directory(), "file"};
  InodeId inode_id_ = run_task(test_bed_.get_client().create(location_, {}))->inode_id;
};

TEST_P(OpenFileTest, TwoClientsSeeEachOthersChangesAcrossChunks) {
  const std::array clients{&test_bed_.get_client(), &test_bed_.connect_client("second").client};
  {
    const std::array files{clients[0]->open_file(inode_id_), clients[1]->open_file(inode_id_)};
    std::string expected;
    for (int round = 0; round < 20; ++round) {
      const std::size_t writer_index = random_() % 2;
      for (std::uint64_t count = 1 + random_() % 5; count > 0; --count) {
        ASSERT_TRUE(change_file(*clients[writer_index], *files[writer_index], expected));
      }
      ASSERT_TRUE(run_task(files[random_() % 2]->read(0, expected.size() + 1))->view() == expected) << round;
      if (random_() % 4 == 0) simulation_.run_for(3s);
    }
  }
  test_bed_.verify_convergence();
}

TEST_P(OpenFileTest, HoleOfTheLargestSizeClearsDistantChunks) {
  const std::unique_ptr<OpenFile> file = test_bed_.get_client().open_file(inode_id_);
  const std::array offsets{std::uint64_t{1}, 16 * kGiB, kMaxFileSize / 2, kMaxFileSize - 2};
  for (const std::uint64_t offset : offsets) ASSERT_TRUE(run_task(file->write(offset, Bytes("xy"))));
  ASSERT_TRUE(run_task(file->punch_hole(0, kMaxFileSize - 1)));
  for (const std::uint64_t offset : offsets) EXPECT_EQ(run_task(file->read(offset, 1))->view().front(), '\0');
  EXPECT_EQ(run_task(file->read(kMaxFileSize - 1, 1))->view(), "y");
}

TEST_P(OpenFileTest, ManySmallWritesToOneChunkAreKept) {
  const std::unique_ptr<OpenFile> file = test_bed_.get_client().open_file(inode_id_);
  const std::uint64_t start = GetParam() % 2 * kChunkSize;
  std::string expected(kChunkSize, '\0');
  ASSERT_TRUE(run_task(test_bed_.get_client().set_attributes(inode_id_, {.size = start + kChunkSize})));
  for (int index = 0; index < 500; ++index) {
    const std::uint64_t offset = random_() % (kChunkSize - 3);
    expected.replace(offset, 3, fmt::format("{:03}", index));
    ASSERT_TRUE(run_task(file->write(start + offset, Bytes(expected.substr(offset, 3)))));
  }
  EXPECT_TRUE(run_task(file->read(start, kChunkSize))->view() == expected);
}

TEST_P(OpenFileTest, UnlinkedFileLivesExactlyAsLongAsItIsOpen) {
  Client& client = test_bed_.get_client();
  std::unique_ptr<OpenFile> file = client.open_file(inode_id_);
  ASSERT_TRUE(run_task(file->write(2 * kChunkSize, Bytes("content"))));
  ASSERT_TRUE(run_task(client.unlink(location_)));
  simulation_.run_for(2min);
  EXPECT_EQ(run_task(file->read(2 * kChunkSize, 100))->view(), "content");
  file.reset();
  simulation_.run_for(2min);
  EXPECT_EQ(run_task(client.get_attributes(inode_id_)).code(), ErrorCode::kNotFound);
}

// The writer reserved the chunk earlier, so it learns of the removal only after it has written the chunk.
TEST_P(OpenFileTest, LateWriteToARemovedFileLeavesNoChunk) {
  std::unique_ptr<OpenFile> file = test_bed_.connect_client("writer").client.open_file(inode_id_);
  ASSERT_TRUE(run_task(file->write(kChunkSize, Bytes("first"))));
  simulation_.get_network().isolate("writer");
  ASSERT_TRUE(run_task(test_bed_.get_client().unlink(location_)));
  simulation_.run_for(1min);
  simulation_.get_network().heal();
  EXPECT_EQ(run_task(file->write(kChunkSize, Bytes("late"))).code(), ErrorCode::kStaleHandle);
  file.reset();
  test_bed_.verify_convergence();
}

INSTANTIATE_TEST_SUITE_P(Seeds, OpenFileTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace shoal::simulation
