// Requests with the credential of a read-only client, whose clock is ahead of the sets' clocks.
#include "base/settings/admin_settings.h"
#include "cluster/cluster_fixture.h"
#include "cluster/credential_files.h"
#include "routing/router.h"

namespace shoal {
namespace {

constexpr Timestamp kDayNs = Duration(24h).count();

pb::SetRequest make_pin_request(Timestamp clock) {
  pb::SetRequest request;
  request.set_clock(clock);
  request.mutable_pin_listing()->set_directory_id(kRootInodeId);
  request.mutable_pin_listing()->set_listing_id(clock);
  return request;
}

pb::SetRequest make_listing_request(Timestamp timestamp) {
  pb::SetRequest request;
  request.set_clock(timestamp);
  pb::ListWideDirectory& listing = *request.mutable_list_wide_directory();
  *listing.mutable_listing() = make_pin_request(timestamp).pin_listing();
  listing.set_timestamp(timestamp);
  listing.set_limit(1);
  return request;
}

using ReadOnlyClockTest = ClusterFixture;

TEST_F(ReadOnlyClockTest, RaisesAClockOnlyToThatOfAnotherSet) {
  directories.clear();
  ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "6"}));
  const CredentialFiles files(cluster);
  files.issue_file("read-only-client", "reader");
  const RouterOptions options{.seed_addresses =
                                  load_admin_settings(cluster.get_path() / "admin.toml")->servers};
  EpollEventLoop loop;
  VolumeLayout layout;
  TcpTransport reader_transport(loop, *TlsContext::load_file(files.get_path("reader")));
  TcpTransport writer_transport(loop, *TlsContext::load_file(files.get_path("client")));
  Router reader(reader_transport, layout, options);
  Router writer(writer_transport, layout, options);
  const auto call_owners = [&](Router& router, const SlotSet& slots, const pb::SetRequest& request) {
    return to_status(loop.run_until_complete(router.call_owners(slots, request)));
  };
  ASSERT_THAT(loop.run_until_complete(reader.fetch_layout(1min)), IsOk());
  const Timestamp future_time = loop.get_wall_time_ns() + kDayNs;

  ASSERT_THAT(call_owners(reader, kAllSlots, make_pin_request(future_time)), IsOk());
  EXPECT_LT(reader.get_clock(), future_time);
  EXPECT_THAT(call_owners(reader, kAllSlots, make_listing_request(future_time)),
              IsError(ErrorCode::kInvalidArgument, "exceeds the clock of every set"));
  pb::SetRequest time_request;
  time_request.set_clock(future_time);
  time_request.mutable_get_directory_time()->set_timestamp(future_time);
  EXPECT_THAT(call_owners(reader, kAllSlots, time_request), IsError(ErrorCode::kAccessDenied, ""));
  EXPECT_LT(reader.get_clock(), future_time);

  ASSERT_THAT(call_owners(writer, SlotSet({0, 1}), make_pin_request(future_time + 1)), IsOk());
  EXPECT_THAT(call_owners(reader, kAllSlots, make_listing_request(future_time)), IsOk());
}

}  // namespace
}  // namespace shoal
