#include "tools/cli/status_output.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shoal {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

pb::ServerStatus& add_server(pb::ClusterStatus& status, pb::ServerStatus::State state) {
  pb::ServerStatus& server = *status.add_servers();
  server.mutable_server()->set_name(fmt::format("server-{}", status.servers_size()));
  server.mutable_server()->set_capacity_bytes(100 * kGiB);
  server.set_available_bytes(11 * kGiB);
  server.set_state(state);
  server.set_is_alive(true);
  return server;
}

std::string capture_summary(const pb::ClusterStatus& status) {
  testing::internal::CaptureStdout();
  print_status_summary(status);
  return testing::internal::GetCapturedStdout();
}

TEST(StatusOutputTest, NamesDownAndNearFullServersButNoRemovedOne) {
  pb::ClusterStatus status;
  add_server(status, pb::ServerStatus::MEMBER);
  add_server(status, pb::ServerStatus::REMOVED).set_is_alive(false);
  EXPECT_THAT(capture_summary(status), Not(HasSubstr("server-")));
  add_server(status, pb::ServerStatus::SPARE).set_is_alive(false);
  add_server(status, pb::ServerStatus::MEMBER).set_available_bytes(9 * kGiB);
  EXPECT_THAT(capture_summary(status), ContainsRegex("Down: +server-3\nNear full: +server-4\n"));
  EXPECT_EQ(to_json(status).at("servers").at(3).at("near_full"), true);
}

TEST(StatusOutputTest, UnrepairedBlobOrStuckMoveDegradesHealth) {
  pb::ClusterStatus status;
  status.set_is_serving(true);
  status.mutable_config_replica()->add_members()->set_is_alive(true);
  status.add_sets()->set_health(pb::SetStatus::HEALTHY);
  pb::MoveProgress& move = *status.add_moves();
  pb::ScrubStatus& scrub =
      *add_server(status, pb::ServerStatus::MEMBER).mutable_diagnostics()->mutable_scrub();
  scrub.set_repaired_count(1);
  EXPECT_EQ(get_health_name(status), "healthy");
  scrub.set_unrepairable_count(1);
  EXPECT_EQ(get_health_name(status), "degraded");
  scrub.clear_unrepairable_count();
  move.set_error("timeout");
  EXPECT_EQ(get_health_name(status), "degraded");
}

TEST(StatusOutputTest, ASetWithoutALeaderShowsItsDownMembersAndNoSize) {
  pb::ClusterStatus status;
  pb::SetStatus& set = *status.add_sets();
  set.set_id(4);
  set.set_shares_failure_domain(true);
  for (const char* name : {"a", "b", "c"}) set.add_members()->mutable_member()->set_name(name);
  set.mutable_members(0)->set_is_alive(true);
  EXPECT_THAT(capture_summary(status), ContainsRegex(R"(unknown +a b\(down\) c\(down\))"));
  EXPECT_THAT(capture_summary(status), HasSubstr("failure domain: 4\n"));
}

TEST(StatusOutputTest, AThousandServersWithEveryWarningFitOneScreen) {
  pb::ClusterStatus status;
  status.mutable_volume();
  for (std::uint32_t set_id = 1; set_id <= 334; ++set_id) {
    pb::SetStatus& set = *status.add_sets();
    set.set_id(set_id);
    set.set_health(pb::SetStatus::DEGRADED);
    set.set_shares_failure_domain(true);
    add_server(status, pb::ServerStatus::MEMBER);
    add_server(status, pb::ServerStatus::MEMBER).set_is_alive(false);
    add_server(status, pb::ServerStatus::MEMBER).set_available_bytes(0);
  }
  EXPECT_LE(std::ranges::count(capture_summary(status), '\n'), 24);
}

TEST(StatusOutputTest, FourHundredServersShowTheirOutliersOnOneScreen) {
  const std::uint64_t now_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  pb::ClusterStatus status;
  status.mutable_volume();
  for (int index = 0; index < 400; ++index) {
    if (index % 3 == 0) status.add_sets()->set_health(pb::SetStatus::DEGRADED);
    pb::ReplicaDiagnostics& diagnostics = *add_server(status, pb::ServerStatus::MEMBER).mutable_diagnostics();
    diagnostics.set_release_version(index < 10 ? "0.3.1" : "0.3.0");
    diagnostics.mutable_sync_latency()->set_recent_count(1);
    diagnostics.mutable_sync_latency()->set_recent_mean_us(index == 76 ? 45'000 : 1200);
    pb::ScrubStatus& scrub = *diagnostics.mutable_scrub();
    scrub.set_is_running(index >= 300);
    scrub.set_verified_bytes(kGiB);
    scrub.set_total_bytes(4 * kGiB);
    scrub.set_last_pass_time(now_ns - (index == 8 ? 5h : 1h) / 1ns);
    scrub.set_repaired_count(2);
    scrub.set_last_repair_time(now_ns - (index == 4 ? 2h : 8 * 24h) / 1ns);
    scrub.set_unrepairable_count(index % 2);
  }
  pb::ServerStatus& dead_server = *status.mutable_servers(399);
  dead_server.set_is_alive(false);
  dead_server.mutable_diagnostics()->mutable_sync_latency()->set_recent_mean_us(900'000);
  const std::string summary = capture_summary(status);
  EXPECT_THAT(
      summary,
      HasSubstr(
          "Version:        0.3.0 on 390 of 400 servers; 0.3.1 on server-1, server-2, server-3 and 7 more\n"
          "Sync latency:   1.2 ms on the median server, 45.0 ms on the slowest (server-77)\n"
          "Scrub:          25% done on 99 of 400 servers; the oldest pass ended 5h00m ago (server-9)\n"
          "Repaired:       server-5 (2 blobs, last 2h00m ago)\n"
          "Damaged:        server-2 (1 blob), server-4 (1 blob), server-6 (1 blob) and 197 more\n"));
  EXPECT_EQ(std::ranges::count(summary, '\n'), 24);
  const Json json = to_json(status);
  EXPECT_EQ(json.at("versions").at("0.3.1"), 10);
  EXPECT_EQ(json.at("corruption").at("repaired_blob_count"), 800);
  EXPECT_EQ(json.at("servers").at(76).at("sync").at("mean_us"), 45'000);
}

}  // namespace
}  // namespace shoal
