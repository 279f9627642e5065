#include <gtest/gtest.h>

#include "routing/router.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

// The processes at "foreign*" have another cluster's credential, and the one at "failing" loses every reply.
// The one at "incompatible" has another wire version. Any other answers with an empty message.
class ForeignServerTransport final : public Transport {
 public:
  explicit ForeignServerTransport(EventLoop& loop) : loop_(loop) {}

  void start_call(const Address& address, Channel /*channel*/, Service /*service*/, Message /*request*/,
                  Duration /*timeout*/, Promise<Result<Message>> reply) override {
    if (address == "failing") return reply.set_value(ErrorCode::kUnavailable);
    if (address == "incompatible") return reply.set_value(ErrorCode::kUnsupported);
    reply.set_value(address.starts_with("foreign") ? Result<Message>(ErrorCode::kAccessDenied) : Message());
  }
  void send(const Address& /*address*/, Channel /*channel*/, Service /*service*/,
            Message /*message*/) override {}
  void push(ConnectionId /*connection_id*/, Service /*service*/, Message /*message*/) override {}
  void set_handler(Service /*service*/, Handler /*handler*/) override {}
  void set_disconnect_handler(DisconnectHandler /*handler*/) override {}
  EventLoop& get_loop() override { return loop_; }

 private:
  EventLoop& loop_;
};

class RejectedCredentialTest : public testing::Test {
 protected:
  // The first call goes to the first address.
  void set_members(const std::vector<Address>& addresses) {
    pb::LayoutDelta delta;
    delta.set_version(1);
    *delta.add_assignments() = make_assignment({0, kSlotCount}, {1, 1, 1});
    pb::ReplicaSet& replica_set = *delta.add_replica_sets();
    replica_set.set_id(1);
    for (const Address& address : addresses) replica_set.add_servers()->set_address(address);
    layout_.merge(delta);
  }

  ErrorCode send_mutation() {
    pb::SetRequest request;
    request.mutable_retry_id();
    return simulation_.run_task(router_.call_slot(0, request)).get_code();
  }

  simulator::Simulation simulation_{1};
  ForeignServerTransport transport_{simulation_.add_machine("client").start_process().get_loop()};
  VolumeLayout layout_;
  Router router_{transport_, layout_, {.seed_addresses = {"foreign"}}};
};

TEST_F(RejectedCredentialTest, FirstContactFailsAtOnce) {
  EXPECT_EQ(simulation_.run_task(router_.fetch_layout(1min)).code(), ErrorCode::kAccessDenied);
}

TEST_F(RejectedCredentialTest, LaterCallsOfAServerGoToTheOtherMembers) {
  set_members({"foreign", "leader"});
  EXPECT_TRUE(simulation_.run_task(router_.call_slot(0, {})).get_status());
  EXPECT_TRUE(simulation_.run_task(router_.fetch_layout(1min)));
}

TEST_F(RejectedCredentialTest, LaterCallsOfAClientGoToTheOtherMembers) {
  set_members({"foreign", "leader"});
  router_.set_session_id(1);
  EXPECT_TRUE(simulation_.run_task(router_.call_slot(0, {})).get_status());
  EXPECT_TRUE(simulation_.run_task(router_.fetch_layout(1min)));
}

TEST_F(RejectedCredentialTest, ClientFailsOnceAMajorityRefusesItWhileAServerKeepsTrying) {
  set_members({"foreign-1", "foreign-2", "failing"});
  EXPECT_EQ(send_mutation(), ErrorCode::kTimeout);
  router_.set_session_id(1);
  const MonotonicTime start_time = router_.get_loop().now();
  EXPECT_EQ(send_mutation(), ErrorCode::kAccessDenied);
  EXPECT_LT(router_.get_loop().now() - start_time, 1s);
}

TEST_F(RejectedCredentialTest, MutationThatMayHaveRunWaitsForItsDeadline) {
  set_members({"failing", "foreign-1", "foreign-2"});
  router_.set_session_id(1);
  const MonotonicTime start_time = router_.get_loop().now();
  EXPECT_EQ(send_mutation(), ErrorCode::kTimeout);
  EXPECT_GE(router_.get_loop().now() - start_time, router_.get_request_timeout());
}

TEST_F(RejectedCredentialTest, TransportErrorIsNoRefusalOfAMutation) {
  set_members({"incompatible"});
  router_.set_session_id(1);
  EXPECT_EQ(send_mutation(), ErrorCode::kTimeout);
}

}  // namespace
}  // namespace shoal
