#include "server/admission/space_cost.h"

#include <gtest/gtest.h>

#include "test_set/test_set.h"

namespace shoal {
namespace {

constexpr std::int64_t kAttributeSize = 50000;

class SpaceCostTest : public testing::Test {
 protected:
  // `format` is the text of a request, with one placeholder for the file's inode id.
  SpaceCost estimate_cost(std::string_view format, std::size_t payload_size = 0) {
    pb::SetCommand command;
    *command.mutable_request() = parse_request(fmt::format(fmt::runtime(format), inode_id));
    std::vector<Bytes> payloads;
    if (payload_size != 0) payloads.emplace_back(std::string(payload_size, 'b'));
    return estimate_space_cost(command, {set.get_state(), payloads});
  }

  void add_large_attribute(InodeId owner_id) {
    ASSERT_TRUE(set.call("set_extended_attribute {{ inode_id: {} name: 'user.a' value: '{}' }}", owner_id,
                         std::string(kAttributeSize, 'v'))
                    .get_status());
  }

  TestSet set;
  InodeId inode_id = set.create_file("file", std::string(8192, 'a'));
};

TEST_F(SpaceCostTest, OnlyAHoleThatCoversABlockOfDataIsARemoval) {
  EXPECT_EQ(estimate_cost("write_inode {{ inode_id: {} hole_length: 65536 }}").space_class,
            SpaceClass::kRemoval);
  for (const char* request : {"write_inode {{ inode_id: {} offset: 8191 hole_length: 65536 }}",
                              "write_inode {{ inode_id: {} offset: 65536 hole_length: 65536 }}",
                              "write_inode {{ inode_id: {} offset: 1 hole_length: 8000 }}"})
    EXPECT_EQ(estimate_cost(request).space_class, SpaceClass::kRewrite) << request;
}

TEST_F(SpaceCostTest, ChargesTheRecordThatTheStateOfAnOpenFileCopies) {
  add_large_attribute(inode_id);
  for (const char* request : {"change_page_lease {{ inode_id: {} lease_id: 1 action: START_WRITABLE }}",
                              "change_page_lease {{ inode_id: {} lease_id: 1 action: END }}",
                              "set_file_locks {{ inode_id: {} acquired {{}} }}"}) {
    const SpaceCost cost = estimate_cost(request);
    EXPECT_EQ(cost.space_class, SpaceClass::kRewrite) << request;
    EXPECT_GT(cost.record_bytes, kAttributeSize) << request;
  }
}

TEST_F(SpaceCostTest, LimitsAStartedPageLeaseOnlyForALargeRecord) {
  ASSERT_TRUE(set.call("change_page_lease {{ inode_id: {} lease_id: 1 action: START_WRITABLE }}", inode_id)
                  .get_status());
  for (const char* request : {"change_page_lease {{ inode_id: {} lease_id: 1 action: ACQUIRE }}",
                              "change_page_lease {{ inode_id: {} lease_id: 1 action: END }}",
                              "change_page_lease {{ inode_id: {} lease_id: 3 action: START }}"})
    EXPECT_EQ(estimate_cost(request).space_class, SpaceClass::kCompletion) << request;
  add_large_attribute(inode_id);
  EXPECT_EQ(estimate_cost("change_page_lease {{ inode_id: {} lease_id: 1 action: END }}").space_class,
            SpaceClass::kPartialRemoval);
}

TEST_F(SpaceCostTest, ChargesAnUnlinkItsDirectory) {
  const std::string request =
      "execute {{ steps {{ remove_entry {{ purpose: PURPOSE_UNLINK name {{ directory_id: " +
      std::to_string(kRootInodeId) + " name: 'file' }} }} }} }}";
  EXPECT_EQ(estimate_cost(request).space_class, SpaceClass::kRemoval);
  add_large_attribute(inode_id);
  EXPECT_EQ(estimate_cost(request).space_class, SpaceClass::kRemoval);
  add_large_attribute(kRootInodeId);
  EXPECT_EQ(estimate_cost(request).space_class, SpaceClass::kPartialUnlink);
  EXPECT_GT(estimate_cost(request).record_bytes, 2 * kAttributeSize);
}

TEST_F(SpaceCostTest, OnlyThePartOfAWritebackInHolesIsGrowth) {
  constexpr const char* kRequest = "is_writeback: true write_inode {{ inode_id: {} offset: 4096 }}";
  EXPECT_EQ(estimate_cost(kRequest, 4096).space_class, SpaceClass::kWriteback);
  EXPECT_EQ(estimate_cost(kRequest, 4096).growth_bytes, 0);
  EXPECT_GE(estimate_cost(kRequest, 8192).growth_bytes, 4096);
  EXPECT_LT(estimate_cost(kRequest, 8192).growth_bytes, 8192);
}

}  // namespace
}  // namespace shoal
