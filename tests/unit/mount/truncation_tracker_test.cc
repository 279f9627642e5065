#include "mount/page_cache/truncation_tracker.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/runtime/asio_event_loop.h"

namespace shoal {
namespace {

class TruncationTrackerTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeId = 7;
  static constexpr pid_t kOtherThreadId = 0;

  bool wait_for_truncation(NodeId node_id, pid_t thread_id) {
    return loop_.run_until_complete(tracker_.wait_for_truncation(node_id, thread_id));
  }

  AsioEventLoop loop_;
  TruncationTracker tracker_{loop_};
  Timer timer_{loop_};
};

// The test's own thread is runnable whenever the tracker examines it.
TEST_F(TruncationTrackerTest, WaitsForTheReplyAndThenForARunnableCaller) {
  tracker_.record_request(kNodeId, ::gettid());
  MonotonicTime reply_time = MonotonicTime::max();
  timer_.start(5ms, [&] {
    reply_time = loop_.now();
    tracker_.record_reply(kNodeId);
  });
  EXPECT_TRUE(wait_for_truncation(kNodeId, kOtherThreadId));
  EXPECT_GE(loop_.now() - reply_time, TruncationTracker::kResumeTimeout);
}

TEST_F(TruncationTrackerTest, DelaysNeitherOtherNodesNorTheCaller) {
  tracker_.record_request(kNodeId, ::gettid());
  EXPECT_FALSE(wait_for_truncation(kNodeId + 1, kOtherThreadId));
  tracker_.record_reply(kNodeId);
  EXPECT_FALSE(wait_for_truncation(kNodeId, ::gettid()));
}

TEST_F(TruncationTrackerTest, LaterTruncationsDoNotProlongTheWait) {
  tracker_.record_request(kNodeId, ::gettid());
  timer_.start(5ms, [&] {
    tracker_.record_reply(kNodeId);
    tracker_.record_request(kNodeId, ::gettid());
  });
  EXPECT_TRUE(wait_for_truncation(kNodeId, kOtherThreadId));
}

}  // namespace
}  // namespace shoal
