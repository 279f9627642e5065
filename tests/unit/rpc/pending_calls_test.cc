#include "rpc/pending_calls.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

using namespace simulator;

class PendingCallsTest : public ::testing::Test {
 protected:
  void record_progress_for(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      simulation_.run_for(100ms);
      calls_.record_progress();
    }
  }

  Simulation simulation_{1};
  EventLoop& loop_ = simulation_.add_machine("client:1").start_process().get_loop();
  const Address address_ = "server:1";
  PendingCalls calls_{loop_, address_};
  Promise<Result<Message>> reply_{loop_};
};

TEST_F(PendingCallsTest, TimeoutCountsFromTheLastProgress) {
  calls_.add_call(500ms, reply_);
  record_progress_for(10s);
  simulation_.run_for(400ms);
  EXPECT_FALSE(reply_.has_value());
  simulation_.run_for(200ms);
  EXPECT_TRUE(reply_.has_value());
}

TEST_F(PendingCallsTest, OnlySuspendedCallsWithoutPayloadsOrLateRepliesExpireAsQueuedReads) {
  const Promise<Result<Message>> other_reply(loop_);
  calls_.add_call(1min, other_reply);
  calls_.suspend_timeout(calls_.add_call(1min, other_reply, /*accepts_late_reply=*/true));
  calls_.suspend_timeout(
      calls_.add_call(1min, other_reply, /*accepts_late_reply=*/false, /*has_payloads=*/true));
  EXPECT_FALSE(calls_.has_queued_reads());
  calls_.suspend_timeout(calls_.add_call(1min, reply_));
  EXPECT_TRUE(calls_.has_queued_reads());
  calls_.expire_queued_reads();
  EXPECT_TRUE(reply_.has_value());
  EXPECT_FALSE(other_reply.has_value());
  EXPECT_FALSE(calls_.has_queued_reads());
}

TEST_F(PendingCallsTest, ProgressExtendsATimeoutByAtMostOneMinute) {
  calls_.add_call(500ms, reply_);
  record_progress_for(59s);
  EXPECT_FALSE(reply_.has_value());
  record_progress_for(3s);
  EXPECT_TRUE(reply_.has_value());
}

TEST_F(PendingCallsTest, ReplyToACallThatStartedAfterTheDeadlineEndsTheExtension) {
  const auto add_other_call = [this] { return calls_.add_call(500ms, Promise<Result<Message>>(loop_)); };
  calls_.add_call(500ms, reply_);
  record_progress_for(300ms);
  calls_.complete_call(add_other_call(), Message());
  record_progress_for(2s);
  EXPECT_FALSE(reply_.has_value());
  calls_.complete_call(add_other_call(), Message());
  record_progress_for(600ms);
  EXPECT_TRUE(reply_.has_value());
}

TEST_F(PendingCallsTest, LateReplyCounts) {
  const std::uint64_t call_id = calls_.add_call(500ms, reply_, /*accepts_late_reply=*/true);
  simulation_.run_for(100ms);
  const std::uint64_t probe_id = calls_.add_call(500ms, Promise<Result<Message>>(loop_), true);
  simulation_.run_for(20s);
  calls_.complete_call(probe_id, Message());
  calls_.remove_expired_calls();
  EXPECT_FALSE(reply_.has_value());
  calls_.complete_call(call_id, Message());
}

TEST_F(PendingCallsTest, PromptReplyToALaterCallEndsTheWaitForALateReply) {
  calls_.add_call(500ms, reply_, /*accepts_late_reply=*/true);
  simulation_.run_for(20s);
  calls_.complete_call(calls_.add_call(500ms, Promise<Result<Message>>(loop_)), Message());
  calls_.remove_expired_calls();
  EXPECT_TRUE(reply_.has_value());
}

TEST_F(PendingCallsTest, WaitForALateReplyEndsAfterOneMinute) {
  calls_.add_call(500ms, reply_, /*accepts_late_reply=*/true);
  simulation_.run_for(59s);
  EXPECT_FALSE(reply_.has_value());
  simulation_.run_for(3s);
  EXPECT_TRUE(reply_.has_value());
}

}  // namespace
}  // namespace shoal
