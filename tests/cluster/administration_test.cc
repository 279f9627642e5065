// Planned changes of a cluster, and the commands that inspect it.
#include <future>

#include "cluster/cluster_fixture.h"

namespace shoal {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Not;

class AdministrationTest : public ClusterFixture {
 protected:
  // Reserves the stop of server `name`.
  bool wait_until_safe(const std::string& name) {
    return cluster.wait_for_status([&](const nlohmann::json& /*status*/) {
      return cluster.run_admin({"safe-to-stop", name}).exit_code == 0;
    });
  }
};

void expect_even_slot_counts(const nlohmann::json& status, std::size_t set_count) {
  ASSERT_EQ(status.at("replica_sets").size(), set_count);
  for (const nlohmann::json& set : status.at("replica_sets")) {
    EXPECT_NEAR(set.at("slot_count").get<double>(), static_cast<double>(kSlotCount) / set_count, 1);
  }
}

TEST_F(AdministrationTest, GrowsUnderLoadWhileALeaderIsKilled) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6", "--widening-threshold", "50"}));
  start_load();
  const std::string leader = get_leader(0);
  ASSERT_THAT(cluster.grow(4), Succeeds());
  cluster.kill_nodes({leader});
  EXPECT_THAT(cluster.run_admin({"fsck"}), Prints("Clean"));
  ASSERT_THAT(cluster.start(), Prints("started 1 processes"));
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Prints("Balanced"));
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_even_slot_counts(cluster.get_status(), 3);
  expect_intact_cluster();
}

TEST_F(AdministrationTest, PausesLimitsAndResumesARebalance) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  ASSERT_THAT(cluster.run_admin({"rebalance", "pause"}), Succeeds());
  ASSERT_THAT(cluster.run_admin({"rebalance", "limit", "100MiB"}), Succeeds());
  ASSERT_THAT(cluster.grow(3), Succeeds());
  EXPECT_THAT(cluster.run_admin({"rebalance", "wait", "--timeout", "1s"}), FailsWith(1, "not balanced"));
  const nlohmann::json progress = cluster.query_admin({"rebalance", "status"});
  EXPECT_EQ(progress.at("paused"), true);
  EXPECT_EQ(progress.at("max_bytes_per_second"), 100 * kMiB);
  EXPECT_EQ(progress.at("remaining_slot_count"), kSlotCount / 2);
  ASSERT_THAT(cluster.run_admin({"rebalance", "resume"}), Succeeds());
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Succeeds());
  expect_even_slot_counts(cluster.get_status(), 2);
  expect_intact_cluster();
}

TEST_F(AdministrationTest, DrainsASetUnderLoadAndReusesItsServers) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6", "--always-wide"}));
  start_load();
  std::vector<std::string> arguments = get_members(0);
  ASSERT_THAT(cluster.run_admin({"drain-set", "1"}), Succeeds());
  EXPECT_THAT(cluster.run_admin({"drain-set", "2"}), FailsWith(1, "last set"));
  ASSERT_TRUE(cluster.wait_for_status([this](const nlohmann::json& status) {
    EXPECT_THAT(cluster.run_admin({"fsck"}), Prints("Clean"));
    return status.at("balanced").get<bool>();
  }));
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Succeeds());
  expect_even_slot_counts(cluster.get_status(), 1);
  ASSERT_TRUE(cluster.wait_for_status([](const nlohmann::json& status) {
    return std::ranges::count_if(status.at("servers"), [](const nlohmann::json& server) {
             return server.at("state") == "spare";
           }) == 3;
  }));

  arguments.insert(arguments.begin(), {"add-servers", "--dry-run"});
  EXPECT_EQ(cluster.query_admin(arguments).at("moved_slot_count"), kSlotCount / 2);
  expect_even_slot_counts(cluster.get_status(), 1);
  arguments[1] = "--expected-version=1";
  EXPECT_THAT(cluster.run_admin(arguments), FailsWith(1, "expected_version=1"));
  arguments.erase(arguments.begin() + 1);
  ASSERT_THAT(cluster.run_admin(arguments), Succeeds());
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Succeeds());
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_even_slot_counts(cluster.get_status(), 2);
  expect_intact_cluster();
}

TEST_F(AdministrationTest, ReplacesAndRemovesServersOnlyWithASpare) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  EXPECT_THAT(cluster.run_admin({"remove-server", "server-1"}), FailsWith(1, "no live spare"));
  EXPECT_THAT(cluster.run_admin({"replace-server", "unknown"}), FailsWith(1, "unknown"));
  ASSERT_THAT(cluster.grow(2), Succeeds());
  start_load();
  const std::string leader = get_leader(0);
  ASSERT_THAT(cluster.run_admin({"replace-server", leader, "--spare", "server-5"}), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(get_members(0), AllOf(Contains("server-5"), Not(Contains(leader))));
  ASSERT_THAT(cluster.run_admin({"remove-server", "server-5"}), Succeeds());
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_intact_cluster();
  EXPECT_THAT(get_members(0), Not(Contains("server-5")));
}

TEST_F(AdministrationTest, RollingRestartUnderLoadCausesNoError) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "server-1", "server-2"}), FailsWith(1, "majority"));
  start_load();
  for (const std::string& name : get_members(0)) {
    ASSERT_TRUE(wait_until_safe(name));
    cluster.signal_nodes({name}, SIGTERM);
    ASSERT_TRUE(
        cluster.wait_for_status([&](const nlohmann::json& /*status*/) { return !cluster.is_running(name); }));
    publisher->wait_for_progress();
    ASSERT_THAT(cluster.start(), Prints("started 1 processes"));
  }
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_intact_cluster();
}

TEST_F(AdministrationTest, SafeToStopSeesAServerThatHasJustStopped) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  std::vector<std::string> followers = get_members(0);
  std::erase(followers, get_leader(0));
  cluster.kill_nodes({followers[0]});
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", followers[1]}), FailsWith(1, "majority"));
  EXPECT_EQ(cluster.query_admin({"safe-to-stop", followers[0]}).at("safe"), true);
}

TEST_F(AdministrationTest, SafeToStopReservesAServerUntilItRestarts) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_TRUE(wait_until_safe("server-1"));
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "server-2"}), FailsWith(1, "server-1 is reserved"));
  cluster.kill_nodes({"server-1"}, SIGTERM);
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(wait_until_safe("server-2"));
  ASSERT_THAT(cluster.run_admin({"safe-to-stop", "server-2", "--cancel"}), Succeeds());
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "server-3", "--dry-run"}), Succeeds());
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "server-1"}), Succeeds());
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "absent", "--cancel"}), FailsWith(1, "absent"));

  const nlohmann::json store_members = cluster.get_status().at("config_store").at("members");
  ASSERT_TRUE(wait_until_safe(store_members[0].at("address")));
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", store_members[1].at("address")}),
              FailsWith(1, "is reserved"));
}

TEST_F(AdministrationTest, SafeToStopReservesAServerThatIsDownAndReturns) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  std::vector<std::string> followers = get_members(0);
  std::erase(followers, get_leader(0));
  cluster.kill_nodes({followers[0]});
  ASSERT_THAT(cluster.run_admin({"safe-to-stop", followers[0]}), Succeeds());
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", followers[1]}), FailsWith(1, followers[0] + " is reserved"));
  ASSERT_THAT(cluster.run_admin({"safe-to-stop", followers[0], "--cancel"}), Succeeds());
  EXPECT_TRUE(wait_until_safe(followers[1]));
}

TEST_F(AdministrationTest, StopReservationSurvivesACrash) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_TRUE(wait_until_safe("server-1"));
  cluster.kill_nodes({"server-1"});
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "server-2"}), FailsWith(1, "server-1 is reserved"));
}

TEST_F(AdministrationTest, OneRestartEndsOnlyOneOfTwoStopReservations) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_TRUE(wait_until_safe("server-1"));
  ASSERT_TRUE(wait_until_safe("server-1"));
  cluster.kill_nodes({"server-1"}, SIGTERM);
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(cluster.run_admin({"safe-to-stop", "server-2"}), FailsWith(1, "server-1 is reserved"));
}

TEST_F(AdministrationTest, AtMostOneOfConcurrentStopChecksSucceeds) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  int total_success_count = 0;
  for (int round_index = 0; round_index < 10 || total_success_count == 0; ++round_index) {
    std::map<std::string, std::future<int>> exit_codes;
    for (const std::string& name : get_members(0)) {
      exit_codes[name] = std::async(
          std::launch::async, [this, name] { return cluster.run_admin({"safe-to-stop", name}).exit_code; });
    }
    std::vector<std::string> arguments{"safe-to-stop", "--cancel"};
    int success_count = 0;
    for (auto& [name, exit_code] : exit_codes) {
      if (exit_code.get() != 0) continue;
      ++success_count;
      arguments.push_back(name);
    }
    ASSERT_LE(success_count, 1);
    if (success_count > 0) ASSERT_THAT(cluster.run_admin(arguments), Succeeds());
    total_success_count += success_count;
    ASSERT_LT(round_index, 100) << "every check was refused";
  }
}

TEST_F(AdministrationTest, LocatesTheServersOfAFile) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6"}));
  const nlohmann::json location = cluster.query_admin({"locate", "/large/large-striped"});
  EXPECT_EQ(location.at("size"), directories["large"]["large-striped"]);
  EXPECT_EQ(location.at("inode").at("slot"), get_slot(location.at("inode_id")));
  EXPECT_THAT(
      get_members(location.at("inode").at("set_id").get<SetId>() - 1),
      testing::UnorderedElementsAreArray(location.at("inode").at("servers").get<std::vector<std::string>>()));
  int chunk_count = 0;
  for (const nlohmann::json& part : location.at("later_chunks"))
    chunk_count += part.at("chunk_count").get<int>();
  EXPECT_EQ(chunk_count, 3);
  EXPECT_EQ(cluster.query_admin({"locate", "/small/"}).at("wide_directory"), false);
  EXPECT_THAT(cluster.run_admin({"locate", cluster.get_path()}), FailsWith(1, "omit the mount point"));
  EXPECT_THAT(cluster.run_admin({"locate", "/small/absent"}), FailsWith(1, "\"absent\""));
  EXPECT_THAT(cluster.run_admin({"locate", "/small/small-1/child"}), FailsWith(1, "ot a directory"));
}

TEST_F(AdministrationTest, CountersShowOneRequestForAMissingName) {
  ASSERT_THAT(cluster.start({"--servers", "9", "--always-wide"}), Succeeds());
  TestClient client(cluster);
  const auto look_up_missing_names = [&](int first_index) {
    for (int index = first_index; index < first_index + 200; ++index) {
      const auto result = client.get_loop().run_until_complete(
          client.get_client().lookup({kRootInodeId, std::to_string(index)}));
      EXPECT_EQ(result.code(), ErrorCode::kNotFound);
    }
    return cluster.query_admin({"counters"}).at("request_counts").at("lookup").get<int>();
  };
  const int first_count = look_up_missing_names(0);
  // An election may repeat a few requests; a broadcast would triple them.
  EXPECT_THAT(look_up_missing_names(200) - first_count, AllOf(testing::Ge(200), testing::Lt(300)));
}

}  // namespace
}  // namespace shoal
