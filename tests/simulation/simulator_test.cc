#include <gmock/gmock.h>

#include <set>

#include "base/runtime/async.h"
#include "simulator/simulation.h"

namespace shoal::simulator {
namespace {

using testing::ElementsAre;

// Returns the first byte of each of the file's first two sectors.
std::string read_sector_bytes(Disk& disk) {
  const Result<std::shared_ptr<File>> file = disk.open_file("file", {});
  if (!file) return "missing";
  std::string content(1024, '?');
  content.resize(*(*file)->read(0, content));
  return content.empty() ? "empty" : std::string{content[0], content[512]};
}

// Returns what a new process reads, over many seeds, after `run` has ended the first one.
std::set<std::string> collect_outcomes(absl::FunctionRef<void(Simulation&, Machine&, File&)> run) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Simulation simulation(seed);
    Machine& machine = simulation.add_machine("a");
    const std::shared_ptr<File> file =
        *machine.start_process().get_disk().open_file("file", {.create = true});
    EXPECT_TRUE(file->write(0, std::string(1024, 'a')));
    EXPECT_TRUE(file->sync());
    run(simulation, machine, *file);
    outcomes.insert(read_sector_bytes(machine.start_process().get_disk()));
  }
  return outcomes;
}

TEST(SimulatedDiskTest, CrashKeepsUnsyncedData) {
  EXPECT_THAT(collect_outcomes([](Simulation&, Machine& machine, File& file) {
                EXPECT_TRUE(file.write(0, std::string(1024, 'b')));
                machine.crash();
              }),
              ElementsAre("bb"));
}

TEST(SimulatedDiskTest, PowerLossTearsUnsyncedWritesAndDropsUnsyncedNames) {
  EXPECT_THAT(collect_outcomes([](Simulation&, Machine& machine, File& file) {
                EXPECT_TRUE(file.write(0, std::string(1024, 'b')));
                machine.lose_power();
              }),
              ElementsAre("aa", "ab", "ba", "bb", "missing"));
}

TEST(SimulatedDiskTest, InterruptedJobKeepsOnlyItsFirstMutations) {
  EXPECT_THAT(collect_outcomes([](Simulation& simulation, Machine& machine, File& file) {
                Disk& disk = machine.get_process().get_disk();
                EXPECT_TRUE(disk.sync_directory("."));
                machine.interrupt_disk_job(2, [&machine] { machine.lose_power(); });
                const auto work = [&file] {
                  for (const std::uint64_t offset : {0, 512})
                    EXPECT_TRUE(file.write(offset, "b") && file.sync());
                };
                disk.submit(DiskQueue::kLog, work, [] { ADD_FAILURE() << "the job completed"; });
                simulation.run_for(1s);
              }),
              ElementsAre("ba"));
}

TEST(SimulatedDiskTest, CrashKeepsAPrefixOfUnflushedIndexBatches) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Simulation simulation(seed);
    Machine& machine = simulation.add_machine("a");
    const std::shared_ptr<Index> index = *machine.start_process().get_index_factory().open_index("index");
    for (const std::string_view value : {"1", "2", "3", "4"}) {
      EXPECT_TRUE(index->write(std::array{IndexWrite{"key", value}}));
      EXPECT_TRUE(value != "2" || index->flush());
    }
    machine.crash();
    outcomes.insert((*machine.start_process().get_index_factory().open_index("index"))->get("key")->value());
  }
  EXPECT_THAT(outcomes, ElementsAre("2", "3", "4"));
}

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    server_.start_process().get_transport().set_handler(
        Service::kSet, [this](const Peer& peer, Message request, Responder respond) {
          roles_.push_back(peer.role);
          respond(std::move(request));
        });
  }
  ErrorCode call() {
    return simulation_
        .run_task(client_.get_transport().call("server", Channel::kDefault, Service::kSet, {}, 1s))
        .code();
  }

  Simulation simulation_{1};
  Machine& server_ = simulation_.add_machine("server");
  Process& client_ = simulation_.add_machine("client", Role::kClient).start_process();
  std::vector<Role> roles_;
};

TEST_F(SimulatedNetworkTest, CrashResetsConnectionsAndPowerLossIsSilent) {
  EXPECT_EQ(call(), ErrorCode::kOk);
  server_.crash();
  EXPECT_EQ(call(), ErrorCode::kUnavailable);
  server_.lose_power();
  EXPECT_EQ(call(), ErrorCode::kTimeout);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDeliversRequestAndDropsReply) {
  simulation_.get_network().block_link("server", "client");
  EXPECT_EQ(call(), ErrorCode::kTimeout);
  EXPECT_THAT(roles_, ElementsAre(Role::kClient));
}

TEST_F(SimulatedNetworkTest, PausedProcessHandlesRequestAfterResuming) {
  server_.get_process().get_loop().pause();
  EXPECT_EQ(call(), ErrorCode::kTimeout);
  EXPECT_THAT(roles_, testing::IsEmpty());
  server_.get_process().get_loop().resume();
  simulation_.run_for(1ms);
  EXPECT_THAT(roles_, ElementsAre(Role::kClient));
}

TEST(SimulatedEventLoopTest, TimerFollowsTheDriftingClock) {
  Simulation simulation(1);
  Machine& machine = simulation.add_machine("a");
  machine.set_clock_drift(kMaxClockDriftPpm);
  EventLoop& loop = machine.start_process().get_loop();
  const MonotonicTime start_time = loop.now();
  simulation.run_task(sleep_for(loop, 1047ms));
  EXPECT_EQ((loop.now() - start_time) / 1ms, 1047);
  EXPECT_EQ(simulation.now() / 1ms, 1000);
}

}  // namespace
}  // namespace shoal::simulator
