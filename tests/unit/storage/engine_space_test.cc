#include "engine_test_base.h"

namespace shoal::storage {
namespace {

using EngineSpaceTest = EngineTest;

constexpr std::uint64_t kIdleOverheadBytes = 700 * kKiB;

TEST_F(EngineSpaceTest, PunchesHolesForBulkBlobsWithoutCopying) {
  commit_blobs("B", 60, 128 * kKiB);
  for (int index = 0; index < 60; index += 2) commit({{fmt::format("B{}", index), std::nullopt}});
  simulation_.run_for(1s);
  EXPECT_LT(get_image().get_used_bytes(), 30 * 128 * kKiB + kIdleOverheadBytes);
  EXPECT_EQ(engine_->get_statistics().compacted_bytes, 0U);
  engine_.restart();
  EXPECT_TRUE(engine_.read_state() == model_);
}

TEST_F(EngineSpaceTest, FreesLargeSegmentsInStepsWhileTheLogIsWritten) {
  StorageOptions options = make_small_options();
  options.max_segment_bytes = 16 * kMiB;
  EngineFixture engine(simulation_, "large-segments", options);
  const simulator::DiskImage& image = engine.get_machine().get_disk_image();
  Operations removals;
  for (int index = 0; index < 40; ++index) {
    removals.push_back({fmt::format("B{}", index), std::nullopt});
    engine.commit({{removals.back().key, generate(kMiB)}});
  }
  engine.commit(removals);
  const Duration deadline = simulation_.now() + 10s;
  std::uint64_t max_freed_bytes = 0;
  for (std::uint64_t used_bytes = image.get_used_bytes(); used_bytes > 24 * kMiB;) {
    ASSERT_LT(simulation_.now(), deadline);
    engine.commit({{"key", "value"}});
    const std::uint64_t previous_bytes = std::exchange(used_bytes, image.get_used_bytes());
    max_freed_bytes = std::max(max_freed_bytes, previous_bytes - std::min(previous_bytes, used_bytes));
  }
  EXPECT_LE(max_freed_bytes, 4 * kMiB);
}

TEST_F(EngineSpaceTest, CompactsSparseSmallBlobsAndThenStops) {
  commit_blobs("B", 1000, 500);
  simulation_.run_for(2s);
  EXPECT_LT(get_image().get_used_bytes(), 2 * 1000 * 500 + kIdleOverheadBytes);
  const StorageStatistics settled = engine_->get_statistics();
  simulation_.run_for(10s);
  EXPECT_EQ(engine_->get_statistics().compacted_bytes, settled.compacted_bytes);
  EXPECT_EQ(engine_->get_statistics().sync_count, settled.sync_count);
  EXPECT_EQ(engine_->get_statistics().index_flush_count, settled.index_flush_count);
  engine_.restart();
  EXPECT_TRUE(engine_.read_state() == model_);
}

TEST_F(EngineSpaceTest, PunchesTheUnusedEndOfALargeSegmentWithoutCopying) {
  StorageOptions options = make_small_options();
  options.min_segment_bytes = options.max_segment_bytes = 32 * kMiB;
  EngineFixture engine(simulation_, "large-segments", options);
  Operations blobs;
  for (int index = 0; index < 200; ++index) blobs.push_back({fmt::format("B{}", index), generate(32 * kKiB)});
  engine.commit(blobs);
  apply_to_model(model_, blobs);
  engine.restart();  // Starts a new segment.
  engine.commit({});
  simulation_.run_for(5s);
  EXPECT_LT(engine->get_statistics().segment_bytes, options.max_segment_bytes + 8 * kMiB);
  EXPECT_EQ(engine->get_statistics().compacted_bytes, 0U);
  EXPECT_TRUE(engine.read_state() == model_);
}

TEST_F(EngineSpaceTest, SuspendsCompactionWhenALoadStarts) {
  constexpr int kBlobCount = 2000;
  constexpr std::uint64_t kBlobSize = 500;
  StorageOptions options = make_small_options();
  options.reclaim_interval = 1s;
  EngineFixture engine(simulation_, "long-interval", options);
  for (int index = 0; index < kBlobCount; ++index)
    engine.commit({{fmt::format("B{}", index), generate(kBlobSize)}});
  const auto get_compacted_bytes = [&] { return engine->get_statistics().compacted_bytes; };
  ASSERT_EQ(get_compacted_bytes(), 0U);
  while (get_compacted_bytes() == 0) simulation_.run_for(1ms);
  // Bulk blobs leave too little garbage for a pass of their own.
  for (int index = 0; index < 20; ++index) {
    engine.commit({{fmt::format("Bbulk{}", index), generate(512 * kKiB)}});
    simulation_.run_for(50ms);
  }
  EXPECT_LT(get_compacted_bytes(), kBlobCount * kBlobSize / 2);
  simulation_.run_for(5s);
  EXPECT_GT(get_compacted_bytes(), kBlobCount * kBlobSize * 3 / 4);
}

TEST_F(EngineSpaceTest, FreesTheSegmentsOfInlineBlobsWithoutCopying) {
  commit_blobs("B", 1000, make_small_options().max_inline_blob_bytes);
  simulation_.run_for(2s);
  EXPECT_LT(get_image().get_used_bytes(), kIdleOverheadBytes);
  EXPECT_EQ(engine_->get_statistics().compacted_bytes, 0U);
  engine_.restart();
  EXPECT_TRUE(engine_.read_state() == model_);
  EXPECT_EQ(engine_.read_blob("B7", 3, 5)->view(), model_["B7"].substr(3, 5));
}

TEST_F(EngineSpaceTest, FreesPayloadsThatNeverGotAKey) {
  for (int index = 0; index < 20; ++index)
    commit({{"", generate(200 * kKiB)}, {fmt::format("B{}", index), generate(64 * kKiB)}});
  simulation_.run_for(1s);
  EXPECT_LT(get_image().get_used_bytes(), 20 * 64 * kKiB + kIdleOverheadBytes);
}

TEST_F(EngineSpaceTest, CompletesASlowReadOfARemovedBlob) {
  commit({{"Bkey", generate(kMiB)}});
  simulator::DiskConditions& conditions = engine_.get_machine().get_disk_conditions();
  const simulator::DiskConditions normal_conditions = conditions;
  conditions.min_latency = conditions.max_latency = 5s;
  Future<Result<Bytes>> read = engine_->read_blob("Bkey", 0, kMiB);
  conditions = normal_conditions;
  engine_.commit({{"Bkey", std::nullopt}});
  EXPECT_TRUE(simulation_.run_task(std::move(read))->view() == model_["Bkey"]);
  simulation_.run_for(1s);
  EXPECT_LT(get_image().get_used_bytes(), kIdleOverheadBytes);
}

TEST_F(EngineSpaceTest, KeepsAReserveForRemovals) {
  engine_.get_machine().get_disk_conditions().capacity_bytes = 16 * kMiB;
  simulation_.run_for(100ms);
  for (int index = 0; !engine_->get_space().is_out_of_space; ++index)
    commit({{fmt::format("B{}", index), generate(100 * kKiB)}});
  EXPECT_GT(engine_->get_statistics().blob_bytes, 12 * kMiB);
  remove_all_keys();
  simulation_.run_for(1s);
  EXPECT_FALSE(engine_.get_fatal_error());
  EXPECT_GT(engine_->get_space().available_bytes, 14 * kMiB);
}

TEST_F(EngineSpaceTest, RemovesOnADiskThatAnotherProgramFilled) {
  commit_blobs("B", 40, 100 * kKiB);
  simulation_.run_for(1s);
  engine_.get_machine().get_disk_conditions().capacity_bytes = get_image().get_used_bytes();
  for (int index = 0; index < 40; ++index) commit({{fmt::format("B{}", index), std::nullopt}});
  simulation_.run_for(1s);
  EXPECT_FALSE(engine_.get_fatal_error());
  EXPECT_LT(get_image().get_used_bytes(), kIdleOverheadBytes);
}

TEST_F(EngineSpaceTest, RestartsOnAFullDiskAndResumesAWriteThatFoundItFull) {
  commit_blobs("B", 10, 100 * kKiB);
  simulator::DiskConditions& conditions = engine_.get_machine().get_disk_conditions();
  conditions.capacity_bytes = get_image().get_used_bytes();
  engine_.restart();
  engine_->append(make_entry(11, 1, {{"Blarge", generate(4 * kMiB)}}));
  engine_->request_sync();
  simulation_.run_for(1s);
  EXPECT_EQ(engine_->get_durable_index(), 10U);
  conditions.capacity_bytes = kGiB;
  engine_.sync();
  EXPECT_FALSE(engine_.get_fatal_error());
}

TEST_F(EngineSpaceTest, RetainedLogKeepsNoUnusedPreallocation) {
  StorageOptions options = make_small_options();
  options.max_retained_log_bytes = kGiB;
  EngineFixture engine(simulation_, "retaining", options);
  for (LogIndex index = 1; index <= 100; ++index) {
    engine->append(make_entry(index, 1, {{"key", generate(options.min_segment_bytes / 2)}}));
    engine.sync();
    engine.apply_until(index);
    simulation_.run_for(5 * options.reclaim_interval);
  }
  EXPECT_EQ(engine->get_first_index(), 1U);
  const StorageStatistics statistics = engine->get_statistics();
  EXPECT_LE(statistics.segment_bytes, statistics.logged_bytes + 4 * options.min_segment_bytes);
}

TEST_F(EngineSpaceTest, MeasuresASharedDiskAsTheLogGrows) {
  constexpr std::uint64_t kBlobSize = 64 * kKiB;
  StorageOptions options = make_small_options();
  options.reclaim_interval = 1h;
  EngineFixture engine(simulation_, "sharing", options);
  auto& capacity_bytes = engine.get_machine().get_disk_conditions().capacity_bytes;
  capacity_bytes = 96 * kMiB;
  engine.restart();
  for (int index = 0; std::cmp_greater(engine->get_space().writable_bytes, kBlobSize); ++index) {
    engine.commit({{fmt::format("B{}", index), generate(kBlobSize)}});
    // Two other servers store the same blob.
    capacity_bytes -= 2 * kBlobSize;
    ASSERT_GT(capacity_bytes, engine.get_machine().get_disk_image().get_used_bytes() + 2 * kBlobSize);
  }
}

TEST_F(EngineSpaceTest, AppliesTheConfiguredCapacity) {
  StorageOptions options = make_small_options();
  options.capacity_bytes = 4 * kMiB;
  EngineFixture engine(simulation_, "limited", options);
  EXPECT_EQ(engine->get_space().total_bytes, 4 * kMiB);
  EXPECT_FALSE(engine->get_space().is_out_of_space);
  engine.commit({{"Bkey", generate(4 * kMiB)}});
  simulation_.run_for(1s);
  EXPECT_TRUE(engine->get_space().is_out_of_space);
  engine.commit({{"Bkey", std::nullopt}});
  simulation_.run_for(1s);
  EXPECT_FALSE(engine->get_space().is_out_of_space);
}

}  // namespace
}  // namespace shoal::storage
