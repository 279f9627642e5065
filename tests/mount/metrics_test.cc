#include "cluster/metrics_client.h"
#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

TEST_F(MountTest, MetricsCountRequestsByOperation) {
  const std::string address = get_metrics_address(cluster_, 0);
  const path mount_point = add_mount({"-o", "metrics_address=" + address});
  for (const char* name : {"a", "b", "c"}) std::filesystem::create_directory(mount_point / name);

  const MetricSamples samples = scrape_metrics(address);
  EXPECT_EQ(samples.at(R"(shoal_mount_request_duration_seconds_count{operation="mkdir"})"), 3);
  EXPECT_GE(samples.at("shoal_mount_server_requests_total"), 3);
  EXPECT_EQ(samples.at("shoal_mount_failed_requests_total"), 0);
  EXPECT_EQ(samples.at("shoal_mount_pending_requests"), 0);
}

TEST_F(MountTest, RemountsImmediatelyWithTheSameMetricsAddress) {
  const std::string address = get_metrics_address(cluster_, 0);
  const path old_mount_point = add_mount({"-o", "metrics_address=" + address});
  for (const char* name : {"a", "b"}) std::filesystem::create_directory(old_mount_point / name);
  EXPECT_FALSE(scrape_metrics(address).empty());
  unmount(old_mount_point);
  std::filesystem::create_directory(add_mount({"-o", "metrics_address=" + address}) / "c");
  EXPECT_EQ(scrape_metrics(address)[R"(shoal_mount_request_duration_seconds_count{operation="mkdir"})"], 1);
}

TEST_F(MountTest, ExportsEveryMountMetricOfTheAlertRulesAndTheDashboard) {
  const std::string address = get_metrics_address(cluster_, 0);
  std::filesystem::create_directory(add_mount({"--metrics-address", address}) / "a");
  expect_monitored_metrics(scrape_metrics(address), MetricSource::kMount);
}

TEST_F(MountTest, RefusesAnUnusableMetricsAddress) {
  const std::string address = get_metrics_address(cluster_, 0);
  add_mount({"--metrics-address", address});
  const TemporaryDirectory directory;
  EXPECT_THAT(run_mount(directory.get_path(), {"--metrics-address", address}),
              FailsWith(1, "cannot listen on metrics_address=" + address));
  EXPECT_THAT(run_mount(directory.get_path(), {"--metrics-address", "9100"}),
              FailsWith(1, "metrics_address: "));
  EXPECT_FALSE(is_mounted(directory.get_path()));
}

}  // namespace
}  // namespace shoal::mount_test
