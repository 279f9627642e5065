#include "engine_test_base.h"

namespace shoal::storage {
namespace {

using EnginePreloadTest = EngineTest;

// A stalled job spans writes, and the flushes that take them out of the layers.
TEST_F(EnginePreloadTest, NeverCachesAnOutdatedValue) {
  const std::vector<std::string> keys{"a", "b", "c"};
  simulator::Random& random = simulation_.get_random();
  simulator::DiskConditions& conditions = engine_.get_machine().get_disk_conditions();
  conditions.max_stall = 200ms;
  for (int round_index = 0; round_index < 200; ++round_index) {
    TaskScope preloads;
    conditions.stall_probability = 1;
    preloads.spawn(engine_->preload_values(keys));
    conditions.stall_probability = 0;
    simulation_.run_for(random.generate_duration(0ms, 100ms));
    commit({{keys[random.generate_below(keys.size())],
             random.generate_bool() ? std::optional(generate(20)) : std::nullopt}});
    if (random.generate_bool()) ASSERT_TRUE(simulation_.run_task(engine_->flush_applied_state()));
    ASSERT_TRUE(simulation_.run_until([&] { return preloads.empty(); }, 10s));
    if (random.generate_bool()) ASSERT_TRUE(simulation_.run_task(engine_->flush_applied_state()));
    for (const std::string& key : keys) {
      ASSERT_EQ(*engine_->get(key), model_.contains(key) ? std::optional(model_[key]) : std::nullopt)
          << "round_index=" << round_index << " key=" << key;
    }
  }
}

TEST_F(EnginePreloadTest, FinishesTheWaitersOfCancelledCalls) {
  TaskScope cancelled_preloads;
  TaskScope preloads;
  for (int index = 0; index < 16; ++index) cancelled_preloads.spawn(engine_->preload_values({"a"}));
  for (int index = 0; index < 16; ++index) preloads.spawn(engine_->preload_values({"a"}));
  cancelled_preloads.cancel_all();
  EXPECT_TRUE(simulation_.run_until([&] { return preloads.empty(); }, 10s));
}

}  // namespace
}  // namespace shoal::storage
