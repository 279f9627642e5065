#include "server/admission/record_queues.h"

#include <gmock/gmock.h>

#include <deque>

#include "simulator/simulation.h"

namespace shoal {
namespace {

using testing::ElementsAre;

class RecordQueuesTest : public testing::Test {
 protected:
  void add_ticket(Timestamp priority, TurnSharing sharing = {}) {
    tickets_.emplace_back(queues_).join_queue("key", priority, sharing);
  }

  // Ends the current turns, and returns the indexes of their tickets.
  std::vector<std::size_t> end_turns() {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < tickets_.size(); ++index) {
      if (tickets_[index].find_key() != nullptr && !tickets_[index].is_waiting()) indexes.push_back(index);
    }
    for (const std::size_t index : indexes) tickets_[index].leave_queue();
    return indexes;
  }

  simulator::Simulation simulation_{1};
  RecordQueues queues_{simulation_.add_machine("server").start_process().get_loop()};
  std::deque<RecordQueues::Ticket> tickets_;
};

TEST_F(RecordQueuesTest, GrantsOneTurnAtATimeByPriorityAndArrival) {
  for (const Timestamp priority : {9, 5, 2, 5}) add_ticket(priority);
  for (const std::size_t index : {0, 2, 1, 3}) EXPECT_THAT(end_turns(), ElementsAre(index));
  EXPECT_TRUE(queues_.empty());
}

TEST_F(RecordQueuesTest, GroupSharesItsTurnButOvertakesNoWaiter) {
  for (const int group : {1, 1, 1, 2, 1}) add_ticket(0, {.group = group, .capacity = 2});
  EXPECT_THAT(end_turns(), ElementsAre(0, 1));
  for (const std::size_t index : {2, 3, 4}) EXPECT_THAT(end_turns(), ElementsAre(index));
}

TEST_F(RecordQueuesTest, WaiterThatTimesOutUnblocksThoseBehindIt) {
  for (const int group : {1, 2, 1}) add_ticket(0, {.group = group, .capacity = 2});
  EXPECT_FALSE(simulation_.run_task(tickets_[1].wait_for_turn(1s)));
  EXPECT_THAT(end_turns(), ElementsAre(0, 2));
  EXPECT_TRUE(queues_.empty());
}

}  // namespace
}  // namespace shoal
