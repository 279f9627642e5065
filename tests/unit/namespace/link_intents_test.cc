#include <gtest/gtest.h>

#include "protocol/protocol_limits.h"
#include "state/namespace/inodes.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

class LinkIntentsTest : public testing::Test {
 protected:
  SetReply prepare_step(std::uint64_t sequence, std::string_view action) {
    return set_.call("prepare {{ transaction {{ sequence: {} }} step {{ {}: {} }} }}", sequence, action,
                     inode_id_);
  }
  void commit_step(std::uint64_t sequence) {
    ASSERT_TRUE(set_.call("slot: {0} resolve {{ resolutions {{ sequence: {1} slot: {0} committed: true }} }}",
                          get_slot(inode_id_), sequence)
                    .get_status());
  }
  void set_link_count(std::uint32_t count) {
    EXPECT_TRUE(update_inode(set_.get_state(), inode_id_,
                             [=](pb::Inode& inode) { inode.mutable_attributes()->set_link_count(count); }));
  }

  TestSet set_;
  InodeId inode_id_ = set_.create_file("file");
};

TEST_F(LinkIntentsTest, ShareTheInodeAndResolveInAnyOrder) {
  set_link_count(2);
  EXPECT_EQ(prepare_step(1, "add_link").response.outcome().attributes().link_count(), 2);
  const SetReply shared = prepare_step(2, "add_link");
  ASSERT_TRUE(shared.get_status());
  EXPECT_EQ(shared.response.outcome().attributes().link_count(), 0);
  ASSERT_TRUE(prepare_step(3, "drop_link").get_status());
  EXPECT_EQ(set_.call("set_attributes {{ inode_id: {} }}", inode_id_).get_code(), ErrorCode::kBlocked);
  for (const std::uint64_t sequence : {3, 1, 2}) commit_step(sequence);
  EXPECT_EQ(get_inode(set_.get_state(), inode_id_)->attributes().link_count(), 3);
}

TEST_F(LinkIntentsTest, DropOfTheLastLinkWaitsForAnAddition) {
  ASSERT_TRUE(prepare_step(1, "add_link").get_status());
  EXPECT_EQ(prepare_step(2, "drop_link").get_code(), ErrorCode::kBlocked);
}

TEST_F(LinkIntentsTest, AdditionWaitsForTheDropOfTheLastLink) {
  ASSERT_TRUE(prepare_step(1, "drop_link").get_status());
  EXPECT_EQ(prepare_step(2, "add_link").get_code(), ErrorCode::kBlocked);
}

TEST_F(LinkIntentsTest, AdditionsCannotExceedTheLimitTogether) {
  set_link_count(kMaxLinkCount - 1);
  ASSERT_TRUE(prepare_step(1, "add_link").get_status());
  EXPECT_EQ(prepare_step(2, "add_link").get_code(), ErrorCode::kBlocked);
}

}  // namespace
}  // namespace shoal
