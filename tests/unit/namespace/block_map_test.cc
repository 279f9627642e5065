#include "state/namespace/block_map.h"

#include <gmock/gmock.h>

#include "protocol/stripes.h"
#include "state/namespace/inodes.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class BlockMapTest : public testing::Test {
 protected:
  // Writes every second block of the later chunks.
  void add_ranges(std::size_t count) {
    for (std::uint64_t offset = kChunkSize; count > 0; --count, offset += 2 * kFileBlockSize) {
      ASSERT_TRUE(
          set_.call("reserve_chunks {{ inode_id: {} end_index: {} written_range {{ begin: {} end: {} }} }}",
                    inode_id_, get_chunk_index(offset) + 1, offset, offset + 1)
              .get_status());
      ASSERT_TRUE(set_.call("write_inode {{ inode_id: {} end: {} }}", inode_id_, offset + 1).get_status());
    }
  }

  void apply_format_2_request(const std::string& text) {
    pb::SetCommand command;
    *command.mutable_request() = parse_request(text);
    command.mutable_request()->mutable_retry_id()->set_session_id(++session_count_);
    command.mutable_request()->mutable_retry_id()->set_sequence(1);
    ASSERT_TRUE(to_status(set_.apply(command).outcome()));
  }

  std::vector<std::pair<std::uint64_t, std::uint64_t>> list_data() {
    const SetReply reply = set_.call("list_data_ranges {{ inode_id: {} limit: 100 }}", inode_id_);
    std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
    for (const pb::ByteRange& range : reply.response.data_ranges())
      ranges.emplace_back(range.begin(), range.end());
    return ranges;
  }

  ErrorCode truncate_file(std::uint64_t size) {
    return set_.call("set_attributes {{ inode_id: {} size: {} }}", inode_id_, size).get_code();
  }

  // Runs one step of a truncation that keeps `count` ranges of add_ranges.
  ErrorCode keep_ranges(std::uint64_t count) {
    return truncate_file(kChunkSize + 2 * count * kFileBlockSize);
  }

  ErrorCode reserve_block(std::uint64_t offset) {
    return set_
        .call("reserve_chunks {{ inode_id: {} end_index: {} written_range {{ begin: {} end: {} }} }}",
              inode_id_, get_chunk_index(offset) + 1, offset, offset + 1)
        .get_code();
  }

  pb::Attributes get_attributes() { return get_inode(set_.get_state(), inode_id_)->attributes(); }
  std::size_t count_records() { return set_.list_keys(Table::kBlockRange).size(); }

  TestSet set_;
  InodeId inode_id_ = set_.create_file("file");
  std::uint64_t session_count_ = 0;
};

TEST_F(BlockMapTest, FileThatBecomesDenseHasNoRecord) {
  for (const std::uint64_t block : {4, 2, 0}) set_.write_first_chunk(inode_id_, block * kFileBlockSize, "x");
  EXPECT_EQ(count_records(), 2);
  EXPECT_EQ(get_stored_size(get_attributes()), 3 * kFileBlockSize);
  for (const std::uint64_t block : {3, 1}) set_.write_first_chunk(inode_id_, block * kFileBlockSize, "x");
  EXPECT_EQ(count_records(), 0);
  EXPECT_THAT(list_data(), ElementsAre(Pair(0, 4 * kFileBlockSize + 1)));
}

TEST_F(BlockMapTest, TruncationOfManyRangesTakesBoundedSteps) {
  add_ranges(3 * kMaxChangedRangeCount);
  EXPECT_LT(get_attributes().ByteSizeLong(), 100);
  const std::uint64_t old_size = get_attributes().size();
  for (ErrorCode code = ErrorCode::kBlocked; code == ErrorCode::kBlocked;) {
    EXPECT_EQ(get_attributes().size(), old_size);
    const std::size_t record_count = count_records();
    code = set_.call("set_attributes {{ inode_id: {} size: {} }}", inode_id_, kChunkSize + 9000).get_code();
    EXPECT_LE(record_count - count_records(), kMaxChangedRangeCount);
  }
  EXPECT_THAT(list_data(),
              ElementsAre(Pair(kChunkSize, kChunkSize + 4096), Pair(kChunkSize + 8192, kChunkSize + 9000)));
  EXPECT_EQ(get_stored_size(get_attributes()), 2 * kFileBlockSize);
}

TEST_F(BlockMapTest, UnfinishedTruncationCountsNoHoleAndEveryWrite) {
  add_ranges(3 * kMaxChangedRangeCount);
  const std::uint64_t stored_size = get_stored_size(get_attributes());
  const auto ranges = list_data();
  const std::uint64_t kept_count = kMaxChangedRangeCount + 10;
  const std::uint64_t size = kChunkSize + 2 * kept_count * kFileBlockSize;
  ASSERT_EQ(truncate_file(size), ErrorCode::kBlocked);
  EXPECT_EQ(get_stored_size(get_attributes()), stored_size);
  EXPECT_EQ(list_data(), ranges);
  ASSERT_EQ(reserve_block(kChunkSize), ErrorCode::kOk);
  EXPECT_EQ(get_stored_size(get_attributes()), stored_size);
  ASSERT_EQ(reserve_block(kChunkSize + kFileBlockSize), ErrorCode::kOk);
  EXPECT_EQ(get_stored_size(get_attributes()), stored_size + kFileBlockSize);
  ASSERT_EQ(truncate_file(size), ErrorCode::kOk);
  EXPECT_EQ(get_stored_size(get_attributes()), (kept_count + 1) * kFileBlockSize);
}

TEST_F(BlockMapTest, TruncationKeepsTheProgressOfAGreaterOne) {
  add_ranges(5 * kMaxChangedRangeCount);
  const std::uint64_t kept_count = 3 * kMaxChangedRangeCount + 10;
  for (int step = 0; step < 3; ++step) ASSERT_EQ(keep_ranges(kept_count), ErrorCode::kBlocked);
  ASSERT_EQ(keep_ranges(kMaxChangedRangeCount + 10), ErrorCode::kBlocked);
  ASSERT_EQ(reserve_block(kChunkSize + kFileBlockSize), ErrorCode::kOk);
  ASSERT_EQ(keep_ranges(kept_count), ErrorCode::kOk);
  EXPECT_EQ(get_stored_size(get_attributes()), (kept_count + 1) * kFileBlockSize);
}

TEST_F(BlockMapTest, AlternatingTruncationsAllFinish) {
  constexpr std::uint64_t kMaxStepCount = 7;
  add_ranges(kMaxStepCount * kMaxChangedRangeCount);
  const std::uint64_t least_count = kMaxChangedRangeCount + 10;
  std::vector<std::uint64_t> kept_counts = {3 * least_count, 5 * least_count, least_count};
  // An abandoned truncation has passed the least size.
  for (int step = 0; step < 2; ++step) ASSERT_EQ(keep_ranges(4 * least_count), ErrorCode::kBlocked);
  ASSERT_EQ(keep_ranges(least_count), ErrorCode::kBlocked);
  ASSERT_EQ(reserve_block(kChunkSize + kFileBlockSize), ErrorCode::kOk);
  for (std::uint64_t step = 0; step < kMaxStepCount; ++step)
    std::erase_if(kept_counts, [&](std::uint64_t count) { return keep_ranges(count) == ErrorCode::kOk; });
  EXPECT_THAT(kept_counts, IsEmpty());
  EXPECT_EQ(get_stored_size(get_attributes()), (least_count + 1) * kFileBlockSize);
}

TEST_F(BlockMapTest, TruncationCutsTheRangeAtTheNewSize) {
  set_.write_first_chunk(inode_id_, 0, std::string(3 * kFileBlockSize, 'x'));
  add_ranges(3 * kMaxChangedRangeCount);
  ASSERT_EQ(reserve_block(kChunkSize + kFileBlockSize), ErrorCode::kOk);
  const std::uint64_t old_size = get_attributes().size();
  // An abandoned truncation to a greater size has counted too many ranges.
  ASSERT_EQ(truncate_file(old_size / 2), ErrorCode::kBlocked);
  ASSERT_EQ(truncate_file(kChunkSize + 2 * kFileBlockSize), ErrorCode::kOk);
  ASSERT_EQ(truncate_file(old_size), ErrorCode::kOk);
  EXPECT_THAT(list_data(),
              ElementsAre(Pair(0, 3 * kFileBlockSize), Pair(kChunkSize, kChunkSize + 2 * kFileBlockSize)));
  EXPECT_EQ(get_stored_size(get_attributes()), 5 * kFileBlockSize);
}

TEST_F(BlockMapTest, WriteAfterTruncationRemovesStaleRangesInBoundedSteps) {
  set_.write_first_chunk(inode_id_, 0, std::string(3 * kFileBlockSize, 'x'));
  add_ranges(2 * kMaxChangedRangeCount + 1);
  const std::uint64_t old_size = get_attributes().size();
  ASSERT_EQ(truncate_file(kFileBlockSize), ErrorCode::kOk);
  ASSERT_EQ(truncate_file(old_size), ErrorCode::kOk);
  EXPECT_THAT(list_data(), ElementsAre(Pair(0, kFileBlockSize)));
  for (const std::size_t remaining_count : {kMaxChangedRangeCount + 1, std::size_t{1}}) {
    ASSERT_EQ(reserve_block(2 * kChunkSize), ErrorCode::kBlocked);
    EXPECT_EQ(count_records(), remaining_count);
  }
  ASSERT_EQ(reserve_block(2 * kChunkSize), ErrorCode::kOk);
  EXPECT_THAT(list_data(),
              ElementsAre(Pair(0, kFileBlockSize), Pair(2 * kChunkSize, 2 * kChunkSize + kFileBlockSize)));
  EXPECT_EQ(get_stored_size(get_attributes()), 2 * kFileBlockSize);
}

TEST_F(BlockMapTest, RemovalAfterTruncationLeavesNoStaleRange) {
  add_ranges(kMaxChangedRangeCount + 1);
  ASSERT_EQ(truncate_file(0), ErrorCode::kOk);
  ASSERT_TRUE(set_.call("execute {{ steps {{ remove_entry {{ name {{ directory_id: 1 name: 'file' }} "
                        "purpose: PURPOSE_UNLINK }} }} }}")
                  .get_status());
  set_.collect_orphans();
  pb::SetCommand command;
  command.mutable_collect_garbage()->add_keys(set_.list_keys(Table::kTruncated).at(0));
  set_.apply(command);
  EXPECT_EQ(count_records(), 0);
}

TEST_F(BlockMapTest, RemovalOfManyRangesTakesBoundedSteps) {
  add_ranges(3 * kMaxChangedRangeCount - 1);
  ASSERT_TRUE(set_.call("execute {{ steps {{ remove_entry {{ name {{ directory_id: 1 name: 'file' }} "
                        "purpose: PURPOSE_UNLINK }} }} }}")
                  .get_status());
  set_.collect_orphans();
  for (const std::size_t remaining_count : {kMaxChangedRangeCount - 1, std::size_t{0}}) {
    pb::SetCommand command;
    command.mutable_collect_garbage()->add_keys(set_.list_keys(Table::kTruncated).at(0));
    set_.apply(command);
    EXPECT_EQ(count_records(), remaining_count);
  }
  EXPECT_THAT(set_.list_keys(Table::kTruncated), IsEmpty());
}

TEST_F(BlockMapTest, FileOfFormat2KeepsItsReservedChunksAsData) {
  apply_format_2_request(
      fmt::format("reserve_chunks {{ inode_id: {} begin_index: 5 end_index: 6 }}", inode_id_));
  apply_format_2_request(
      fmt::format("set_attributes {{ inode_id: {} size: {} }}", inode_id_, 9 * kChunkSize));
  const auto expected = ElementsAre(Pair(0, kChunkSize), Pair(5 * kChunkSize, 6 * kChunkSize));
  EXPECT_FALSE(get_attributes().has_block_map());
  EXPECT_THAT(list_data(), expected);
  EXPECT_EQ(get_stored_size(get_attributes()), 2 * kChunkSize);

  set_.write_first_chunk(inode_id_, 0, "x");
  EXPECT_TRUE(get_attributes().has_block_map());
  EXPECT_THAT(list_data(), expected);
}

}  // namespace
}  // namespace shoal
