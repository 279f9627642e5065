// Recovery tells a frame that a power loss has interrupted from one that was damaged after its sync.
#include "engine_test_base.h"

namespace shoal::storage {
namespace {

constexpr std::size_t kSectorSize = 512;
constexpr std::array<std::size_t, 7> kPayloadSizes = {100,        6000,       40 * kKiB,  65 * kKiB,
                                                      100 * kKiB, 300 * kKiB, 1100 * kKiB};

Operations generate_operations(simulator::Random& random) {
  return {{"Bkey", generate_content(random, kPayloadSizes.at(random.generate_below(kPayloadSizes.size())))}};
}

// Returns after a power loss before one of the next frame's writes or syncs, and a start.
void interrupt_next_frame(simulator::Simulation& simulation, EngineFixture& engine,
                          const Operations& operations) {
  simulator::Machine& machine = engine.get_machine();
  machine.interrupt_disk_job(simulation.get_random().generate_below(6), [&machine] { machine.lose_power(); });
  engine->append(make_entry(engine->get_last_index() + 1, 1, operations));
  engine->request_sync();
  simulation.run_for(5ms);
  engine.restart();
}

TEST(TornFrameTest, InterruptedFrameIsNeverReported) {
  int dropped_count = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    simulator::Simulation simulation(seed);
    simulator::Random& random = simulation.get_random();
    EngineFixture engine(simulation, "server");
    for (int round_index = 0; round_index < 5; ++round_index) {
      for (auto count = random.generate_below(4); count > 0; --count)
        engine.commit(generate_operations(random));
      const LogIndex synced_index = engine->get_last_index();
      interrupt_next_frame(simulation, engine, generate_operations(random));
      ASSERT_EQ(engine->get_recovery_report().torn_last_index, 0U) << "seed=" << seed;
      ASSERT_FALSE(engine->get_recovery_report().has_data_loss) << "seed=" << seed;
      ASSERT_GE(engine->get_last_index(), synced_index) << "seed=" << seed;
      dropped_count += static_cast<int>(engine->get_last_index() == synced_index);
    }
  }
  EXPECT_GT(dropped_count, 100);
}

// A frame that recovery keeps may be acknowledged, even if the power loss tore its padding.
TEST(TornFrameTest, DamageToAnInterruptedFrameThatWasKeptIsReported) {
  int kept_count = 0;
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    simulator::Simulation simulation(seed);
    EngineFixture engine(simulation, "server");
    engine.commit({{"key", "value"}});
    interrupt_next_frame(simulation, engine, {{"Bkey", generate_content(simulation.get_random(), 300)}});
    if (engine->get_last_index() == 1) continue;
    ++kept_count;
    engine.damage_blob("Bkey");
    engine.restart();
    ASSERT_EQ(engine->get_recovery_report().torn_last_index, 2U) << "seed=" << seed;
  }
  EXPECT_GT(kept_count, 0);
}

TEST(TornFrameTest, AnySectorOfZerosOrOfMisplacedFillIsReported) {
  StorageOptions options = make_small_options();
  options.min_segment_bytes = options.max_segment_bytes = 4 * kMiB;
  for (const std::size_t payload_size : {6000, 300'000}) {
    for (std::uint64_t offset = kDiskBlockSize; offset < kDiskBlockSize + 6000; offset += kSectorSize) {
      for (const bool is_zeroed : {true, false}) {
        simulator::Simulation simulation(1);
        EngineFixture engine(simulation, "server", options);
        engine.commit({{"key", "value"}});
        simulator::FileContent& segment =
            engine.get_machine().get_disk_image().find_node("segments/1-0000000000000001")->content;
        std::string sector(kSectorSize, '\0');
        if (!is_zeroed) segment.read(offset + kSectorSize, sector);
        engine.commit({{"Bkey", generate_content(simulation.get_random(), payload_size)}});
        segment.write(offset, sector);
        segment.sync();
        engine.restart();
        EXPECT_TRUE(engine->get_last_index() == 2 || engine->get_recovery_report().torn_last_index >= 2)
            << "payload_size=" << payload_size << " offset=" << offset << " is_zeroed=" << is_zeroed;
      }
    }
  }
}

}  // namespace
}  // namespace shoal::storage
