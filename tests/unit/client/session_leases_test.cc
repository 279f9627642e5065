// A client's and a proxy's sides of a session, with messages that the test reorders.
#include "client/cache/session_leases.h"

#include <gtest/gtest.h>

#include "protocol/lease_terms.h"
#include "server/leases/session_table.h"

namespace shoal {
namespace {

constexpr SetId kProxyId = 2;
constexpr std::uint64_t kSessionId = 7;
const LeasedRead kRead{.inode_id = 5, .operation = pb::SetRequest::kGetPermissions};
const LeaseKey kKey{.inode_id = 5};

class SessionLeasesTest : public testing::Test {
 protected:
  struct Exchange {
    SessionLeases::RequestStart start;
    SetReply reply;
  };

  SessionLeasesTest() { static_cast<void>(leases_.change_proxy(kProxyId)); }

  SessionTable start_leader(std::uint64_t first_epoch) const {
    SessionTable sessions(kProxyId, {&kSessionId, 1}, now_, first_epoch);
    sessions.invalidate_slots(kAllSlots, {});
    return sessions;
  }
  Exchange serve_renewal(SessionTable& sessions) {
    Exchange exchange{leases_.start_request(), {.send_time = now_}};
    pb::LeaseRequest request;
    request.set_session_epoch(leases_.get_epoch());
    request.set_acknowledged_position(leases_.get_position());
    sessions.renew_session(kSessionId, request, {.time = now_},
                           *exchange.reply.response.mutable_session_update());
    return exchange;
  }
  Exchange serve_read(SessionTable& sessions) {
    Exchange exchange = serve_renewal(sessions);
    sessions.add_holder(kSessionId, kKey, now_);
    exchange.reply.response.mutable_lease();
    exchange.reply.response.set_is_proxied(true);
    return exchange;
  }
  void deliver_reply(const Exchange& exchange) {
    static_cast<void>(leases_.apply_reply(&kRead, exchange.reply, exchange.start));
  }
  bool has_lease() { return leases_.table.find_lease(kRead) != nullptr; }

  MonotonicTime now_ = MonotonicTime() + 1h;
  SessionLeases leases_{kMiB};
};

// The new leader has stopped waiting for the session, and does not know of this grant.
TEST_F(SessionLeasesTest, LateGrantOfFormerLeaderIsDiscarded) {
  SessionTable former_leader = start_leader(100);
  deliver_reply(serve_renewal(former_leader));
  const Exchange late_read = serve_read(former_leader);
  SessionTable leader = start_leader(200);
  deliver_reply(serve_renewal(leader));
  deliver_reply(serve_renewal(leader));
  pb::ProxyHolders holders;
  holders.set_has_proxied_leases(true);
  leader.invalidate_key(kKey, holders, now_);
  ASSERT_TRUE(leader.list_waits(kKey, holders, now_).empty());
  deliver_reply(late_read);
  EXPECT_FALSE(has_lease());
}

TEST_F(SessionLeasesTest, ConcurrentFirstRepliesKeepTheirGrants) {
  SessionTable leader = start_leader(100);
  const Exchange renewal = serve_renewal(leader);
  const Exchange read = serve_read(leader);
  deliver_reply(renewal);
  deliver_reply(read);
  EXPECT_TRUE(has_lease());
}

TEST_F(SessionLeasesTest, OneAcknowledgementEndsAllEarlierWaits) {
  SessionTable leader = start_leader(100);
  deliver_reply(serve_read(leader));
  pb::ProxyHolders holders;
  holders.add_session_ids(kSessionId);
  for (InodeId inode_id = 1; inode_id <= 100; ++inode_id)
    leader.invalidate_key({.inode_id = inode_id}, holders, now_);
  static_cast<void>(leases_.apply_push(leader.make_push(kSessionId, now_).value()));
  EXPECT_FALSE(has_lease());
  EXPECT_FALSE(leader.list_waits({.inode_id = 1}, holders, now_).empty());
  deliver_reply(serve_renewal(leader));
  for (InodeId inode_id = 1; inode_id <= 100; ++inode_id)
    EXPECT_TRUE(leader.list_waits({.inode_id = inode_id}, holders, now_).empty()) << inode_id;
}

TEST_F(SessionLeasesTest, RenewalAfterRecallDoesNotExtendTheWait) {
  SessionTable leader = start_leader(100);
  deliver_reply(serve_read(leader));
  leader.invalidate_key(kKey, {}, now_);
  now_ += kProxyClientTerm;
  static_cast<void>(serve_renewal(leader));
  EXPECT_FALSE(leader.list_waits(kKey, {}, now_).empty());
  EXPECT_TRUE(leader.list_waits(kKey, {}, now_ + kProxyClientTerm / 2).empty());
}

TEST_F(SessionLeasesTest, ReportedSilenceEndsTheLeaseOfAReturningSession) {
  SessionTable leader = start_leader(100);
  now_ += 5s;
  deliver_reply(serve_read(leader));
  EXPECT_EQ(leader.report_silence(kSessionId, kKey, kWriteLeaseTimeout, now_ + 1s), kWriteLeaseTimeout - 1s);
  deliver_reply(serve_renewal(leader));
  EXPECT_TRUE(has_lease());
  now_ += kWriteLeaseTimeout;
  EXPECT_EQ(leader.report_silence(kSessionId, kKey, kWriteLeaseTimeout, now_), 0s);
  deliver_reply(serve_renewal(leader));
  EXPECT_FALSE(has_lease());
}

// The session has not acknowledged its epoch, so the table forgets it after one term.
TEST_F(SessionLeasesTest, SilenceOfForgottenSessionCountsFromItsLastRenewal) {
  SessionTable leader = start_leader(100);
  now_ += 1s;
  static_cast<void>(serve_renewal(leader));
  now_ += 5s;
  leader.remove_expired_state(now_);
  ASSERT_EQ(leader.find_contact(kSessionId), nullptr);
  EXPECT_EQ(leader.report_silence(kSessionId, kKey, kWriteLeaseTimeout, now_), kWriteLeaseTimeout - 5s);
}

}  // namespace
}  // namespace shoal
