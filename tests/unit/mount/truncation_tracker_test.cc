#include "mount/page_cache/truncation_tracker.h"

#include <gtest/gtest.h>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

class TruncationTrackerTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeId = 7;

  bool wait_for_truncation(NodeId node_id) {
    return loop_.run_until_complete(tracker_.wait_for_truncation(node_id));
  }

  EpollEventLoop loop_;
  TruncationTracker tracker_{loop_};
  Timer timer_{loop_};
};

TEST_F(TruncationTrackerTest, WaitsForTheReply) {
  tracker_.record_request(kNodeId);
  bool is_answered = false;
  timer_.start(5ms, [&] {
    is_answered = true;
    tracker_.record_reply(kNodeId);
  });
  EXPECT_TRUE(wait_for_truncation(kNodeId));
  EXPECT_TRUE(is_answered);
}

TEST_F(TruncationTrackerTest, DelaysNeitherOtherNodesNorLaterRequests) {
  tracker_.record_request(kNodeId);
  EXPECT_FALSE(wait_for_truncation(kNodeId + 1));
  tracker_.record_reply(kNodeId);
  EXPECT_FALSE(wait_for_truncation(kNodeId));
}

TEST_F(TruncationTrackerTest, LaterTruncationsDoNotProlongTheWait) {
  tracker_.record_request(kNodeId);
  timer_.start(5ms, [&] {
    tracker_.record_reply(kNodeId);
    tracker_.record_request(kNodeId);
  });
  EXPECT_TRUE(wait_for_truncation(kNodeId));
}

}  // namespace
}  // namespace shoal
