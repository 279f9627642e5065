#include "server/service/local_state_file.h"

#include <gtest/gtest.h>

#include "control/node/checksummed_record.h"
#include "server/service/storage_server.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

class LocalStateFileTest : public testing::Test {
 protected:
  // Requests a save of a state with `volume_id` from a new process.
  void start_saving(std::uint64_t volume_id) {
    simulator::Process& process = machine_.start_process();
    process
        .emplace<LocalStateFile>(process.get_loop(), process.get_disk(),
                                 [volume_id] {
                                   pb::LocalState state;
                                   state.set_volume_id(volume_id);
                                   return state;
                                 })
        .request_save();
  }

  void write_file(std::string_view content) {
    Disk& disk = machine_.start_process().get_disk();
    ASSERT_TRUE((*disk.open_file("local-state", {.create = true}))->write(0, content));
    machine_.crash();
  }

  Result<pb::LocalState> load_state() {
    simulator::Process& process = machine_.start_process();
    Result<pb::LocalState> state = LocalStateFile::load(process.get_loop(), process.get_disk());
    machine_.crash();
    return state;
  }

  Status open_server(StorageServerOptions options) {
    simulator::Process& process = machine_.start_process();
    const Status status =
        to_status(StorageServer::open(process.get_loop(), process.get_disk(), process.get_index_factory(),
                                      process.get_transport(), options));
    machine_.crash();
    return status;
  }

  simulator::Simulation simulation_{1};
  simulator::Machine& machine_ = simulation_.add_machine("server:1");
};

TEST_F(LocalStateFileTest, PowerLossDuringASaveLeavesTheOldOrTheNewState) {
  std::uint64_t saved_id = load_state()->volume_id();
  for (std::uint64_t volume_id = 1; volume_id <= 100; ++volume_id) {
    start_saving(volume_id);
    machine_.interrupt_disk_job(volume_id % 8, [this] { machine_.lose_power(); });
    simulation_.run_for(100ms);
    const bool is_complete = machine_.is_running();
    machine_.lose_power();
    const std::uint64_t loaded_id = load_state()->volume_id();
    EXPECT_TRUE(loaded_id == volume_id || (loaded_id == saved_id && !is_complete)) << volume_id;
    saved_id = loaded_id;
  }
  EXPECT_NE(saved_id, 0);
}

TEST_F(LocalStateFileTest, DamagedFileIsIgnored) {
  write_file("damaged");
  EXPECT_EQ(load_state()->volume_id(), 0);
}

TEST_F(LocalStateFileTest, ServerRefusesAnUnknownFormat) {
  write_file(encode_record(pb::LocalState(), 2));
  EXPECT_EQ(open_server({.name = "a", .address = "server:1", .config_addresses = {"config:1"}}).code(),
            ErrorCode::kUnsupported);
}

TEST_F(LocalStateFileTest, ServerRefusesInvalidOptions) {
  EXPECT_TRUE(open_server({.name = "a", .address = "server:1", .config_addresses = {"config:1"}}));
  EXPECT_EQ(open_server({.name = "a", .address = "server:1"}).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(open_server({.name = "a\n", .address = "server:1", .config_addresses = {"config:1"}}).code(),
            ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace shoal
