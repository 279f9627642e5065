#include "server/lock_queues.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

constexpr InodeId kInodeId = 7;

pb::FindLockConflict make_poll(std::uint64_t session_id, bool is_exclusive, std::uint64_t begin = 0) {
  pb::FindLockConflict poll;
  poll.set_inode_id(kInodeId);
  poll.set_session_id(session_id);
  poll.mutable_lock()->set_is_exclusive(is_exclusive);
  poll.mutable_lock()->set_begin(begin);
  poll.mutable_lock()->set_end(begin + 10);
  return poll;
}

TEST(LockQueuesTest, CountsOnlyEarlierWaitersThatConflict) {
  LockQueues queues;
  EXPECT_EQ(queues.renew_waiter(make_poll(1, true), {}), 0);
  EXPECT_EQ(queues.renew_waiter(make_poll(2, false), {}), 1);
  EXPECT_EQ(queues.renew_waiter(make_poll(3, false), {}), 1);
  EXPECT_EQ(queues.renew_waiter(make_poll(4, true), {}), 3);
  EXPECT_EQ(queues.renew_waiter(make_poll(5, true, 10), {}), 0);
  EXPECT_EQ(queues.renew_waiter(make_poll(1, true), {}), 0);
  queues.remove_waiter(kInodeId, 1, make_poll(1, true).lock());
  EXPECT_EQ(queues.renew_waiter(make_poll(3, false), {}), 0);
}

TEST(LockQueuesTest, AGrantWakesOnlyTheNextWaiters) {
  simulator::Simulation simulation(1);
  EventLoop& loop = simulation.add_machine("server").start_process().get_loop();
  LockQueues queues;
  std::vector<Promise<bool>> wakeups;
  for (std::size_t index = 0; index < LockQueues::kPollingWaiterCount + 2; ++index)
    EXPECT_EQ(queues.renew_waiter(make_poll(index, true), {}, wakeups.emplace_back(loop)), index);
  queues.record_grant(kInodeId, 0, make_poll(0, true).lock());
  EXPECT_TRUE(wakeups[LockQueues::kPollingWaiterCount].has_value());
  EXPECT_FALSE(wakeups.back().has_value());
}

TEST(LockQueuesTest, ASilentWaiterLosesItsPosition) {
  LockQueues queues;
  const MonotonicTime expiry_time = MonotonicTime() + LockQueues::kWaiterTimeout;
  EXPECT_EQ(queues.renew_waiter(make_poll(1, true), {}), 0);
  EXPECT_EQ(queues.renew_waiter(make_poll(2, true), expiry_time - 1ms), 1);
  EXPECT_EQ(queues.renew_waiter(make_poll(2, true), expiry_time), 0);
  EXPECT_EQ(queues.renew_waiter(make_poll(1, true), expiry_time), 1);
}

}  // namespace
}  // namespace shoal
