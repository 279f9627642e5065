#include <gtest/gtest.h>

#include "test_set/test_set.h"

namespace shoal {
namespace {

class ExtendedAttributesTest : public testing::Test {
 protected:
  [[nodiscard]] pb::SetRequest make_request(const std::string& name, std::size_t value_size) const {
    return parse_request(fmt::format("set_extended_attribute {{ inode_id: {} name: '{}' value: '{}' }}",
                                     inode_id_, name, std::string(value_size, 'v')));
  }

  TestSet set_;
  InodeId inode_id_ = set_.create_file("file");
};

TEST_F(ExtendedAttributesTest, ValueAndTotalHaveSeparateLimits) {
  EXPECT_EQ(set_.call(make_request("a", 64 * kKiB + 1)).get_code(), ErrorCode::kNoSpace);
  EXPECT_TRUE(set_.call(make_request("a", 64 * kKiB)).get_status());
  EXPECT_EQ(set_.call(make_request("b", 64 * kKiB - 1)).get_code(), ErrorCode::kNoSpace);
  EXPECT_TRUE(set_.call(make_request("b", 64 * kKiB - 2)).get_status());
}

TEST_F(ExtendedAttributesTest, NamesMustFitInOneListing) {
  ASSERT_TRUE(set_.call(make_request(fmt::format("{:0255}", 0), 64 * kKiB)).get_status());
  for (int index = 1; index < 256; ++index)
    ASSERT_TRUE(set_.call(make_request(fmt::format("{:0255}", index), 0)).get_status());
  EXPECT_EQ(set_.call(make_request("a", 0)).get_code(), ErrorCode::kNoSpace);
}

TEST_F(ExtendedAttributesTest, LogEntryOfFormat2KeepsItsTotalLimit) {
  pb::SetCommand command;
  *command.mutable_request() = make_request("a", 64 * kKiB);
  command.mutable_request()->mutable_retry_id()->set_session_id(1);
  command.mutable_request()->mutable_retry_id()->set_sequence(1);
  EXPECT_EQ(to_status(set_.apply(command).outcome()).code(), ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace shoal
