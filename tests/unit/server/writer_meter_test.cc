#include "server/admission/writer_meter.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

class WriterMeterTest : public testing::Test {
 protected:
  // The sessions send in turn, for one second.
  bool groups_commits(int session_count, int mutations_per_second) {
    for (int index = 0; index < mutations_per_second; ++index)
      meter_.record_mutation(index % session_count, time_ += Duration(1s) / mutations_per_second);
    return meter_.has_many_light_writers();
  }

  WriterMeter meter_;
  MonotonicTime time_;
};

TEST_F(WriterMeterTest, FewSessionsNeverWait) {
  EXPECT_FALSE(groups_commits(1, 10));
  EXPECT_FALSE(groups_commits(1, 2000));
  EXPECT_FALSE(groups_commits(8, 10000));
}

TEST_F(WriterMeterTest, ManySessionsWaitUnlessEachIsBusy) {
  EXPECT_TRUE(groups_commits(2000, 4500));
  EXPECT_FALSE(groups_commits(100, 30000));
  EXPECT_TRUE(groups_commits(100, 4500));
}

TEST_F(WriterMeterTest, FirstMutationAfterAnIdlePeriodDoesNotWait) {
  ASSERT_TRUE(groups_commits(2000, 4500));
  meter_.record_mutation(1, time_ + 1s);
  EXPECT_FALSE(meter_.has_many_light_writers());
}

}  // namespace
}  // namespace shoal
