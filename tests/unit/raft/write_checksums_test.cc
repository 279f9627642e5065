#include "raft/write_checksums.h"

#include <gtest/gtest.h>

namespace shoal::raft {
namespace {

// The follower has restarted and lags, and the leader has forgotten its oldest entries.
bool detects_difference_at(LogIndex wrong_index) {
  WriteChecksums leader;
  WriteChecksums follower;
  follower.reset(100);
  for (LogIndex index = 1; index <= 200'000; ++index) leader.add_entry(index * index);
  for (LogIndex index = 101; index <= 199'000; ++index)
    follower.add_entry(index * index + (index == wrong_index ? 1 : 0));
  const wire::WriteChecksum checksum = follower.compute_checksum(leader.get_min_request_index());
  for (int count = 0; count < 20'000; ++count) leader.add_entry(1);
  return leader.differs_from(checksum);
}

TEST(WriteChecksumsTest, ComparesTheEntriesThatBothMembersKnow) {
  EXPECT_FALSE(detects_difference_at(0));
  EXPECT_TRUE(detects_difference_at(170'000));
  EXPECT_TRUE(detects_difference_at(199'000));
}

}  // namespace
}  // namespace shoal::raft
