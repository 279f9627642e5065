#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "state/namespace/extents.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

using testing::IsEmpty;

void remove_file(TestSet& set) {
  ASSERT_TRUE(set.call("execute {{ steps {{ remove_entry {{ name {{ directory_id: 1 name: 'file' }} "
                       "purpose: PURPOSE_UNLINK }} }} }}")
                  .get_status());
  set.collect_orphans();
}

TEST(FileData, RewritesStoreOnlyTheHolesOfTheirMode) {
  pb::Chunk chunk;
  for (const std::uint32_t offset : {0, 10, 100, 500000}) {
    pb::Extent& extent = *chunk.add_extents();
    extent.set_offset(offset);
    extent.set_length(10);
  }
  EXPECT_EQ(get_rewritten_ranges(chunk, RewriteMode::kCompaction),
            (std::vector<Interval>{{0, 20}, {100, 110}, {500000, 500010}}));
  EXPECT_EQ(get_rewritten_ranges(chunk, RewriteMode::kDefragmentation),
            (std::vector<Interval>{{0, 110}, {500000, 500010}}));
}

TEST(FileData, FirstChunkMatchesAStringAndLeavesNoBlob) {
  EXPECT_TRUE(rc::check([] {
    TestSet set;
    const InodeId inode_id = set.create_file("file");
    std::string expected;
    // Each write adds at most two extents, so the chunk never needs defragmentation.
    for (int index = 0; index < kMaxExtentCount / 2; ++index) {
      const auto offset = *rc::gen::inRange<std::uint32_t>(0, 200);
      const auto length = *rc::gen::inRange<std::uint32_t>(1, 40);
      const int operation = *rc::gen::element(0, 0, 0, 1, 2);
      if (operation == 0) {
        const std::string content(length, static_cast<char>('0' + index));
        set.write_first_chunk(inode_id, offset, content);
        expected.resize(std::max<std::size_t>(expected.size(), offset + length));
        expected.replace(offset, length, content);
      } else if (operation == 1) {
        set.call("write_inode {{ inode_id: {} offset: {} hole_length: {} }}", inode_id, offset, length);
        for (std::size_t byte = offset; byte < offset + length && byte < expected.size(); ++byte)
          expected[byte] = 0;
      } else {
        set.call("set_attributes {{ inode_id: {} size: {} }}", inode_id, offset);
        expected.resize(offset);
      }
      RC_ASSERT(set.read_first_chunk(inode_id) == expected);
    }
    remove_file(set);
    RC_ASSERT(set.list_keys(Table::kBlob).empty());
  }));
}

TEST(FileData, TruncationRefusesAnEarlierWriteToALaterChunk) {
  TestSet set;
  const InodeId inode_id = set.create_file("file");
  ASSERT_TRUE(set.call("reserve_chunks {{ inode_id: {} end_index: 2 }}", inode_id).get_status());
  ASSERT_TRUE(set.call("set_attributes {{ inode_id: {} size: 0 }}", inode_id).get_status());
  EXPECT_EQ(
      set.call("write_inode {{ inode_id: {} data_epoch: 0 end: {} }}", inode_id, 2 * kChunkSize).get_code(),
      ErrorCode::kStaleDataEpoch);
}

// Punching a hole beyond the first chunk makes an empty reservation.
TEST(FileData, RemovedFileWithAnEmptyReservationLeavesNoRecord) {
  TestSet set;
  const InodeId inode_id = set.create_file("file");
  ASSERT_TRUE(set.call("reserve_chunks {{ inode_id: {} }}", inode_id).get_status());
  remove_file(set);
  EXPECT_THAT(set.list_keys(Table::kTruncated), IsEmpty());
}

}  // namespace
}  // namespace shoal
