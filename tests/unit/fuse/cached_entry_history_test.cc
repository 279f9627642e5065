#include <gtest/gtest.h>

#include "fuse/lookup_history.h"

namespace shoal {
namespace {

class CachedEntryHistoryTest : public testing::Test {
 protected:
  static constexpr CallingThread kThread{7, 0};
  static constexpr InodeId kInodeId = 20;
  static constexpr MonotonicTime kNow{1h};

  CachedEntryHistoryTest() { history_.record_cached_entry(source_, kInodeId, kInodeId, kNow); }

  LookupHistory history_;
  NodeLocation source_{1, "source"};
  NodeLocation destination_{1, "destination"};
};

TEST_F(CachedEntryHistoryTest, AnotherNameIsAmbiguousHoweverLongTheMountWasStopped) {
  const MonotonicTime later = kNow + 1h;
  EXPECT_FALSE(history_.may_have_other_cached_name(kInodeId, source_, kNow, kNow));
  EXPECT_TRUE(history_.may_have_other_cached_name(kInodeId, destination_, later, later));
  EXPECT_FALSE(history_.may_have_other_cached_name(kInodeId, destination_, later + 2s, later + 2s));
  EXPECT_TRUE(history_.may_have_other_cached_name(kInodeId, destination_, later, later + 3s));
}

TEST_F(CachedEntryHistoryTest, OwnRenameIsNotAmbiguous) {
  history_.record_rename(source_, destination_);
  EXPECT_FALSE(history_.may_have_other_cached_name(kInodeId, destination_, kNow, kNow));
}

TEST_F(CachedEntryHistoryTest, RefusalOfAnAliasEndsWithTheNextCachedEntry) {
  history_.record_refused_alias(kThread, kInodeId);
  EXPECT_TRUE(history_.has_refused_alias(kThread, kInodeId));
  EXPECT_FALSE(history_.has_refused_alias({8, 0}, kInodeId));
  history_.record_cached_entry(destination_, kInodeId, kInodeId, kNow);
  EXPECT_FALSE(history_.has_refused_alias(kThread, kInodeId));
}

TEST_F(CachedEntryHistoryTest, OnlyALaterCachedEntrySupersedesAFoundNode) {
  history_.record_lookup(kThread, source_, 21, kNow);
  EXPECT_EQ(history_.take_found_node(kThread, source_, kNow), 21);
  history_.record_lookup(kThread, source_, 21, kNow);
  history_.record_cached_entry(source_, 22, 22, kNow);
  EXPECT_EQ(history_.take_found_node(kThread, source_, kNow), std::nullopt);
}

}  // namespace
}  // namespace shoal
