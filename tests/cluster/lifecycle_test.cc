// `shoal cluster up` and `down`: process management and restarts.
#include <sys/wait.h>

#include <fstream>
#include <future>

#include "base/runtime/whole_file.h"
#include "cluster/cluster_fixture.h"
#include "rpc/socket.h"

namespace shoal {
namespace {

using LifecycleTest = ClusterFixture;

TEST_F(LifecycleTest, DefaultClusterHasTheDocumentedFilesAndStatus) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({}));
  ASSERT_EQ(cluster.list_nodes().size(), 15);
  for (const std::string& name : cluster.list_nodes()) {
    EXPECT_TRUE(cluster.is_running(name));
    EXPECT_TRUE(std::filesystem::is_regular_file(cluster.get_node_path(name) / "log"));
    EXPECT_TRUE(std::filesystem::is_directory(cluster.get_node_path(name) / "data"));
  }
  for (const auto& entry : std::filesystem::directory_iterator(cluster.get_path() / "credentials")) {
    EXPECT_EQ(entry.status().permissions(), std::filesystem::perms(0600)) << entry;
  }
  const nlohmann::json status = cluster.get_status();
  EXPECT_GT(status.at("config_version"), 0);
  ASSERT_EQ(status.at("replica_sets").size(), 4);
  for (const nlohmann::json& set : status.at("replica_sets")) {
    EXPECT_GT(set.at("id"), 0);
    EXPECT_EQ(set.at("slot_count"), kSlotCount / 4);
    EXPECT_THAT(set.at("servers").get<std::vector<std::string>>(),
                testing::AllOf(testing::SizeIs(3), testing::Contains(set.at("leader").get<std::string>())));
  }
  expect_intact_cluster();
}

TEST_F(LifecycleTest, DownStopsEveryProcessAndKeepsTheData) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6", "--always-wide"}));
  cluster.signal_nodes({"server-2"}, SIGSTOP);
  EXPECT_THAT(cluster.stop(), Prints("Stopped 9 processes"));
  for (const std::string& name : cluster.list_nodes()) {
    EXPECT_FALSE(cluster.is_running(name));
    std::ostringstream log;
    log << std::ifstream(cluster.get_node_path(name) / "log").rdbuf();
    EXPECT_THAT(log.str(), testing::EndsWith("stopped\n")) << name;
  }
  EXPECT_THAT(cluster.stop(), Prints("Stopped 0 processes"));
  ASSERT_THAT(cluster.start(), Prints("started 9 processes"));
  expect_intact_cluster();
}

TEST_F(LifecycleTest, KillingEveryProcessUnderLoadLosesNoAcknowledgedFile) {
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6", "--widening-threshold", "50"}));
  start_load();
  for (int round_index = 0; round_index < 3; ++round_index) {
    // The restart does not wait for the processes to exit.
    cluster.signal_nodes(cluster.list_nodes(), SIGKILL);
    ASSERT_THAT(cluster.start(), Prints("started 9 processes"));
    publisher->wait_for_progress();
  }
  ASSERT_NO_FATAL_FAILURE(stop_load());
  expect_intact_cluster();
}

TEST_F(LifecycleTest, UpStartsOnlyWhatIsNotRunning) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  const pid_t pid = cluster.get_pid("server-1");
  EXPECT_THAT(cluster.start({"--servers", "6"}), Prints("3 storage servers; started 0 processes"));
  cluster.kill_nodes({"server-2", "config-3"});
  EXPECT_THAT(cluster.start(), Prints("started 2 processes"));
  EXPECT_EQ(cluster.get_pid("server-1"), pid);
  EXPECT_TRUE(cluster.is_running("server-2"));
}

TEST_F(LifecycleTest, IgnoresAReusedPidAndAZombie) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  const pid_t zombie_pid = ::fork();
  if (zombie_pid == 0) ::_exit(0);
  const auto write_pid_files = [&] {
    cluster.kill_nodes({"server-1", "server-2", "server-3"});
    // A signal to the reused pid would end this test.
    std::ofstream(cluster.get_node_path("server-1") / "pid") << ::getpid() << "\n";
    std::ofstream(cluster.get_node_path("server-2") / "pid") << zombie_pid << "\n";
    std::ofstream(cluster.get_node_path("server-3") / "pid") << "-1 and more text than any pid\n";
  };
  write_pid_files();
  EXPECT_THAT(cluster.start(), Prints("started 3 processes"));
  write_pid_files();
  EXPECT_THAT(cluster.stop(), Prints("Stopped 3 processes"));
  EXPECT_EQ(::waitpid(zombie_pid, nullptr, 0), zombie_pid);
}

TEST_F(LifecycleTest, FailedStartNamesTheCauseAndLeavesNoProcess) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_THAT(cluster.stop(), Succeeds());
  const std::filesystem::path data_path = cluster.get_node_path("server-3") / "data";
  std::filesystem::rename(data_path, cluster.get_path() / "saved");
  std::ofstream(data_path) << "not a directory";
  EXPECT_THAT(cluster.start(),
              testing::AllOf(FailsWith(1, "server-3 exited"), FailsWith(1, data_path.string())));
  for (const std::string& name : cluster.list_nodes()) EXPECT_FALSE(cluster.is_running(name)) << name;

  std::filesystem::remove(data_path);
  std::filesystem::rename(cluster.get_path() / "saved", data_path);
  EXPECT_THAT(cluster.start(), Prints("started 6 processes"));
}

TEST_F(LifecycleTest, StartWaitsForThePortOfAKilledServer) {
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  const nlohmann::json server = cluster.get_status().at("servers").at(0);
  const std::string name = server.at("name");
  const SocketAddress address =
      *parse_numeric_address(*parse_address(server.at("address").get<std::string>()));
  cluster.kill_nodes({name});
  Result<FileDescriptor> socket = open_listening_socket(address);
  while (!socket) socket = open_listening_socket(address);

  auto result = std::async(std::launch::async, [this] { return cluster.start(); });
  const auto is_retrying = [&] {
    return read_whole_file(cluster.get_node_path(name) / "log", kMiB)->find("retrying") != std::string::npos;
  };
  while (!is_retrying() && result.wait_for(10ms) == std::future_status::timeout) continue;
  *socket = FileDescriptor();
  EXPECT_THAT(result.get(), Prints("started 1 "));
  EXPECT_TRUE(cluster.wait_until_healthy());
}

TEST_F(LifecycleTest, ConcurrentStartsDoNotCollide) {
  const LocalCluster other_cluster;
  std::vector<std::future<CommandResult>> results;
  for (const LocalCluster* target : {&std::as_const(cluster), &std::as_const(cluster), &other_cluster}) {
    results.push_back(std::async(std::launch::async, [target] { return target->start({"--servers", "3"}); }));
  }
  EXPECT_THAT((std::vector{results[0].get(), results[1].get()}),
              testing::UnorderedElementsAre(Prints("started 6 "), Prints("started 0 ")));
  EXPECT_THAT(results[2].get(), Prints("started 6 "));
}

}  // namespace
}  // namespace shoal
