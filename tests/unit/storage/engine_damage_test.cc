#include "engine_test_base.h"
#include "support/index_records.h"

namespace shoal::storage {
namespace {

class EngineDamageTest : public EngineTest {
 protected:
  void commit_on_both(const Operations& operations) {
    commit(operations);
    peer_.commit(operations);
  }

  static void set_segments_unreadable(EngineFixture& engine, bool is_unreadable) {
    for (const auto& [path, node] : engine.get_machine().get_disk_image().get_entries())
      node->is_unreadable = is_unreadable && path.starts_with("segments/");
  }

  EngineFixture peer_{simulation_, "peer"};
};

TEST_F(EngineDamageTest, VerifiesOnlyTheBlocksThatAreRead) {
  commit({{"Blarge", generate(kMiB)}});
  restart_cleanly();
  engine_.damage_blob("Blarge", 500 * kKiB);
  EXPECT_EQ(engine_.read_blob("Blarge", 4096, 4096)->view(), model_["Blarge"].substr(4096, 4096));
  EXPECT_EQ(engine_.read_blob("Blarge", 500 * kKiB, 1).code(), ErrorCode::kCorruption);
  EXPECT_FALSE(engine_.get_fatal_error());
}

TEST_F(EngineDamageTest, FreesTheGarbageOfASegmentThatIsReadableAgain) {
  commit_blobs("B", 1000, 2000);
  simulation_.run_for(2s);
  Operations removals;
  for (int index = 0; index < 1000; ++index) {
    if (index % 4 != 0) removals.push_back({fmt::format("B{}", index), std::nullopt});
  }
  set_segments_unreadable(engine_, true);
  commit(removals);
  simulation_.run_for(2s);
  const std::uint64_t compacted_bytes = engine_->get_statistics().compacted_bytes;
  const std::uint64_t used_bytes = get_image().get_used_bytes();
  set_segments_unreadable(engine_, false);
  simulation_.run_for(10s);
  EXPECT_GT(engine_->get_statistics().compacted_bytes, compacted_bytes);
  EXPECT_LT(get_image().get_used_bytes(), used_bytes);
  EXPECT_TRUE(engine_.read_state() == model_);
}

TEST_F(EngineDamageTest, RepairsAReadFromAPeerDurably) {
  commit_on_both({{"Bsmall", generate(4096)}, {"Blarge", generate(kMiB)}});
  restart_cleanly();
  engine_.set_peer(peer_);
  engine_.damage_blob("Bsmall");
  engine_.damage_blob("Blarge", kMiB - 1);
  EXPECT_TRUE(engine_.read_state() == model_);
  EXPECT_EQ(engine_->get_statistics().repair_count, 2U);
  restart_cleanly();
  EXPECT_TRUE(engine_.read_state() == model_);
  EXPECT_EQ(engine_->get_statistics().checksum_failure_count, 0U);
}

TEST_F(EngineDamageTest, RepairsTheBlobsOfAnUnreadableRepairPack) {
  commit_on_both({{"Bfirst", generate(4096)}, {"Bsecond", generate(4096)}});
  restart_cleanly();
  engine_.set_peer(peer_);
  for (int failure_count = 0; failure_count < 2; ++failure_count) {
    set_segments_unreadable(engine_, true);
    const ScrubReport report = *simulation_.run_task(engine_->scrub());
    EXPECT_EQ(report.repaired_count, 2U);
    ASSERT_EQ(report.unrepairable_count, 0U);
  }
  EXPECT_EQ(simulation_.run_task(engine_->scrub())->repaired_count, 0U);
  for (const auto& [key, content] : model_)
    EXPECT_EQ(simulation_.run_task(engine_->read_local_blob(key))->view(), content);
}

TEST_F(EngineDamageTest, BatchReadFailsWithoutAPeerAndOtherwiseReturnsEveryBlobInOrder) {
  commit_on_both({{"Bdamaged", generate(4096)}, {"Binline", generate(16)}, {"Blarge", generate(kMiB)}});
  restart_cleanly();
  commit_on_both({{"Bcached", generate(4096)}});
  engine_.damage_blob("Bdamaged");
  std::vector<BlobRecord> blobs;
  for (const auto& [key, content] : model_) blobs.push_back({key, engine_->get(key)->value_or("")});
  EXPECT_EQ(simulation_.run_task(engine_->read_blobs(blobs)).code(), ErrorCode::kCorruption);
  engine_.set_peer(peer_);
  const std::vector<Bytes> contents = *simulation_.run_task(engine_->read_blobs(blobs));
  ASSERT_EQ(contents.size(), 4U);
  for (std::size_t index = 0; index < blobs.size(); ++index)
    EXPECT_EQ(contents[index].view(), model_[blobs[index].key]);
}

TEST_F(EngineDamageTest, RefusesADifferentBlobFromAPeer) {
  commit({{"Bkey", generate(4096)}});
  peer_.commit({{"Bkey", generate(4096)}});
  restart_cleanly();
  engine_.set_peer(peer_);
  engine_.damage_blob("Bkey");
  EXPECT_EQ(engine_.read_blob("Bkey").code(), ErrorCode::kCorruption);
  EXPECT_EQ(simulation_.run_task(engine_->scrub())->unrepairable_count, 1U);
}

TEST_F(EngineDamageTest, ScrubRepairsBlobsThatNobodyReads) {
  for (int index = 0; index < 600; ++index) commit_on_both({{fmt::format("B{}", index), generate(1000)}});
  restart_cleanly();
  engine_.set_peer(peer_);
  engine_.damage_blob("B0");
  engine_.damage_blob("B99");
  const ScrubReport report = *simulation_.run_task(engine_->scrub());
  EXPECT_EQ(report.blob_count, 600U);
  EXPECT_EQ(report.repaired_count, 2U);
  EXPECT_EQ(report.unrepairable_count, 0U);
  EXPECT_EQ(simulation_.run_task(engine_->scrub())->repaired_count, 0U);
}

TEST_F(EngineDamageTest, ScrubsInTheBackground) {
  StorageOptions options = make_small_options();
  options.scrub_bytes_per_second = kMiB;
  options.scrub_interval = 2s;
  EngineFixture engine(simulation_, "scrubbed", options);
  const Operations operations{{"Bkey", generate(kMiB)}};
  engine.commit(operations);
  peer_.commit(operations);
  engine.set_peer(peer_);
  engine.damage_blob("Bkey");
  simulation_.run_for(5s);
  EXPECT_EQ(engine->get_statistics().repair_count, 1U);
}

TEST_F(EngineDamageTest, ReportsADamagedEntryUntilTheLossIsCleared) {
  commit_blobs("B", 5, 100);
  engine_.damage_blob("B2");
  engine_.restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(engine_->get_last_index(), 2U);
  engine_.commit({{"key", "value"}}, 2);
  engine_.restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
  engine_->clear_data_loss();
  simulation_.run_for(10ms);
  engine_.restart();
  EXPECT_FALSE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(engine_->get_last_index(), 3U);
  EXPECT_EQ(*engine_->get("key"), "value");
}

TEST_F(EngineDamageTest, DistinguishesADamagedLastEntryFromATornOneOnceIdle) {
  commit_blobs("B", 1, 100);
  simulation_.run_for(1s);
  engine_.damage_blob("B0");
  engine_.restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
}

TEST_F(EngineDamageTest, StopsOnADamagedIndexAndRestartsEmpty) {
  commit_blobs("B", 5, 100 * kKiB);
  ASSERT_TRUE(simulation_.run_task(engine_->save_metadata("vote")));
  restart_cleanly();
  get_image().get_indexes().begin()->second->corrupt();
  EXPECT_EQ(engine_->find("B0").code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(engine_.get_fatal_error());

  engine_.restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(engine_->get_metadata(), "vote");
  EXPECT_EQ(engine_->get_last_index(), 0U);
  simulation_.run_for(1s);
  EXPECT_EQ(get_image().get_indexes().size(), 2U);
  engine_->clear_data_loss();
  simulation_.run_for(1s);
  EXPECT_EQ(get_image().get_indexes().size(), 1U);
}

TEST_F(EngineDamageTest, ReturnsToAGenerationThatIsReadableAgain) {
  commit_blobs("B", 5, 1000);
  set_segments_unreadable(engine_, true);
  for (int start_count = 0; start_count < 2; ++start_count) {
    engine_.restart();
    EXPECT_EQ(engine_->get_last_index(), 0U);
    simulation_.run_for(5s);
  }
  set_segments_unreadable(engine_, false);
  engine_.restart();
  EXPECT_TRUE(engine_.read_state() == model_);
}

TEST_F(EngineDamageTest, KeepsTheSegmentsOfLostEntriesUntilTheLossIsCleared) {
  commit_blobs("B", 5, 1000);
  engine_.damage_blob("B0");
  engine_.restart();
  ASSERT_EQ(engine_->get_last_index(), 0U);
  const std::string path = "segments/1-0000000000000001";
  simulation_.run_for(1min);
  EXPECT_NE(get_image().find_node(path), nullptr);
  engine_->clear_data_loss();
  simulation_.run_for(1min);
  EXPECT_EQ(get_image().find_node(path), nullptr);
}

TEST_F(EngineDamageTest, CheckpointWaitsForAPeerThatCannotReadItsCopy) {
  commit_on_both({{"Bkey", generate(4096)}});
  restart_cleanly();
  peer_.restart();
  engine_.set_peer(peer_);
  for (EngineFixture* engine : {&engine_, &peer_}) set_segments_unreadable(*engine, true);
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  EXPECT_EQ(simulation_.run_task(checkpoint->read_batch("", kMiB)).code(), ErrorCode::kUnavailable);
  set_segments_unreadable(peer_, false);
  EXPECT_TRUE(simulation_.run_task(checkpoint->read_batch("", kMiB)));
}

TEST_F(EngineDamageTest, RebuiltReplicaCountsAMissingBlobAndRepairsItAtOnce) {
  commit_on_both({{"Bkey", generate(4096)}});
  restart_cleanly();
  engine_.damage_blob("Bkey");
  StorageOptions options = make_small_options();
  options.scrub_bytes_per_second = kMiB;
  options.scrub_interval = 1h;
  EngineFixture target(simulation_, "target", options);
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  const auto rebuild_target = [&] {
    simulation_.run_for(5s);
    ASSERT_TRUE(
        simulation_.run_task(target.receive_checkpoint(*checkpoint)->commit(checkpoint->get_position())));
  };
  rebuild_target();
  target.restart();
  EXPECT_EQ(target->get_scrub_status().unrepairable_count(), 1U);
  target.set_peer(peer_);
  rebuild_target();
  simulation_.run_for(1s);
  EXPECT_EQ(target->get_scrub_status().unrepairable_count(), 0U);
  EXPECT_TRUE(simulation_.run_task(target->read_local_blob("Bkey")));
}

TEST_F(EngineDamageTest, ReadOfADamagedBlobIsRepeatableIfTheBlobIsRemovedMeanwhile) {
  commit({{"Bkey", generate(4096)}});
  restart_cleanly();
  engine_.damage_blob("Bkey");
  const LogEntryPointer removal = make_entry(engine_->get_last_index() + 1, 1, {{"Bkey", std::nullopt}});
  engine_->append(removal);
  engine_.sync();
  auto read = engine_->read_blob("Bkey", 0, 4096);
  auto batch_read = engine_->read_blobs({{"Bkey", engine_->get("Bkey")->value_or("")}});
  apply_entry(*engine_.operator->(), *removal);
  EXPECT_EQ(simulation_.run_task(std::move(read)).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(simulation_.run_task(std::move(batch_read)).code(), ErrorCode::kUnavailable);
}

TEST_F(EngineDamageTest, DoesNotReportAnUnreadableSuperblockAsDamaged) {
  engine_.get_machine().crash();
  get_image().find_node("superblock")->is_unreadable = true;
  EXPECT_EQ(engine_.start().code(), ErrorCode::kIo);
}

TEST_F(EngineDamageTest, VerifiesAndRepairsAnInlineBlob) {
  commit_on_both({{"Binline", generate(16)}});
  restart_cleanly();
  Index& index = *get_image().get_indexes().begin()->second;
  std::string value = read_index_value(index, "Binline");
  value.back() ^= 1;
  ASSERT_TRUE(write_index_value(index, "Binline", value));
  EXPECT_EQ(engine_.read_blob("Binline").code(), ErrorCode::kCorruption);
  engine_.set_peer(peer_);
  EXPECT_EQ(simulation_.run_task(engine_->scrub())->repaired_count, 1U);
  engine_.restart();
  EXPECT_EQ(simulation_.run_task(engine_->read_local_blob("Binline"))->view(), model_["Binline"]);
}

TEST_F(EngineDamageTest, SurvivesDamageToOneSuperblockCopyButNotToBoth) {
  constexpr std::uint64_t kSecondCopyOffset = kMaxMetadataBytes + kDiskBlockSize;
  ASSERT_TRUE(simulation_.run_task(engine_->save_metadata("vote")));
  for (const std::uint64_t offset : {std::uint64_t{0}, kSecondCopyOffset}) {
    get_image().find_node("superblock")->content.flip_bit(offset + 14, 0);
    engine_.restart();
    EXPECT_EQ(engine_->get_metadata(), "vote");
  }
  engine_.get_machine().crash();
  for (const std::uint64_t offset : {std::uint64_t{0}, kSecondCopyOffset}) {
    get_image().find_node("superblock")->content.flip_bit(offset + 14, 0);
  }
  EXPECT_EQ(engine_.start().code(), ErrorCode::kCorruption);
}

// Whatever is hit, the engine reports a loss or holds every entry, and never returns wrong content.
TEST(EngineBitFlipTest, NeverLosesOrChangesDataSilently) {
  int loss_count = 0;
  int repair_count = 0;
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(seed);
    simulator::Simulation simulation(seed);
    simulator::Random& random = simulation.get_random();
    EngineFixture engine(simulation, "server");
    EngineFixture peer(simulation, "peer");
    engine.set_peer(peer);
    std::vector<Operations> log(random.generate_between(1, 40));
    for (std::size_t index = 0; index < log.size(); ++index) {
      log[index] = {{fmt::format("B{}", index),
                     generate_content(random, random.choose_value({10, 4000, 4000, 70000}))}};
      engine.commit(log[index]);
      peer.commit(log[index]);
    }
    const std::uint64_t sync_count = engine->get_statistics().sync_count;
    simulation.run_until([&] { return engine->get_statistics().sync_count > sync_count; }, 1s);
    engine.get_machine().lose_power();
    for (int index = 0; index < 2; ++index)
      engine.get_machine().get_disk_image().flip_random_bit(random, "segments");
    engine.restart();

    ASSERT_TRUE(engine->get_recovery_report().has_data_loss || engine->get_last_index() == log.size());
    KeyValues expected;
    for (LogIndex index = 0; index < engine->get_last_index(); ++index) apply_to_model(expected, log[index]);
    ASSERT_TRUE(engine.read_state() == expected);
    loss_count += engine->get_recovery_report().has_data_loss ? 1 : 0;
    repair_count += static_cast<int>(engine->get_statistics().repair_count);
  }
  EXPECT_GT(loss_count, 0);
  EXPECT_GT(repair_count, 0);
}

}  // namespace
}  // namespace shoal::storage
