// The common setup of the tests of one engine.
#pragma once

#include <gtest/gtest.h>

#include "engine_fixture.h"

namespace shoal::storage {

class EngineTest : public testing::Test {
 protected:
  std::string generate(std::size_t size) { return generate_content(simulation_.get_random(), size); }

  // Commits `count` blobs with the keys `prefix`0, `prefix`1, ..., one entry each.
  void commit_blobs(const std::string& prefix, int count, std::size_t size) {
    for (int index = 0; index < count; ++index) commit({{prefix + std::to_string(index), generate(size)}});
  }

  void commit(const Operations& operations) {
    engine_.commit(operations);
    apply_to_model(model_, operations);
  }

  void remove_all_keys() {
    Operations removals;
    for (const auto& [key, value] : model_) removals.push_back({key, std::nullopt});
    commit(removals);
  }

  // Restarts with empty caches and nothing to replay.
  void restart_cleanly() {
    ASSERT_TRUE(simulation_.run_task(engine_->flush_applied_state()));
    engine_.restart();
  }

  simulator::DiskImage& get_image() { return engine_.get_machine().get_disk_image(); }

  simulator::Simulation simulation_{1};
  EngineFixture engine_{simulation_, "server"};
  KeyValues model_;
};

}  // namespace shoal::storage
