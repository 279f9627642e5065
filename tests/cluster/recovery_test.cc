// Failures of servers, disks and the configuration store.
#include <absl/strings/str_replace.h>
#include <future>

#include "base/runtime/whole_file.h"
#include "cluster/cluster_fixture.h"

namespace shoal {
namespace {

using RecoveryTest = ClusterFixture;
using testing::Contains;
using testing::Not;

TEST_F(RecoveryTest, RebuildsAnEmptyDiskInEverySetAndInTheStore) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6"}));
  start_load();
  const std::vector<std::string> names{get_leader(0), get_leader(1), "config-1"};
  cluster.kill_nodes(names);
  for (const std::string& name : names) cluster.erase_data(name);
  std::filesystem::remove_all(cluster.get_node_path(names[1]));
  ASSERT_THAT(cluster.start(), Prints("started 3 processes"));
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_intact_cluster();
}

TEST_F(RecoveryTest, ClientOfAnErasedVolumeCannotUseItsSuccessor) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  TestClient old_client(cluster, 3s);
  cluster.kill_nodes(cluster.list_nodes());
  for (const std::string& name : cluster.list_nodes()) cluster.erase_data(name);
  // With no added server on record, the next start creates a volume.
  const std::filesystem::path settings_path = cluster.get_path() / "cluster.toml";
  ASSERT_TRUE(write_whole_file(settings_path,
                               absl::StrReplaceAll(*read_whole_file(settings_path, kMiB),
                                                   {{"added_server_count = 3", "added_server_count = 0"}})));
  ASSERT_THAT(cluster.start(), Succeeds());
  TestClient new_client(cluster);
  ASSERT_TRUE(new_client.publish_files("new", {{"file", 1}}));

  const auto look_up = [](TestClient& client) {
    return client.get_loop().run_until_complete(client.get_client().lookup_path("new/file")).code();
  };
  EXPECT_EQ(look_up(old_client), ErrorCode::kTimeout);
  EXPECT_EQ(look_up(new_client), ErrorCode::kOk);
}

TEST_F(RecoveryTest, CatchesUpAnOldCopyOfADisk) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_THAT(cluster.stop(), Succeeds());
  const std::filesystem::path data_path = cluster.get_node_path("server-1") / "data";
  std::filesystem::copy(data_path, cluster.get_path() / "old", std::filesystem::copy_options::recursive);
  ASSERT_NO_FATAL_FAILURE(start_with_files({}));
  cluster.kill_nodes(cluster.list_nodes());
  cluster.erase_data("server-1");
  std::filesystem::rename(cluster.get_path() / "old", data_path);
  ASSERT_THAT(cluster.start(), Succeeds());
  expect_intact_cluster();
}

TEST_F(RecoveryTest, ASpareReplacesADeadServer) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "4", "--replacement-delay", "6s"}));
  start_load();
  const std::string dead_name = get_leader(0);
  cluster.kill_nodes({dead_name});
  ASSERT_TRUE(cluster.wait_for_status([&](const nlohmann::json& status) {
    return std::ranges::count(status.at("replica_sets").at(0).at("servers"), nlohmann::json(dead_name)) == 0;
  }));
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_intact_cluster();

  ASSERT_THAT(cluster.start(), Prints("started 1 processes"));
  EXPECT_TRUE(cluster.wait_for_status([&](const nlohmann::json& status) {
    return std::ranges::any_of(status.at("servers"), [&](const nlohmann::json& server) {
      return server.at("name") == dead_name && server.at("state") == "spare" && server.at("alive");
    });
  }));
  EXPECT_THAT(get_members(0), Not(Contains(dead_name)));
}

TEST_F(RecoveryTest, FilesAndStatusAreAvailableWhileTheStoreIsDown) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6"}));
  const std::string leader = get_leader(1);
  cluster.kill_nodes(config_servers);
  start_load();
  cluster.kill_nodes({leader});
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_intact_files();

  const nlohmann::json status = cluster.get_status();
  EXPECT_EQ(status.at("config_store").at("available"), false);
  EXPECT_EQ(status.at("replica_sets").at(0).at("slot_count"), kSlotCount / 2);
  EXPECT_NE(status.at("replica_sets").at(1).at("leader"), leader);
  EXPECT_THAT(cluster.run_admin({"status"}), testing::AllOf(Prints("DOWN"), Prints(leader + "(down)")));
  EXPECT_THAT(cluster.run_admin({"status", "--check"}), FailsWith(1, "not healthy"));
  EXPECT_THAT(cluster.run_admin({"locate", "/small"}), Prints("inode"));
  EXPECT_THAT(cluster.run_admin({"rebalance", "pause", "--request-timeout", "200ms"}),
              FailsWith(1, "configuration store"));
  EXPECT_THAT(cluster.grow(3), FailsWith(1, "0 of 3 configuration servers are running"));
}

TEST_F(RecoveryTest, RestoresTheStoreFromABackupThatPredatesGrowth) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  const std::string backup_path = cluster.get_path() / "backup";
  ASSERT_THAT(cluster.run_admin({"backup", backup_path}), Succeeds());
  EXPECT_THAT(cluster.run_admin({"backup", backup_path}), FailsWith(1, backup_path));
  EXPECT_THAT(cluster.run_admin({"restore", backup_path}), FailsWith(1, "volume exists"));
  ASSERT_THAT(cluster.grow(3), Succeeds());
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Succeeds());

  cluster.kill_nodes(config_servers);
  for (const std::string& name : config_servers) cluster.erase_data(name);
  const CommandResult restart = cluster.start();
  ASSERT_THAT(restart, Succeeds());
  EXPECT_THAT(restart.error_output, testing::HasSubstr("configuration store is empty"));
  EXPECT_THAT(cluster.run_admin({"backup", backup_path, "--overwrite"}), FailsWith(1, "no volume"));
  EXPECT_THAT(cluster.run_admin({"fsck"}), FailsWith(1, "no volume"));
  EXPECT_THAT(cluster.run_admin({"restore", cluster.get_path() / "admin.toml"}),
              FailsWith(1, "cannot restore"));
  ASSERT_THAT(cluster.run_admin({"restore", backup_path}), Succeeds());
  expect_intact_cluster();
  EXPECT_EQ(cluster.get_status().at("replica_sets").size(), 2);
}

TEST_F(RecoveryTest, RestoresTheStoreFromItsLastMember) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  const nlohmann::json members = cluster.get_status().at("config_store").at("members");
  const std::string survivor_address = members.at(0).at("address");
  const std::string backup_path = cluster.get_path() / "backup";
  cluster.kill_nodes({"config-2", "config-3"});
  EXPECT_THAT(cluster.run_admin({"backup", backup_path, "--from", "unlisted"}),
              FailsWith(1, "not one of the configuration servers"));
  ASSERT_THAT(cluster.run_admin({"backup", backup_path, "--from", survivor_address}), Succeeds());

  cluster.kill_nodes({"config-1"});
  for (const std::string& name : config_servers) cluster.erase_data(name);
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_THAT(cluster.run_admin({"restore", backup_path}), Succeeds());
  expect_intact_cluster();
}

TEST_F(RecoveryTest, RevivesASetFromItsLastDisk) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  EXPECT_THAT(cluster.run_admin({"revive-set", "1", "--accept-data-loss"}), FailsWith(1, "has a leader"));
  EXPECT_THAT(cluster.run_admin({"revive-set", "2", "--dry-run"}), FailsWith(1, "no such set"));
  // The leader holds every acknowledged change.
  const std::string survivor = get_leader(0);
  std::vector<std::string> lost_names = get_members(0);
  std::erase(lost_names, survivor);
  cluster.kill_nodes(lost_names);
  for (const std::string& name : lost_names) cluster.erase_data(name);
  // It returns once the volume serves.
  std::future<CommandResult> restart = std::async(std::launch::async, [this] { return cluster.start(); });
  ASSERT_TRUE(cluster.wait_for_status([&](const nlohmann::json& /*status*/) {
    return testing::Value(cluster.run_admin({"revive-set", "1", "--dry-run"}), Prints("Dry run"));
  }));

  const nlohmann::json plan = cluster.query_admin({"revive-set", "1", "--dry-run"});
  EXPECT_EQ(plan.at("replica_sets").at(0).at("revival").at("survivor"), survivor);
  EXPECT_THAT(cluster.run_admin({"revive-set", "1"}), FailsWith(1, "--accept-data-loss"));
  EXPECT_THAT(cluster.run_admin({"revive-set", "1", "--lost", survivor, "--accept-data-loss"}),
              FailsWith(1, "is not a silent member"));
  ASSERT_THAT(cluster.run_admin({"revive-set", "1", "--accept-data-loss"}), Prints("is lost for good"));
  EXPECT_THAT(restart.get(), Succeeds());
  expect_intact_cluster();
}

TEST_F(RecoveryTest, FsckNamesAReplicaThatItCouldNotCompare) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  cluster.kill_nodes({"server-2"});
  EXPECT_THAT(cluster.run_admin({"fsck"}), Prints("Not compared: replica set 1: server-2"));
  EXPECT_THAT(cluster.check_volume(), FailsWith(1, "fault_count=1"));
  cluster.kill_nodes({"server-3"});
  ASSERT_TRUE(cluster.wait_for_status(
      [](const nlohmann::json& status) { return status.at("health") == "unavailable"; }));
  EXPECT_THAT(cluster.run_admin({"fsck", "--request-timeout", "2s"}), FailsWith(1, "replica set 1"));
}

}  // namespace
}  // namespace shoal
