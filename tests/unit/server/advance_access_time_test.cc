#include <gtest/gtest.h>

#include "protocol/inode_version.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

class AdvanceAccessTimeTest : public testing::Test {
 protected:
  pb::Attributes set_access_time(std::int64_t access_time) {
    return set_.call("set_attributes {{ inode_id: {} access_time: {} }}", inode_id_, access_time)
        .response.outcome()
        .attributes();
  }

  pb::Attributes advance_access_time(const pb::Attributes& known) {
    return set_
        .call("advance_access_time {{ inode_id: {} known_access_time: {} read_at: {} }}", inode_id_,
              known.access_time(), get_inode_version(known))
        .response.outcome()
        .attributes();
  }

  TestSet set_;
  const InodeId inode_id_ = set_.create_file("file");
};

TEST_F(AdvanceAccessTimeTest, ChangesOnlyTheAccessTimeAndOnlyOnce) {
  const pb::Attributes initial = set_access_time(1);
  pb::Attributes advanced = advance_access_time(initial);
  EXPECT_GE(advanced.access_time(), initial.change_time());
  EXPECT_EQ(advance_access_time(initial).access_time(), advanced.access_time());
  advanced.set_access_time(1);
  EXPECT_EQ(advanced.DebugString(), initial.DebugString());
}

TEST_F(AdvanceAccessTimeTest, KeepsATimeThatWasSetAfterTheRead) {
  const pb::Attributes initial = set_access_time(1);
  set_access_time(2);
  EXPECT_EQ(advance_access_time(initial).access_time(), 2);
}

TEST_F(AdvanceAccessTimeTest, IgnoresAWriteAfterTheRead) {
  const pb::Attributes initial = set_access_time(1);
  set_.write_first_chunk(inode_id_, 0, "content");
  EXPECT_GE(advance_access_time(initial).access_time(), initial.change_time());
}

}  // namespace
}  // namespace shoal
