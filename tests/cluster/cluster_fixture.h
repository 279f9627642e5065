// The base of tests that change a cluster and then expect every acknowledged file to be intact.
#pragma once

#include "cluster/test_client.h"
#include "support/result_matchers.h"

namespace shoal {

class ClusterFixture : public testing::Test {
 protected:
  // Starts the cluster, and fills one directory that widens and one that does not.
  void start_with_files(std::vector<std::string> options) {
    ASSERT_THAT(cluster.start(std::move(options)), Succeeds());
    ASSERT_TRUE(cluster.wait_until_healthy());
    TestClient client(cluster);
    for (const auto& [name, files] : directories) ASSERT_THAT(client.publish_files(name, files), IsOk());
  }

  void start_load() { publisher.emplace(cluster, "load"); }

  void stop_load() {
    publisher->wait_for_progress();
    const Result<FileSizes> files = publisher->stop();
    ASSERT_THAT(files, IsOk());
    directories["load"] = *files;
  }

  void expect_intact_files() {
    TestClient client(cluster);
    for (const auto& [name, files] : directories)
      EXPECT_THAT(client.verify_files(name, files), IsOk()) << name;
  }

  void expect_intact_cluster() {
    expect_intact_files();
    ASSERT_TRUE(cluster.wait_until_healthy());
    EXPECT_THAT(cluster.check_volume(), Prints("Clean"));
  }

  // Waits until the set has a leader.
  std::string get_leader(std::size_t set_index) {
    nlohmann::json leader;
    EXPECT_TRUE(cluster.wait_for_status([&](const nlohmann::json& status) {
      leader = status.at("replica_sets").at(set_index).at("leader");
      return leader.is_string();
    }));
    return leader;
  }

  std::vector<std::string> get_members(std::size_t set_index) {
    return cluster.get_status()["replica_sets"][set_index]["servers"];
  }

  const std::vector<std::string> config_servers{"config-1", "config-2", "config-3"};
  LocalCluster cluster;
  std::map<std::string, FileSizes> directories{{"large", make_file_sizes("large", 2500)},
                                               {"small", make_file_sizes("small", 20)}};
  std::optional<BackgroundPublisher> publisher;
};

}  // namespace shoal
