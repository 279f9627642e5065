#include "mount/dentries/running_plans.h"

#include <gtest/gtest.h>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

class RunningPlansTest : public testing::Test {
 protected:
  static constexpr NodeId kParentId = 2;

  static MovePlan make_plan(const std::string& name, NodeId node_id,
                            const std::string& parent_name = "parent") {
    return {{{kRootNodeId, parent_name}, kParentId}, {{kParentId, name}, node_id}};
  }

  bool can_run_concurrently(const MovePlan& first, const MovePlan& second) {
    RunningPlans plans(loop_);
    EXPECT_NE(plans.try_start_plan(first, {}), nullptr);
    return plans.try_start_plan(second, {}) != nullptr;
  }

  EpollEventLoop loop_;
};

TEST_F(RunningPlansTest, RunsOnlyIndependentPlansConcurrently) {
  const MovePlan plan = make_plan("first", 3);
  EXPECT_TRUE(can_run_concurrently(plan, make_plan("second", 4)));
  MovePlan child_plan = plan;
  child_plan.push_back({{3, "child"}, 4});
  for (const MovePlan& other : {make_plan("first", 4), make_plan("second", 3),
                                make_plan("second", 4, "renamed"), child_plan, MovePlan()}) {
    EXPECT_FALSE(can_run_concurrently(plan, other));
    EXPECT_FALSE(can_run_concurrently(other, plan));
  }
}

TEST_F(RunningPlansTest, StartsNoPlanWhileAnotherWaits) {
  RunningPlans plans(loop_);
  const RunningPlan* first = plans.try_start_plan(make_plan("first", 3), {});
  ASSERT_NE(first, nullptr);
  EXPECT_EQ(plans.try_start_plan({}, {}), nullptr);
  EXPECT_EQ(plans.try_start_plan(make_plan("second", 4), {}), nullptr);
  plans.finish_plan(*first);
  EXPECT_NE(plans.try_start_plan({}, {}), nullptr);
}

}  // namespace
}  // namespace shoal
