#include "server/locks/lock_queues.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

constexpr InodeId kInodeId = 7;

pb::FindLockConflict make_query(std::uint64_t session_id, bool is_exclusive, std::uint64_t begin = 0) {
  pb::FindLockConflict query;
  query.set_inode_id(kInodeId);
  query.set_session_id(session_id);
  query.mutable_lock()->set_is_exclusive(is_exclusive);
  query.mutable_lock()->set_begin(begin);
  query.mutable_lock()->set_end(begin + 10);
  return query;
}

class LockQueuesTest : public testing::Test {
 protected:
  // The index of a request is the number of earlier ones.
  void send_request(const pb::FindLockConflict& query) {
    replies_.push_back(queues_.wait_for_turn(query, query.session_id()));
  }

  // One character for each request: 'T' for its turn, 'R' for a repetition, and '-' while it is held.
  std::string describe_replies() {
    std::string description;
    for (Future<bool>& reply : replies_) {
      if (reply.await_ready()) {
        description += reply.await_resume() ? 'T' : 'R';
      } else {
        description += '-';
      }
    }
    return description;
  }

  void grant_lock(const pb::FindLockConflict& query) {
    *held_locks_[query.session_id()].add_locks() = query.lock();
    queues_.remove_waiter(kInodeId, query.session_id(), query.lock());
    queues_.wake_waiters(kInodeId);
  }

  void release_locks() {
    held_locks_.clear();
    queues_.wake_waiters(kInodeId);
  }

  simulator::Simulation simulation_{1};
  LocksBySession held_locks_;
  bool is_connected_ = false;
  LockQueues queues_{simulation_.add_machine("server").start_process().get_loop(),
                     [this](InodeId) { return held_locks_; }, [this](ConnectionId) { return is_connected_; }};
  std::vector<Future<bool>> replies_;
};

TEST_F(LockQueuesTest, OnlyEarlierWaitersThatConflictDelayAWaiter) {
  send_request(make_query(1, true));
  send_request(make_query(2, false));
  send_request(make_query(3, false));
  send_request(make_query(4, true));
  send_request(make_query(5, true, 10));
  send_request(make_query(1, true));
  EXPECT_EQ(describe_replies(), "T---TT");
  queues_.remove_waiter(kInodeId, 1, make_query(1, true).lock());
  queues_.wake_waiters(kInodeId);
  EXPECT_EQ(describe_replies(), "TTT-TT");
}

TEST_F(LockQueuesTest, AReleaseWakesOnlyTheNextWaiter) {
  grant_lock(make_query(9, true));
  for (const std::uint64_t session_id : {1, 2, 3}) send_request(make_query(session_id, true));
  simulation_.run_for(LockQueues::kYieldTimeout + 200ms);
  EXPECT_EQ(describe_replies(), "---");
  release_locks();
  grant_lock(make_query(1, true));
  EXPECT_EQ(describe_replies(), "T--");
  release_locks();
  EXPECT_EQ(describe_replies(), "TT-");
}

TEST_F(LockQueuesTest, ARepeatedRequestKeepsItsPosition) {
  grant_lock(make_query(9, true));
  for (const std::uint64_t session_id : {1, 2}) send_request(make_query(session_id, true));
  simulation_.run_for(LockQueues::kMaxHoldDuration + 2 * LockQueues::kCheckPeriod);
  for (const std::uint64_t session_id : {2, 1}) send_request(make_query(session_id, true));
  release_locks();
  EXPECT_EQ(describe_replies(), "RR-T");
}

TEST_F(LockQueuesTest, ASilentWaiterLosesItsPosition) {
  for (const std::uint64_t session_id : {1, 2}) send_request(make_query(session_id, true));
  simulation_.run_for(LockQueues::kWaiterTimeout - 1ms);
  EXPECT_EQ(describe_replies(), "T-");
  simulation_.run_for(LockQueues::kCheckPeriod);
  send_request(make_query(1, true));
  EXPECT_EQ(describe_replies(), "TT-");
}

TEST_F(LockQueuesTest, AConnectedWaiterKeepsItsTurnUntilItsTimeout) {
  is_connected_ = true;
  for (const std::uint64_t session_id : {1, 2}) send_request(make_query(session_id, true));
  simulation_.run_for(LockQueues::kConnectedWaiterTimeout - 1ms);
  send_request(make_query(2, true));
  EXPECT_EQ(describe_replies(), "TR-");
  simulation_.run_for(LockQueues::kCheckPeriod);
  EXPECT_EQ(describe_replies(), "TRT");
}

TEST_F(LockQueuesTest, AnAbsentWaiterReturnsBehindOnlyTheWaiterThatHasItsTurn) {
  for (const std::uint64_t session_id : {1, 2, 3}) send_request(make_query(session_id, true));
  simulation_.run_for(LockQueues::kWaiterTimeout + LockQueues::kCheckPeriod);
  send_request(make_query(1, true));
  EXPECT_EQ(describe_replies(), "TT--");
  grant_lock(make_query(2, true));
  release_locks();
  EXPECT_EQ(describe_replies(), "TT-T");
}

TEST_F(LockQueuesTest, OnlyTheOwnerOfALockBypassesTheQueue) {
  grant_lock(make_query(1, false));
  pb::FindLockConflict other_owner = make_query(1, true);
  other_owner.mutable_lock()->set_owner_id(2);
  send_request(other_owner);
  pb::FindLockConflict upgrade = make_query(1, true);
  upgrade.set_bypasses_queue(true);
  send_request(upgrade);
  EXPECT_EQ(describe_replies(), "-T");
}

}  // namespace
}  // namespace shoal
