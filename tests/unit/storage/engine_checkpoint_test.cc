#include "engine_test_base.h"

namespace shoal::storage {
namespace {

class EngineCheckpointTest : public EngineTest {
 protected:
  EngineCheckpointTest() {
    commit_blobs("Bsmall", 50, 3000);
    commit_blobs("Blarge", 12, 150 * kKiB);
    commit({{"Bempty", ""}, {"key", "value"}, {"\xF0raft", "record"}});
  }

  std::uint64_t compute_digest(EngineFixture& engine) {
    return *simulation_.run_task(engine->create_checkpoint()->compute_digest());
  }
};

TEST_F(EngineCheckpointTest, TransfersTheStateAtOneIndexWhileTheSourceChanges) {
  const KeyValues expected = model_;
  const std::uint64_t digest = compute_digest(engine_);
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  remove_all_keys();
  commit_blobs("Bnew", 20, 100 * kKiB);
  simulation_.run_for(2s);

  EngineFixture target(simulation_, "target");
  target.commit({{"Bold", generate(kMiB)}});
  ASSERT_TRUE(
      simulation_.run_task(target.receive_checkpoint(*checkpoint)->commit(checkpoint->get_position())));
  EXPECT_TRUE(target.read_state() == expected);
  EXPECT_EQ(compute_digest(target), digest);
  EXPECT_EQ(target->get_first_index(), 64U);
  EXPECT_EQ(target->get_term(63), 1U);
  EXPECT_EQ(target->get_applied_position().record, "63");

  target.commit({{"key", "changed"}});
  simulation_.run_for(1s);
  target.restart();
  EXPECT_EQ(*target->get("key"), "changed");
  EXPECT_NE(compute_digest(target), digest);
  EXPECT_EQ(target.get_machine().get_disk_image().get_indexes().size(), 1U);
}

TEST_F(EngineCheckpointTest, TransferFailsIfTheScanOmitsAKey) {
  EngineFixture copy(simulation_, "copy");
  const std::unique_ptr<Checkpoint> complete = engine_->create_checkpoint();
  ASSERT_TRUE(simulation_.run_task(copy.receive_checkpoint(*complete)->commit(complete->get_position())));
  simulation_.run_for(2s);

  EngineFixture target(simulation_, "target");
  for (EngineFixture* source : {&engine_, &copy}) {
    for (auto& [name, index] : source->get_machine().get_disk_image().get_indexes())
      index->hide_keys("key", /*affects_lookups=*/true);
    const std::unique_ptr<Checkpoint> checkpoint = (*source)->create_checkpoint();
    const auto installer = simulation_.run_task(target->create_installer());
    EXPECT_EQ(simulation_.run_task(transfer_checkpoint(*checkpoint, **installer)).code(),
              ErrorCode::kCorruption);
    EXPECT_FALSE(source->get_fatal_error());
  }
}

TEST_F(EngineCheckpointTest, TransferFailsIfTheScanReturnsAnOutdatedValue) {
  const auto get_index = [this] { return get_image().get_indexes().begin()->second; };
  engine_.commit({{"key", "old"}});
  restart_cleanly();
  const std::string outdated_record = get_index()->get("key")->value();
  // The read puts the old record's checksum into the read cache.
  ASSERT_EQ(*engine_->get("key"), "old");
  engine_.commit({{"key", "new"}});
  restart_cleanly();
  EngineFixture target(simulation_, "target");
  const auto transfer_state = [&] {
    const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
    const auto installer = simulation_.run_task(target->create_installer());
    return simulation_.run_task(transfer_checkpoint(*checkpoint, **installer));
  };
  EXPECT_TRUE(transfer_state());
  ASSERT_TRUE(get_index()->write(std::array{IndexWrite{"key", outdated_record}}));
  EXPECT_EQ(transfer_state().code(), ErrorCode::kCorruption);
}

TEST_F(EngineCheckpointTest, PowerLossDuringCommitLeavesTheOldOrTheNewState) {
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  const KeyValues old_state{{"Bold", "content"}};
  int new_state_count = 0;
  constexpr int kRunCount = 30;
  for (int mutation_count = 0; mutation_count < kRunCount; ++mutation_count) {
    EngineFixture target(simulation_, fmt::format("target-{}", mutation_count));
    simulator::Machine& machine = target.get_machine();
    target.commit({{"Bold", "content"}});
    CheckpointInstaller& installer = machine.get_process().adopt(target.receive_checkpoint(*checkpoint));
    machine.interrupt_disk_job(mutation_count, [&machine] { machine.lose_power(); });
    machine.get_process().spawn(installer.commit(checkpoint->get_position()));
    simulation_.run_for(1s);
    target.restart();
    const KeyValues state = target.read_state();
    ASSERT_TRUE(state == old_state || state == model_) << "mutation_count=" << mutation_count;
    ASSERT_FALSE(target->get_recovery_report().has_data_loss);
    new_state_count += state == model_ ? 1 : 0;
    simulation_.run_for(1s);
    ASSERT_EQ(machine.get_disk_image().get_indexes().size(), 1U);
    machine.crash();
  }
  EXPECT_GT(new_state_count, 0);
  EXPECT_LT(new_state_count, kRunCount);
}

TEST_F(EngineCheckpointTest, RefusesDamagedAndRepeatedBatches) {
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  const Bytes content = simulation_.run_task(checkpoint->read_batch("", kKiB))->content;
  std::string damaged(content.view());
  damaged[100] ^= 1;
  EngineFixture target(simulation_, "target");
  for (const std::string& input : {damaged, std::string(), std::string("short")}) {
    const auto installer = simulation_.run_task(target->create_installer());
    EXPECT_EQ(simulation_.run_task((*installer)->write_batch(Bytes(input))).code(), ErrorCode::kCorruption);
    EXPECT_FALSE(simulation_.run_task((*installer)->commit(checkpoint->get_position())));
  }
  const auto installer = simulation_.run_task(target->create_installer());
  EXPECT_TRUE(simulation_.run_task((*installer)->write_batch(content)));
  EXPECT_EQ(simulation_.run_task((*installer)->write_batch(content)).code(), ErrorCode::kInvalidArgument);
}

TEST_F(EngineCheckpointTest, TransfersAnUnrepairableBlobAsDamaged) {
  restart_cleanly();
  engine_.damage_blob("Blarge0");
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  EngineFixture target(simulation_, "target");
  ASSERT_TRUE(
      simulation_.run_task(target.receive_checkpoint(*checkpoint)->commit(checkpoint->get_position())));
  EXPECT_EQ(compute_digest(target), compute_digest(engine_));
  EXPECT_EQ(target.read_blob("Blarge0").code(), ErrorCode::kCorruption);

  EngineFixture peer(simulation_, "peer");
  peer.commit({{"Blarge0", model_["Blarge0"]}});
  target.set_peer(peer);
  EXPECT_TRUE(target.read_state() == model_);
}

TEST_F(EngineCheckpointTest, ReleasesACheckpointThatKeepsTheDiskFull) {
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  remove_all_keys();
  simulation_.run_for(1s);
  engine_.get_machine().get_disk_conditions().capacity_bytes = get_image().get_used_bytes();
  simulation_.run_for(1s);
  EXPECT_FALSE(engine_->get_space().is_out_of_space);
  EXPECT_EQ(simulation_.run_task(checkpoint->read_batch("", kMiB)).code(), ErrorCode::kUnavailable);
}

TEST_F(EngineCheckpointTest, DiscardedStateStaysEmptyAndIsNoDataLoss) {
  ASSERT_TRUE(simulation_.run_task((*simulation_.run_task(engine_->create_installer()))->commit({})));
  engine_.restart();
  EXPECT_TRUE(engine_.read_state().empty());
  EXPECT_FALSE(engine_->get_recovery_report().has_data_loss);
}

}  // namespace
}  // namespace shoal::storage
