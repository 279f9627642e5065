#include "engine_test_base.h"

namespace shoal::storage {
namespace {

using EngineLogTest = EngineTest;

TEST_F(EngineLogTest, ReportsANewDirectoryOnce) {
  const RecoveryReport report = engine_->get_recovery_report();
  EXPECT_TRUE(report.is_new);
  EXPECT_EQ(engine_->get_term(0), 0U);
  engine_.restart();
  EXPECT_FALSE(engine_->get_recovery_report().is_new);
  EXPECT_FALSE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(engine_->get_recovery_report().disk_identity, report.disk_identity);
}

TEST_F(EngineLogTest, SyncsTheEntriesOfOneIterationTogether) {
  for (LogIndex index = 1; index <= 100; ++index) {
    engine_->append(make_entry(index, 1, {{"key", "value"}}));
    engine_->request_sync();
  }
  EXPECT_GT(engine_->get_unsynced_bytes(), 0U);
  engine_.sync();
  EXPECT_EQ(engine_->get_statistics().sync_count, 1U);
  EXPECT_EQ(engine_->get_unsynced_bytes(), 0U);
}

TEST_F(EngineLogTest, WritesTheLongFillOnlyAfterASmallFrameAndWithinTheSegment) {
  constexpr std::uint64_t kSegmentBytes = 96 * kKiB;
  StorageOptions options = make_small_options();
  options.min_segment_bytes = kSegmentBytes;
  for (const bool is_small : {true, false}) {
    EngineFixture engine(simulation_, is_small ? "small-frame" : "large-frame", options);
    simulator::FileContent& segment =
        engine.get_machine().get_disk_image().find_node(fmt::format("segments/1-{:016x}", 1))->content;
    const std::string content = generate(is_small ? kKiB : 80 * kKiB);
    engine.commit({{"Bkey", content}});
    std::string last_block(kDiskBlockSize, '\0');
    segment.read(kSegmentBytes - kDiskBlockSize, last_block);
    EXPECT_EQ(last_block != std::string(kDiskBlockSize, '\0'), is_small);
    EXPECT_EQ(segment.get_size(), kSegmentBytes);
    engine.restart();
    EXPECT_FALSE(engine->get_recovery_report().has_data_loss);
    EXPECT_TRUE(engine.read_blob("Bkey")->view() == content);
  }
}

TEST_F(EngineLogTest, StoresAnEntryLargerThanASegmentWithThousandsOfPayloads) {
  Operations operations{{"Blarge", generate(3 * kMiB)}};
  for (int index = 0; index < 3000; ++index)
    operations.push_back({fmt::format("B{}", index), generate(index % 7)});
  commit(operations);
  engine_.restart();
  EXPECT_TRUE(engine_.read_state() == model_);
}

TEST_F(EngineLogTest, BoundsTheCountOfCachedAppliedEntries) {
  constexpr LogIndex kEntryCount = 5000;
  EngineFixture engine(simulation_, "default-options", {});
  for (LogIndex index = 1; index <= kEntryCount; ++index)
    engine->append(make_entry(index, 1, {{"key", "value"}}));
  engine.sync();
  EXPECT_NE(engine->find_cached_entry(1), nullptr);
  engine.apply_until(kEntryCount);
  engine.commit({{"key", "value"}});
  EXPECT_EQ(engine->find_cached_entry(1), nullptr);
  EXPECT_NE(engine->find_cached_entry(kEntryCount), nullptr);
  EXPECT_EQ(simulation_.run_task(engine->read_entries(1, 1))->front()->index, 1U);
}

TEST_F(EngineLogTest, KeepsRetainedEntriesAcrossARestart) {
  for (LogIndex index = 1; index <= 100; ++index) {
    engine_.commit({{"", generate(5000)}}, 1 + index / 10);
    engine_->set_retention_index(40);
  }
  simulation_.run_for(1s);
  EXPECT_LE(engine_->get_first_index(), 40U);
  EXPECT_GT(engine_->get_first_index(), 1U);
  restart_cleanly();
  EXPECT_EQ(engine_->get_term(40), 5U);
  EXPECT_EQ(simulation_.run_task(engine_->read_entries(40, 1))->front()->index, 40U);
  EXPECT_EQ(simulation_.run_task(engine_->read_entries(1, 1)).code(), ErrorCode::kOutOfRange);
}

TEST_F(EngineLogTest, BoundsRetentionUnlessTheLimitIsIgnored) {
  for (int index = 0; index < 40; ++index) {
    engine_.commit({{"", generate(100 * kKiB)}});
    engine_->set_retention_index(1, true);
  }
  simulation_.run_for(1s);
  EXPECT_EQ(engine_->get_first_index(), 1U);
  engine_->set_retention_index(1);
  simulation_.run_for(1s);
  EXPECT_GT(engine_->get_first_index(), 15U);
  EXPECT_LT(engine_->get_first_index(), 30U);
}

TEST_F(EngineLogTest, KeepsTheOldOrTheNewMetadataAcrossPowerLoss) {
  simulator::Machine& machine = engine_.get_machine();
  for (int round_index = 0; round_index < 40; ++round_index) {
    const std::string old_metadata = generate(kMaxMetadataBytes);
    const std::string new_metadata = generate(kMaxMetadataBytes);
    ASSERT_TRUE(simulation_.run_task(engine_->save_metadata(old_metadata)));
    machine.interrupt_disk_job(round_index % 4, [&machine] { machine.lose_power(); });
    static_cast<void>(engine_->save_metadata(new_metadata));
    ASSERT_TRUE(simulation_.run_until([&machine] { return !machine.is_running(); }, 1s));
    ASSERT_TRUE(engine_.start());
    ASSERT_TRUE(engine_->get_metadata() == old_metadata || engine_->get_metadata() == new_metadata);
  }
}

TEST_F(EngineLogTest, StopsAfterAFailedSync) {
  commit({{"key", "value"}});
  engine_.get_machine().get_disk_conditions().fail_next_sync = true;
  engine_->append(make_entry(2, 1, {}));
  engine_->request_sync();
  simulation_.run_for(1s);
  EXPECT_TRUE(engine_.get_fatal_error());
  EXPECT_EQ(engine_->get_durable_index(), 1U);
  EXPECT_FALSE(simulation_.run_task(engine_->save_metadata("vote")));
}

TEST_F(EngineLogTest, OpensAsNewAfterErasure) {
  commit_blobs("B", 10, 100 * kKiB);
  ASSERT_TRUE(simulation_.run_task(engine_->save_metadata("vote")));
  engine_.get_machine().crash();
  simulator::Process& process = engine_.get_machine().start_process();
  ASSERT_TRUE(erase_storage_engine(process.get_disk(), process.get_index_factory()));
  engine_.restart();
  EXPECT_TRUE(engine_->get_recovery_report().is_new);
  EXPECT_EQ(engine_->get_metadata(), "");
  EXPECT_EQ(engine_->get_last_index(), 0U);
  EXPECT_LT(get_image().get_used_bytes(), 300 * kKiB);
}

}  // namespace
}  // namespace shoal::storage
