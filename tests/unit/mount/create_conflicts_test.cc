#include "mount/operations/create_conflicts.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

class CreateConflictsTest : public testing::Test {
 protected:
  static constexpr pid_t kThreadId = 7;

  ErrorCode wait_for_removal(pid_t thread_id, Duration name_lifetime) {
    const MonotonicTime removal_time = loop_.now() + name_lifetime;
    const auto check_existence = [&] {
      return make_ready_task(loop_.now() < removal_time ? Status() : Status(ErrorCode::kNotFound));
    };
    return simulation_.run_task(conflicts_.wait_for_removal(thread_id, location_, check_existence)).code();
  }

  simulator::Simulation simulation_{1};
  EventLoop& loop_ = simulation_.add_machine("mount:1").start_process().get_loop();
  CreateConflicts conflicts_{loop_};
  NodeLocation location_{1, "name"};
};

TEST_F(CreateConflictsTest, OnlyTheLastAttemptOfACallWaitsLong) {
  EXPECT_EQ(wait_for_removal(kThreadId, 10ms), ErrorCode::kOk);
  EXPECT_EQ(wait_for_removal(kThreadId, 1s), ErrorCode::kStaleHandle);
  EXPECT_EQ(wait_for_removal(kThreadId + 1, 1s), ErrorCode::kStaleHandle);
  EXPECT_EQ(wait_for_removal(kThreadId, 1s), ErrorCode::kOk);
  EXPECT_EQ(wait_for_removal(kThreadId, 1min), ErrorCode::kStaleHandle);
  conflicts_.record_success(kThreadId);
  EXPECT_EQ(wait_for_removal(kThreadId, 1s), ErrorCode::kStaleHandle);
}

TEST_F(CreateConflictsTest, RetryEndsOnlyAfterMoreLookupsThanItCanSend) {
  EXPECT_EQ(wait_for_removal(kThreadId, 1s), ErrorCode::kStaleHandle);
  for (int index = 0; index < CreateConflicts::kMaxLookupsPerRetry; ++index)
    conflicts_.record_found_name(kThreadId, location_);
  EXPECT_EQ(wait_for_removal(kThreadId, 1s), ErrorCode::kOk);
  conflicts_.record_found_name(kThreadId, location_);
  EXPECT_EQ(wait_for_removal(kThreadId, 1s), ErrorCode::kStaleHandle);
}

}  // namespace
}  // namespace shoal
