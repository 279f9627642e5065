// Every scrub ends under steady writes, and a finished one leaves no damage unreported.
#include "engine_test_base.h"

namespace shoal::storage {
namespace {

constexpr int kSlotCount = 4;
constexpr int kBlobsPerSlot = 700;  // More than a batch.
constexpr std::uint64_t kBlobSize = 1000;

std::string make_key(int slot, int blob_id) { return fmt::format("B{:02}{:08}", slot, blob_id); }

StorageOptions make_scrub_options() {
  StorageOptions options = make_small_options();
  options.scrub_bytes_per_second = 16 * kMiB;  // 1,024 small blobs.
  options.scrub_interval = 1h;
  return options;
}

// The parameter is the size of the new blobs: inline, small or bulk.
class ScrubUnderLoadTest : public EngineTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  ScrubUnderLoadTest() {
    for (int blob_id = 0; blob_id < kBlobsPerSlot; ++blob_id) {
      Operations operations;
      for (int slot = 0; slot < kSlotCount; ++slot)
        operations.push_back({make_key(slot, blob_id), generate(kBlobSize)});
      scrubbed_.commit(operations);
      engine_.commit(operations);
    }
    simulation_.run_for(1s);
    EXPECT_TRUE(simulation_.run_task(scrubbed_->flush_applied_state()));
    scrubbed_.restart();
  }

  // Writes at twice the scrub's rate. Removals of the blobs of slot 0 make the cleaner move the others.
  void run_pass_under_load() {
    ASSERT_TRUE(simulation_.run_until([this] { return scrubbed_->get_scrub_status().is_running(); }, 2h));
    const std::uint64_t write_count = 3 * kMiB / std::max(GetParam(), 16 * kKiB);
    int blob_id = kBlobsPerSlot;
    for (int step = 0; step < 100 && scrubbed_->get_scrub_status().pass_count() == 0; ++step) {
      Operations operations;
      for (std::uint64_t index = 0; index < write_count; ++index)
        operations.push_back({make_key(2, blob_id++), std::string(GetParam(), 'x')});
      for (int index = step; index < kBlobsPerSlot; index += 30) {
        for (const int slot : {0, 1}) operations.push_back({make_key(slot, index), std::nullopt});
      }
      scrubbed_.commit(operations);
      simulation_.run_for(90ms);
    }
    ASSERT_EQ(scrubbed_->get_scrub_status().pass_count(), 1U);
  }

  void damage_slot(int slot) {
    for (int blob_id = 0; blob_id < kBlobsPerSlot; ++blob_id) scrubbed_.damage_blob(make_key(slot, blob_id));
  }

  EngineFixture scrubbed_{simulation_, "scrubbed", make_scrub_options()};
};

TEST_P(ScrubUnderLoadTest, RepairsEveryOldBlobIntoFewFiles) {
  scrubbed_.set_peer(engine_);
  for (const int slot : {2, 3}) damage_slot(slot);
  run_pass_under_load();
  EXPECT_EQ(scrubbed_->get_scrub_status().repaired_count(), 2U * kBlobsPerSlot);
  EXPECT_LT(scrubbed_->get_statistics().segment_count, 1U * kBlobsPerSlot);
  const ScrubReport report = *simulation_.run_task(scrubbed_->scrub());
  EXPECT_EQ(report.repaired_count + report.unrepairable_count, 0U);
}

TEST_P(ScrubUnderLoadTest, ReportsEveryBlobThatNoPeerSupplies) {
  for (const int slot : {2, 3}) damage_slot(slot);
  run_pass_under_load();
  EXPECT_EQ(scrubbed_->get_scrub_status().unrepairable_count(), 2U * kBlobsPerSlot);
  EXPECT_EQ(scrubbed_->get_scrub_status().repaired_count(), 0U);
}

INSTANTIATE_TEST_SUITE_P(BlobSizes, ScrubUnderLoadTest, testing::Values(8, kBlobSize, 256 * kKiB));

}  // namespace
}  // namespace shoal::storage
