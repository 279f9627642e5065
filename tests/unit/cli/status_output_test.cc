#include "cli/status_output.h"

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

}  // namespace
}  // namespace shoal
