#include "server/admission/member_backlog.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

TEST(MemberBacklogTest, CountsUnappliedBytesUnlessTheMemberIsStalled) {
  constexpr std::int64_t kEntryBytes = kMiB;
  const MonotonicTime start_time;
  MemberBacklog backlog;
  EXPECT_EQ(backlog.measure_bytes(0, start_time), 0);
  for (LogIndex index = 1; index <= 3; ++index) backlog.add_entry(index, kEntryBytes);
  EXPECT_EQ(backlog.measure_bytes(0, start_time + 900ms), 3 * kEntryBytes);
  EXPECT_EQ(backlog.measure_bytes(0, start_time + 1s), 0);
  EXPECT_EQ(backlog.measure_bytes(1, start_time + 2s), 2 * kEntryBytes);
  EXPECT_EQ(backlog.measure_bytes(3, start_time + 2s), 0);
}

}  // namespace
}  // namespace shoal
