// Disks that are rolled back, unproven, unreadable or diverged.
#include <fcntl.h>
#include <spawn.h>

#include <fstream>

#include "base/runtime/host_memory.h"
#include "cluster/cluster_fixture.h"
#include "storage/index/rocksdb_index.h"
#include "support/index_records.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::AllOf;

class RejoinTest : public ClusterFixture {
 protected:
  [[nodiscard]] fs::path get_data_path(const std::string& name) const {
    return cluster.get_node_path(name) / "data";
  }

  std::vector<std::string> get_followers() {
    std::vector<std::string> names = get_members(0);
    std::erase(names, get_leader(0));
    return names;
  }

  void kill_node(const std::string& name) {
    std::ifstream command_line(fmt::format("/proc/{}/cmdline", cluster.get_pid(name)));
    std::vector<std::string> arguments;
    for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
    node_arguments_[name] = std::move(arguments);
    cluster.kill_nodes({name});
  }

  // Starts only this node, which kill_node has stopped.
  void start_node(const std::string& name) {
    std::vector<char*> arguments;
    for (std::string& argument : node_arguments_.at(name)) arguments.push_back(argument.data());
    arguments.push_back(nullptr);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addchdir_np(&actions, cluster.get_node_path(name).c_str());
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "log", O_WRONLY | O_APPEND, 0);
    EXPECT_EQ(::posix_spawn(nullptr, arguments.front(), &actions, nullptr, arguments.data(), environ), 0);
    posix_spawn_file_actions_destroy(&actions);
  }

  // Overwrites the superblock in place, so that it keeps its inode as in a restored snapshot.
  void restore_data(const std::string& name, const fs::path& copy_path) const {
    for (const fs::directory_entry& entry : fs::directory_iterator(get_data_path(name))) {
      if (entry.path().filename() != "superblock") fs::remove_all(entry);
    }
    fs::copy(copy_path, get_data_path(name),
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  [[nodiscard]] bool wait_for_problem(const std::string& name, const std::string& problem) const {
    return cluster.wait_for_status([&](const json& status) {
      return std::ranges::any_of(
          status.at("replica_sets").at(0).at("member_problems"),
          [&](const json& item) { return item.at("server") == name && item.at("problem") == problem; });
    });
  }

  [[nodiscard]] bool wait_for_status_text(const std::string& text) const {
    return cluster.wait_for_status(
        [&](const json&) { return testing::Value(cluster.run_admin({"status"}), Prints(text)); });
  }

  void expect_no_loss_after_rollback(bool is_store_down) {
    // The second set is the witness that lets the first serve without the store and a member.
    ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", is_store_down ? "6" : "3"}));
    const std::vector<std::string> names = get_members(0);
    const fs::path copy_path = cluster.get_path() / "copy";
    cluster.signal_nodes({names[0]}, SIGSTOP);
    fs::copy(get_data_path(names[0]), copy_path, fs::copy_options::recursive);
    kill_node(names[1]);
    if (is_store_down) cluster.kill_nodes(config_servers);
    cluster.signal_nodes({names[0]}, SIGCONT);
    // The directory is wide, so each set gets some of these.
    FileSizes late_files = make_file_sizes("late", 40);
    ASSERT_THAT(TestClient(cluster).publish_files("large", late_files), IsOk());
    directories["large"].merge(late_files);

    kill_node(names[0]);
    kill_node(names[2]);
    restore_data(names[0], copy_path);
    start_node(names[0]);
    start_node(names[1]);
    ASSERT_TRUE(wait_for_problem(names[0], "rolled-back"));
    ASSERT_TRUE(wait_for_status_text("set 1 needs all its members"));
    EXPECT_THAT(cluster.run_admin({"confirm-disks", "--accept-data-loss"}),
                FailsWith(1, is_store_down ? "waiting_count=2" : "waiting_count=1"));
    EXPECT_EQ(cluster.get_status().at("health"), "unavailable");
    ASSERT_THAT(cluster.start(), Succeeds());
    expect_intact_cluster();
  }

 private:
  std::map<std::string, std::vector<std::string>> node_arguments_;
};

TEST_F(RejoinTest, RolledBackDiskWaitsForTheThirdMember) { expect_no_loss_after_rollback(false); }

TEST_F(RejoinTest, RolledBackDiskWaitsWhileTheStoreIsDown) { expect_no_loss_after_rollback(true); }

TEST_F(RejoinTest, TwoRestartedProcessesContinueWithoutTheThird) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  for (const std::string& name : cluster.list_nodes()) kill_node(name);
  for (const char* name : {"server-1", "server-2"}) start_node(name);
  // They elect a leader without the store, but only the store can show that they were not revoked.
  ASSERT_TRUE(cluster.wait_for_status(
      [](const json& status) { return status.at("replica_sets").at(0).at("health") == "degraded"; }));
  ASSERT_TRUE(wait_for_status_text("no set has all its members"));
  for (const std::string& name : config_servers) start_node(name);
  expect_intact_files();
}

TEST_F(RejoinTest, OneCommandConfirmsTheSetAndTheStoreAfterAReboot) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  EXPECT_THAT(cluster.run_admin({"confirm-disks"}), Prints("No disk needs"));
  for (const std::string& name : cluster.list_nodes()) kill_node(name);
  for (const char* name : {"config-1", "config-2", "server-1", "server-2"}) {
    std::ranges::fill(HostMemory::open(get_data_path(name))->get_words(), 0);
    start_node(name);
  }
  ASSERT_TRUE(cluster.wait_for_status([](const json& status) {
    return status.at("config_store").at("member_problems").size() == 2 &&
           status.at("replica_sets").at(0).at("member_problems").size() == 2;
  }));
  EXPECT_THAT(cluster.run_admin({"confirm-disks", "--dry-run"}), Prints("Would confirm in set 1"));
  EXPECT_THAT(cluster.run_admin({"status"}),
              AllOf(Prints("the configuration store needs all its members, or `shoal confirm-disks`"),
                    Prints("set 1 needs all its members"), Prints("server-1(unproven)")));
  EXPECT_THAT(cluster.run_admin({"confirm-disks", "--accept-data-loss"}),
              AllOf(Prints("Confirmed in the configuration store"),
                    Prints("Confirmed in set 1: server-1, server-2")));
  expect_intact_files();
  ASSERT_THAT(cluster.start(), Succeeds());
  expect_intact_cluster();
}

TEST_F(RejoinTest, UnreadableIndexIsRebuilt) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  for (const char* name : {"server-1", "config-1"}) {
    kill_node(name);
    const fs::path path = get_data_path(name) / "index-1" / "CURRENT";
    ASSERT_TRUE(fs::remove(path));
    // A read at offset 0 fails with EIO.
    fs::create_symlink("/proc/self/mem", path);
  }
  ASSERT_THAT(cluster.start(), Succeeds());
  expect_intact_cluster();
}

TEST_F(RejoinTest, FsckTakesADivergedMemberOutOfServiceUntilItsDataIsMovedAside) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  const std::vector<std::string> names{"server-1", "config-1"};
  cluster.kill_nodes(names);
  for (const std::string& name : names) {
    const auto factory = create_rocksdb_index_factory(get_data_path(name), 4 * kMiB);
    const std::shared_ptr<Index> index = *factory->open_index("index-1");
    ASSERT_TRUE(write_index_value(*index, "\x01stray", "value") && index->flush());
  }
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(cluster.check_volume(), FailsWith(1, "fault_count="));
  ASSERT_TRUE(wait_for_problem("server-1", "diverged"));

  ASSERT_THAT(cluster.stop(), Succeeds());
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(wait_for_problem("server-1", "diverged"));
  EXPECT_THAT(cluster.run_admin({"status"}), AllOf(Prints("degraded"), Prints("the configuration store, "),
                                                   Prints("set 1, server-1: its state digest differs")));
  expect_intact_files();

  cluster.kill_nodes(names);
  for (const std::string& name : names)
    fs::rename(get_data_path(name), cluster.get_node_path(name) / "diverged");
  ASSERT_THAT(cluster.start(), Succeeds());
  expect_intact_cluster();
}

}  // namespace
}  // namespace shoal
