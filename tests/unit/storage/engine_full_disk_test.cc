// A disk that is full of blobs accepts as many bytes as are removed from it, in any order.
#include <gtest/gtest.h>

#include "engine_fixture.h"
#include "storage/blob/blob_location.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kCapacityBytes = 16 * kMiB;

struct FullDiskCase {
  const char* name;
  std::vector<std::size_t> blob_sizes;
  std::size_t removal_stride = 0;
  bool is_capacity_configured = false;
};

class EngineFullDiskTest : public testing::TestWithParam<FullDiskCase> {
 protected:
  EngineFullDiskTest() {
    if (!GetParam().is_capacity_configured)
      engine_.get_machine().get_disk_conditions().capacity_bytes = kCapacityBytes;
    simulation_.run_for(100ms);
  }

  static StorageOptions make_options() {
    StorageOptions options = make_small_options();
    if (GetParam().is_capacity_configured) options.capacity_bytes = kCapacityBytes;
    return options;
  }

  void commit(const Operations& operations) {
    engine_.commit(operations);
    apply_to_model(model_, operations);
  }

  // Commits about 32 KiB of blobs, as a leader admits them. Returns their size, or 0 if they do not fit.
  std::int64_t write_blobs() {
    Operations operations;
    std::int64_t byte_count = 0;
    while (std::cmp_less(byte_count, 32 * kKiB)) {
      const std::size_t size = GetParam().blob_sizes[blob_count_++ % GetParam().blob_sizes.size()];
      operations.push_back(
          {fmt::format("B{:08}", blob_count_), generate_content(simulation_.get_random(), size)});
      byte_count += static_cast<std::int64_t>(get_extent_size(size));
    }
    if (engine_->get_space().usable_bytes < byte_count) return 0;
    if (!simulation_.run_until([&] { return engine_->get_space().writable_bytes >= byte_count; }, 5s)) {
      ADD_FAILURE() << "no garbage was freed: usable_bytes=" << engine_->get_space().usable_bytes;
      return 0;
    }
    commit(operations);
    return byte_count;
  }

  std::int64_t fill_disk() {
    std::int64_t total_bytes = 0;
    while (const std::int64_t byte_count = write_blobs()) {
      total_bytes += byte_count;
      simulation_.run_for(engine_->get_space().is_out_of_space ? 500ms : 5ms);
    }
    return total_bytes;
  }

  std::int64_t remove_interleaved_blobs() {
    Operations removals;
    std::int64_t byte_count = 0;
    for (std::size_t index = 0; const auto& [key, content] : model_) {
      if (index++ % GetParam().removal_stride != 0) continue;
      removals.push_back({key, std::nullopt});
      byte_count += static_cast<std::int64_t>(get_extent_size(content.size()));
    }
    commit(removals);
    return byte_count;
  }

  simulator::Simulation simulation_{1};
  EngineFixture engine_{simulation_, "server", make_options()};
  KeyValues model_;
  std::size_t blob_count_ = 0;
};

TEST_P(EngineFullDiskTest, ReusesRemovedSpaceWithBoundedCopying) {
  EXPECT_GT(fill_disk(), kCapacityBytes * 3 / 4);
  std::int64_t removed_bytes = 0;
  std::int64_t written_bytes = 0;
  for (int round = 0; round < 3; ++round) {
    removed_bytes += remove_interleaved_blobs();
    written_bytes += fill_disk();
    EXPECT_GE(written_bytes + 128 * kKiB, removed_bytes);
  }
  simulation_.run_for(5s);
  const StorageStatistics settled = engine_->get_statistics();
  EXPECT_LE(settled.compacted_bytes, kCapacityBytes + 16 * written_bytes);
  simulation_.run_for(10s);
  EXPECT_EQ(engine_->get_statistics().index_flush_count, settled.index_flush_count);
  EXPECT_TRUE(engine_.read_state() == model_);
}

TEST_P(EngineFullDiskTest, KeepsEveryBlobThroughPowerLossWhileFreeing) {
  fill_disk();
  const std::int64_t removed_bytes = remove_interleaved_blobs();
  for (int round = 0; round < 20; ++round) {
    simulation_.run_for(make_options().reclaim_interval +
                        simulation_.get_random().generate_duration(0ms, 20ms));
    engine_.restart();
  }
  ASSERT_TRUE(engine_.read_state() == model_);
  commit({});
  EXPECT_GE(fill_disk() + 128 * kKiB, removed_bytes);
}

TEST_P(EngineFullDiskTest, RetainsTheLogForALaggingReplica) {
  fill_disk();
  const LogIndex retention_index = engine_->get_last_index() + 1;
  engine_->set_retention_index(retention_index);
  for (LogIndex index = retention_index; index < retention_index + 4; ++index) {
    engine_->append(make_entry(index, 1, {{fmt::format("Blate{}", index), std::string(64 * kKiB, 'x')}}));
    engine_.sync();
    engine_.apply_until(index);
    simulation_.run_for(1s);
  }
  EXPECT_TRUE(engine_->get_space().is_out_of_space);
  EXPECT_LE(engine_->get_first_index(), retention_index);
}

INSTANTIATE_TEST_SUITE_P(BlobSizes, EngineFullDiskTest,
                         testing::Values(FullDiskCase{"OneBlock", {4096}, 3, true},
                                         FullDiskCase{"OneBlockSparseRemovals", {4096}, 40, false},
                                         FullDiskCase{"OddSizes", {700, 5001, 13, 40000}, 7, false},
                                         FullDiskCase{"SmallBetweenBulk", {9000, 70000}, 4, true},
                                         FullDiskCase{"Bulk", {64 * kKiB}, 5, false}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace shoal::storage
