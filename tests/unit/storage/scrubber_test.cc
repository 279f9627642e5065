#include "engine_test_base.h"

namespace shoal::storage {
namespace {

// A background pass has 10 batches of 512 blobs, and each takes 8 s.
constexpr int kBlobCount = 5000;
constexpr std::uint64_t kBlobSize = 1000;
constexpr std::uint64_t kTotalBytes = kBlobCount * kBlobSize;
constexpr std::uint64_t kBatchBytes = 512 * kBlobSize;
constexpr Duration kInterval = 100s;

StorageOptions make_scrub_options() {
  StorageOptions options = make_small_options();
  options.scrub_bytes_per_second = kMiB;
  options.scrub_interval = kInterval;
  options.reclaim_interval = 1s;
  return options;
}

class ScrubberTest : public EngineTest {
 protected:
  ScrubberTest() {
    Operations operations;
    for (int index = 0; index < kBlobCount; ++index) {
      operations.push_back({fmt::format("B{:04}", index), generate(kBlobSize)});
      if (operations.size() < 100) continue;
      scrubbed_.commit(operations);
      engine_.commit(std::exchange(operations, {}));
    }
    flush_and_restart();
  }

  void flush_and_restart() {
    EXPECT_TRUE(simulation_.run_task(scrubbed_->flush_applied_state()));
    scrubbed_.restart();
  }

  pb::ScrubStatus get_status() { return scrubbed_->get_scrub_status(); }

  bool run_until_verified(std::uint64_t byte_count) {
    return simulation_.run_until([&] { return get_status().verified_bytes() >= byte_count; }, 3 * kInterval);
  }

  bool run_until_pass_count(std::uint64_t pass_count) {
    return simulation_.run_until([&] { return get_status().pass_count() == pass_count; }, 3 * kInterval);
  }

  EngineFixture scrubbed_{simulation_, "scrubbed", make_scrub_options()};
};

TEST_F(ScrubberTest, ResumesAfterAPlannedStopWithoutRepeatingAnything) {
  ASSERT_TRUE(run_until_verified(5 * kBatchBytes));
  flush_and_restart();
  EXPECT_TRUE(get_status().is_running());
  EXPECT_EQ(get_status().verified_bytes(), 5 * kBatchBytes);
  EXPECT_EQ(get_status().total_bytes(), kTotalBytes);
  ASSERT_TRUE(run_until_pass_count(1));
  EXPECT_EQ(get_status().read_bytes(), kTotalBytes - 5 * kBatchBytes);
  EXPECT_FALSE(get_status().is_running());
}

TEST_F(ScrubberTest, FinishesAndRepairsEveryBlobDespiteRepeatedPowerLoss) {
  scrubbed_.set_peer(engine_);
  for (int index = 0; index < kBlobCount; index += 100) scrubbed_.damage_blob(fmt::format("B{:04}", index));
  ASSERT_TRUE(run_until_verified(kBatchBytes));
  for (int restart_count = 0; restart_count < 10 && get_status().pass_count() == 0; ++restart_count) {
    simulation_.run_for(19s);
    scrubbed_.restart();
  }
  EXPECT_EQ(get_status().pass_count(), 1);
  EXPECT_GT(get_status().repaired_count(), 0);
  EXPECT_LE(get_status().repaired_count(), kBlobCount / 100);
  const ScrubReport report = *simulation_.run_task(scrubbed_->scrub());
  EXPECT_EQ(report.repaired_count + report.unrepairable_count, 0);
}

TEST_F(ScrubberTest, RestartsDoNotExtendThePause) {
  ASSERT_TRUE(run_until_pass_count(1));
  for (int restart_count = 0; restart_count < 16 && !get_status().is_running(); ++restart_count) {
    flush_and_restart();
    simulation_.run_for(kInterval / 10);
  }
  EXPECT_TRUE(get_status().is_running());
}

TEST_F(ScrubberTest, DamageAndReportedRepairsSurvivePowerLoss) {
  scrubbed_.damage_blob("B0007");
  EXPECT_EQ(simulation_.run_task(scrubbed_->scrub())->unrepairable_count, 1);
  scrubbed_.restart();
  EXPECT_EQ(get_status().unrepairable_count(), 1);
  EXPECT_EQ(get_status().repaired_count(), 0);

  scrubbed_.set_peer(engine_);
  EXPECT_EQ(simulation_.run_task(scrubbed_->scrub())->repaired_count, 1);
  scrubbed_.restart();
  EXPECT_EQ(get_status().unrepairable_count(), 0);
  EXPECT_EQ(get_status().repaired_count(), 1);
  EXPECT_GT(get_status().last_repair_time(), 0);
  EXPECT_EQ(simulation_.run_task(scrubbed_->scrub())->repaired_count, 0);
}

TEST_F(ScrubberTest, ARequestedPassReplacesTheFindingsOfTheBackgroundPass) {
  scrubbed_.damage_blob("B0007");
  ASSERT_TRUE(run_until_verified(kBatchBytes));
  EXPECT_EQ(get_status().unrepairable_count(), 1);
  scrubbed_.set_peer(engine_);
  EXPECT_EQ(simulation_.run_task(scrubbed_->scrub())->repaired_count, 1);
  simulation_.run_for(kInterval / 4);
  EXPECT_FALSE(get_status().is_running());
  EXPECT_EQ(get_status().unrepairable_count(), 0);
}

TEST_F(ScrubberTest, ARequestedPassCountsEachRepairByConcurrentReadsOnce) {
  scrubbed_.set_peer(engine_);
  scrubbed_.damage_blob("B4999");
  const auto first_read = scrubbed_->read_blob("B4999", 0, kBlobSize);
  const auto second_read = scrubbed_->read_blob("B4999", 0, kBlobSize);
  EXPECT_EQ(simulation_.run_task(scrubbed_->scrub())->repaired_count, 1);
  EXPECT_EQ(get_status().repaired_count(), 1);
}

TEST_F(ScrubberTest, CountsRepairsByReadsAndRecoveriesFromADamagedLog) {
  scrubbed_.set_peer(engine_);
  scrubbed_.damage_blob("B0007");
  EXPECT_TRUE(scrubbed_.read_blob("B0007"));
  EXPECT_EQ(get_status().repaired_count(), 1);
  flush_and_restart();
  for (const char* key : {"Bfirst", "Bsecond", "Bthird"}) scrubbed_.commit({{key, generate(kBlobSize)}});
  scrubbed_.damage_blob("Bfirst");
  scrubbed_.restart();
  scrubbed_->clear_data_loss();
  scrubbed_->clear_data_loss();
  flush_and_restart();
  EXPECT_EQ(get_status().repaired_count(), 1);
  EXPECT_EQ(get_status().recovery_count(), 1);
}

TEST_F(ScrubberTest, RepairsCombineTheIntactBlocksOfTwoCopies) {
  constexpr std::uint64_t kBlockSize = 32 * kKiB;
  const std::string content = generate(3 * kBlockSize);
  for (EngineFixture* fixture : {&scrubbed_, &engine_})
    fixture->commit({{"Bcomplete", content}, {"Bpartial", content}});
  flush_and_restart();
  restart_cleanly();
  scrubbed_.set_peer(engine_);
  for (const char* key : {"Bcomplete", "Bpartial"}) {
    scrubbed_.damage_blob(key, 0);
    engine_.damage_blob(key, kBlockSize);
  }
  for (EngineFixture* fixture : {&scrubbed_, &engine_}) fixture->damage_blob("Bpartial", 2 * kBlockSize);
  const ScrubReport report = *simulation_.run_task(scrubbed_->scrub());
  EXPECT_EQ(report.repaired_count, 1);
  EXPECT_EQ(report.unrepairable_keys, std::vector<std::string>{"Bpartial"});

  // A rebuilt replica has no peer here.
  EngineFixture rebuilt(simulation_, "rebuilt");
  const std::unique_ptr<Checkpoint> checkpoint = scrubbed_->create_checkpoint();
  ASSERT_TRUE(
      simulation_.run_task(rebuilt.receive_checkpoint(*checkpoint)->commit(checkpoint->get_position())));
  for (EngineFixture* fixture : {&scrubbed_, &rebuilt}) {
    EXPECT_TRUE(fixture->read_blob("Bcomplete")->view() == content);
    const Result<Bytes> blocks = fixture->read_blob("Bpartial", 0, 2 * kBlockSize);
    EXPECT_TRUE(blocks && content.starts_with(blocks->view()));
    EXPECT_EQ(fixture->read_blob("Bpartial").code(), ErrorCode::kCorruption);
  }
}

TEST_F(ScrubberTest, RepairsByReadsShareAPack) {
  scrubbed_.set_peer(engine_);
  simulation_.run_for(5s);
  const std::uint64_t segment_count = scrubbed_->get_statistics().segment_count;
  for (int index = 0; index < 30; ++index) {
    const std::string key = fmt::format("B{:04}", index);
    scrubbed_.damage_blob(key);
    ASSERT_TRUE(scrubbed_.read_blob(key));
    simulation_.run_for(1s);
  }
  EXPECT_EQ(get_status().repaired_count(), 30);
  EXPECT_LE(scrubbed_->get_statistics().segment_count, segment_count + 2);
}

}  // namespace
}  // namespace shoal::storage
