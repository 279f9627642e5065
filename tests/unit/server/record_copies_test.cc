#include "server/admission/record_copies.h"

#include <gtest/gtest.h>

#include "test_set/test_set.h"

namespace shoal {
namespace {

TEST(RecordCopiesTest, ExemptsOnlyAHoleThatCoversData) {
  TestSet set;
  const InodeId inode_id = set.create_file("file", std::string(8192, 'a'));
  const auto estimate_hole = [&](std::uint32_t offset) {
    const pb::SetRequest request = parse_request(
        fmt::format("write_inode {{ inode_id: {} offset: {} hole_length: 65536 }}", inode_id, offset));
    return estimate_record_copies(set.get_state(), request, /*unrepaired_revival=*/0).byte_count;
  };
  EXPECT_EQ(estimate_hole(0), 0);
  EXPECT_GT(estimate_hole(8191), 0);
  EXPECT_GT(estimate_hole(65536), 0);
}

}  // namespace
}  // namespace shoal
