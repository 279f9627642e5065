#include <fstream>
#include <future>

#include "base/common/version.h"
#include "cluster/metrics_client.h"
#include "cluster/test_client.h"
#include "support/result_matchers.h"

namespace shoal {
namespace {

// Flips one bit in every 256 KiB of the server's segments.
void flip_bits(const LocalCluster& cluster, const std::string& name) {
  for (const auto& entry :
       std::filesystem::directory_iterator(cluster.get_node_path(name) / "data/segments")) {
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    for (std::streamoff offset = 100 * kKiB; file.seekg(offset).peek() != EOF; offset += 256 * kKiB) {
      const int byte = file.get();
      file.seekp(offset).put(static_cast<char>(byte ^ 1));
    }
  }
}

class NodeMetricsTest : public testing::Test {
 protected:
  // Restarts every node of a new cluster with its own arguments and a metrics address.
  void SetUp() override {
    ASSERT_THAT(cluster_.start({"--servers", "3"}), Succeeds());
    std::vector<std::vector<std::string>> commands;
    for (const std::string& name : cluster_.list_nodes()) commands.push_back(read_arguments(name));
    ASSERT_THAT(cluster_.stop(), Succeeds());
    for (std::vector<std::string>& arguments : commands) {
      addresses_.push_back(get_metrics_address(cluster_, addresses_.size()));
      arguments.push_back("--metrics-address=" + addresses_.back());
      nodes_.push_back(std::async(std::launch::async, run_shoal, arguments));
    }
    ASSERT_TRUE(cluster_.wait_until_healthy());
  }

  void TearDown() override {
    EXPECT_THAT(cluster_.stop(), Succeeds());
    for (std::future<CommandResult>& node : nodes_) EXPECT_THAT(node.get(), Succeeds());
  }

  [[nodiscard]] std::vector<std::string> read_arguments(const std::string& name) const {
    std::ifstream file(fmt::format("/proc/{}/cmdline", cluster_.get_pid(name)));
    std::vector<std::string> arguments;
    for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
    return {arguments.begin() + 1, arguments.end()};
  }

  [[nodiscard]] MetricSamples sum_samples() const {
    MetricSamples sums;
    for (const std::string& address : addresses_) {
      for (const auto& [name, value] : scrape_metrics(address)) sums[name] += value;
    }
    return sums;
  }

  LocalCluster cluster_;
  std::vector<std::string> addresses_;
  std::vector<std::future<CommandResult>> nodes_;
};

TEST_F(NodeMetricsTest, ReportRequestsReplicationAndCapacity) {
  ASSERT_THAT(TestClient(cluster_).publish_files("results", make_file_sizes("file", 20)), IsOk());
  MetricSamples samples;
  ASSERT_TRUE(cluster_.wait_for_status([&](const nlohmann::json& /*status*/) {
    samples = sum_samples();
    return samples[R"(shoal_cluster_sets{health="healthy"})"] == 1 && samples["shoal_replica_is_leader"] == 2;
  }));
  const double request_count =
      samples.at(R"(shoal_server_request_duration_seconds_count{operation="execute"})");
  EXPECT_GE(request_count, 20);
  EXPECT_EQ(samples.at(R"(shoal_server_request_duration_seconds_bucket{operation="execute",le="+Inf"})"),
            request_count);
  EXPECT_GT(samples.at(R"(shoal_server_request_duration_seconds_sum{operation="execute"})"), 0);
  EXPECT_GE(samples.at("shoal_elections_total"), 2);
  EXPECT_GT(samples.at("shoal_log_syncs_total"), 0);
  EXPECT_GT(samples.at("shoal_key_filter_bytes"), 0);
  EXPECT_EQ(samples.at("shoal_server_stale_layout_refusals_total"), 0);
  EXPECT_EQ(samples.at(R"(shoal_cluster_servers{alive="true",state="member"})"), 3);
  EXPECT_EQ(samples.at("shoal_cluster_rebalance_backlog_slots"), 0);
  EXPECT_EQ(samples.at("shoal_cluster_rebuild_backlog_bytes"), 0);
  EXPECT_GT(samples.at("shoal_cluster_capacity_bytes"), 0);
  EXPECT_GT(samples.at("shoal_disk_capacity_bytes"), samples.at("shoal_cluster_capacity_bytes"));
}

TEST_F(NodeMetricsTest, ReportTheUsageAndQuotaOfProjects) {
  const nlohmann::json project =
      cluster_.query_admin({"project", "create", "/project", "--max-bytes", "1MiB"});
  ASSERT_THAT(TestClient(cluster_).publish_files("project", {{"first", 1}, {"second", 5000}}), IsOk());
  const std::string labels = fmt::format(R"({{path="/project",project_id="{}"}})", project.at("id").dump());
  MetricSamples samples;
  ASSERT_TRUE(cluster_.wait_for_status([&](const nlohmann::json& /*status*/) {
    samples = sum_samples();
    return samples["shoal_project_used_bytes" + labels] == 3 * 4096;
  }));
  EXPECT_EQ(samples.at("shoal_project_used_files" + labels), 3);
  EXPECT_EQ(samples.at("shoal_project_usage_is_complete" + labels), 1);
  EXPECT_EQ(samples.at("shoal_project_max_bytes" + labels), kMiB);
  EXPECT_FALSE(samples.contains("shoal_project_max_files" + labels));
  double owner_bytes = 0;
  for (const auto& [name, value] : samples) {
    if (name.starts_with("shoal_project_owner_bytes{")) owner_bytes += value;
  }
  EXPECT_EQ(owner_bytes, 3 * 4096);
}

TEST_F(NodeMetricsTest, IncludeEveryMetricOfTheAlertRulesAndTheDashboard) {
  ASSERT_THAT(TestClient(cluster_).publish_files("results", make_file_sizes("file", 1)), IsOk());
  ASSERT_THAT(
      cluster_.run_admin({"project", "create", "/project", "--max-bytes", "1MiB", "--max-files", "9"}),
      Succeeds());
  MetricSamples samples;
  ASSERT_TRUE(cluster_.wait_for_status([&](const nlohmann::json& /*status*/) {
    samples = sum_samples();
    return samples.contains("shoal_cluster_config_version");
  }));
  expect_monitored_metrics(samples, MetricSource::kNodes);
  EXPECT_EQ(samples.at(fmt::format(R"(shoal_build_info{{version="{}"}})", get_release_version())), 6);
  EXPECT_EQ(samples.at("shoal_log_sync_duration_seconds_count"), samples.at("shoal_log_syncs_total"));
  EXPECT_GT(samples.at("shoal_log_sync_duration_seconds_sum"), 0);
}

TEST_F(NodeMetricsTest, FsckTheStatusAndTheMetricsReportRepairedBlobs) {
  ASSERT_THAT(TestClient(cluster_).publish_files("results", {{"file", 16 * kMiB}}), IsOk());
  ASSERT_THAT(cluster_.check_volume(), Prints("Clean"));
  flip_bits(cluster_, "server-2");
  EXPECT_THAT(cluster_.check_volume(), testing::AllOf(Prints("blobs on server-2"), Prints("Repaired:"),
                                                      testing::Not(Prints("Clean"))));
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
  const double first_repair_count = sum_samples().at("shoal_repaired_blobs_total");
  EXPECT_GT(first_repair_count, 0);

  flip_bits(cluster_, "server-3");
  const nlohmann::json report = cluster_.query_admin({"fsck", "--scrub"});
  EXPECT_EQ(report.at("result"), "repaired");
  EXPECT_EQ(report.at("repairs").at(0).at("server"), "server-3");
  const double repair_count = first_repair_count + report.at("repaired_blob_count").get<double>();
  EXPECT_EQ(sum_samples().at("shoal_repaired_blobs_total"), repair_count);
  EXPECT_TRUE(cluster_.wait_for_status([&](const nlohmann::json& status) {
    return status.at("corruption").at("repaired_blob_count") == repair_count &&
           status.at("versions").at(std::string(get_release_version())) == 6;
  }));
  EXPECT_THAT(cluster_.run_admin({"status"}), Prints("Repaired:"));
}

TEST(DamagedBlobsTest, AreReportedIfNoReplicaHasAnIntactCopy) {
  const LocalCluster cluster;
  ASSERT_THAT(cluster.start({"--servers", "3"}), Succeeds());
  ASSERT_THAT(TestClient(cluster).publish_files("results", {{"file", 16 * kMiB}}), IsOk());
  ASSERT_THAT(cluster.check_volume(), Prints("Clean"));
  // The restart empties the caches, from which a server would repair its blobs.
  ASSERT_THAT(cluster.stop(), Succeeds());
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_THAT(cluster.check_volume(), Prints("Clean"));
  for (const char* name : {"server-1", "server-2", "server-3"}) flip_bits(cluster, name);
  // One fault for each replica, and one for the file.
  EXPECT_THAT(cluster.run_admin({"fsck", "--scrub", "--request-timeout", "5s"}),
              FailsWith(1, "fault_count=4"));
  EXPECT_TRUE(cluster.wait_for_status(
      [](const nlohmann::json& status) { return status.at("corruption").at("damaged_blob_count") > 0; }));
  EXPECT_THAT(cluster.run_admin({"status"}), Prints("Damaged:"));
}

}  // namespace
}  // namespace shoal
