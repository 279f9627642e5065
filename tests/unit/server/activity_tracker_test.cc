#include "server/service/activity_tracker.h"

#include <gtest/gtest.h>

#include "protocol/client_rules.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(ActivityTracker, ReportsASteadyRateAtAnyTime) {
  ActivityTracker tracker(kStartTime);
  const pb::SetRequest request = parse_request("caller_uid: 0 lookup { directory_id: 9 name: 'a' }");
  for (Duration age = 0s; age < 30s; age += 10ms) {
    tracker.record_request(7, request, {}, kStartTime + age);
    const pb::ActivityReport report = tracker.make_report(kStartTime + age + 10ms);
    ASSERT_LT(report.period_ms(), 10000);
    ASSERT_GE(report.period_ms(), std::min<Duration>(age, 5s) / 1ms);
    for (const pb::Load& load :
         {report.load(), report.clients(0).load(), report.users(0).load(), report.directories(0).load()})
      ASSERT_EQ(load.request_count(), report.period_ms() / 10);
  }
  const pb::ActivityReport idle_report = tracker.make_report(kStartTime + 40s);
  EXPECT_EQ(idle_report.clients(0).load().request_count(), 0);
  EXPECT_EQ(idle_report.clients(0).idle_ms(), 10010);
  EXPECT_EQ(idle_report.users_size() + idle_report.directories_size(), 0);
  EXPECT_EQ(tracker.make_report(kStartTime + 30s + kClientIdleTimeout).clients_size(), 0);
}

TEST(ActivityTracker, CountsNoPingAndListsNoServer) {
  ActivityTracker tracker(kStartTime);
  tracker.record_request(7, parse_request("ping {}"), {}, kStartTime);
  tracker.record_request(0, parse_request("write_chunk {}"), std::vector{Bytes("abc")}, kStartTime);
  const pb::ActivityReport report = tracker.make_report(kStartTime);
  EXPECT_EQ(report.load().ShortDebugString(), "request_count: 1 written_bytes: 3");
  ASSERT_EQ(report.clients_size(), 1);
  EXPECT_EQ(report.clients(0).ShortDebugString(), "client_id: 7 idle_ms: 0");
}

TEST(ActivityTracker, ListsAnIdleMountWhileItIsConnected) {
  ConnectionId open_connection_id = 5;
  ActivityTracker tracker(kStartTime, [&](ConnectionId id) { return id == open_connection_id; });
  pb::ClientIdentity identity;
  identity.set_client_id(1);
  tracker.record_identity(identity, kStartTime, open_connection_id);
  const MonotonicTime now = kStartTime + 10 * kClientIdleTimeout;
  tracker.record_request(2, parse_request("ping {}"), {}, now);
  EXPECT_EQ(tracker.make_report(now).clients_size(), 2);
  open_connection_id = 6;
  EXPECT_EQ(tracker.make_report(now).clients_size(), 1);
}

TEST(ActivityTracker, ForgetsTheClientsThatAreIdleForLongest) {
  ActivityTracker tracker(kStartTime);
  const pb::SetRequest request = parse_request("get_attributes: 1");
  pb::ClientIdentity identity;
  identity.set_client_id(1);
  tracker.record_identity(identity, kStartTime);
  MonotonicTime now = kStartTime;
  for (std::uint64_t index = 1; index < 3 * ActivityTracker::kMaxClientCount; ++index)
    tracker.record_request(index % 1000 == 0 ? 1 : index, request, {}, now += 1us);
  EXPECT_LE(tracker.make_report(now).clients_size(), ActivityTracker::kMaxClientCount);
  EXPECT_NE(tracker.find_identity(1), nullptr);
}

TEST(LoadTable, CountsBusyKeysExactlyAmongManyOthers) {
  LoadTable table;
  for (std::uint64_t index = 0; index < 100000; ++index) {
    table.add_load(10 + index, 0, {.request_count = 1});
    if (index % 100 == 0) table.add_load(1, 0, {.request_count = 1});
    if (index % 100 == 0 && index >= 50000) table.add_load(2, 0, {.request_count = 1});
    ASSERT_LE(table.size(), LoadTable::kMaxKeyCount);
  }
  const auto busiest = table.list_busiest_keys(0);
  ASSERT_EQ(busiest.size(), LoadTable::kMaxReportedKeyCount);
  EXPECT_EQ(busiest[0].ShortDebugString(), "key: 1 load { request_count: 1000 }");
  EXPECT_EQ(busiest[1].ShortDebugString(), "key: 2 load { request_count: 500 }");
}

TEST(ClientOperations, NeedAnAdministrator) {
  TestSet set;
  for (const char* text :
       {"get_activity {}", "describe_clients {}", "slots { bounds: [0, 1] } evict_client: 1",
        "slots { bounds: [0, 1] } release_evicted_client: 1"}) {
    EXPECT_EQ(set.call(parse_request(text), {}, Role::kClient).get_code(), ErrorCode::kAccessDenied) << text;
  }
}

}  // namespace
}  // namespace shoal
