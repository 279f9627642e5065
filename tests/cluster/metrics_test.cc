#include <fstream>
#include <future>

#include "cluster/metrics_client.h"
#include "cluster/test_client.h"
#include "support/result_matchers.h"

namespace shoal {
namespace {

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
  EXPECT_EQ(samples.at("shoal_server_stale_layout_refusals_total"), 0);
  EXPECT_EQ(samples.at(R"(shoal_cluster_servers{alive="true",state="member"})"), 3);
  EXPECT_EQ(samples.at("shoal_cluster_rebalance_backlog_slots"), 0);
  EXPECT_EQ(samples.at("shoal_cluster_rebuild_backlog_bytes"), 0);
  EXPECT_GT(samples.at("shoal_cluster_capacity_bytes"), 0);
  EXPECT_GT(samples.at("shoal_disk_capacity_bytes"), samples.at("shoal_cluster_capacity_bytes"));
}

}  // namespace
}  // namespace shoal
