#include <gtest/gtest.h>

#include "routing/router.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

// The process at "foreign" has another cluster's credential. Any other answers with an empty message.
class ForeignServerTransport final : public Transport {
 public:
  explicit ForeignServerTransport(EventLoop& loop) : loop_(loop) {}

  void start_call(const Address& address, Channel /*channel*/, Service /*service*/, Message /*request*/,
                  Duration /*timeout*/, Promise<Result<Message>> reply) override {
    reply.set_value(address == "foreign" ? Result<Message>(ErrorCode::kAccessDenied) : Message());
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
  simulator::Simulation simulation_{1};
  ForeignServerTransport transport_{simulation_.add_machine("client").start_process().get_loop()};
  VolumeLayout layout_;
  Router router_{transport_, layout_, {.seed_addresses = {"foreign"}}};
};

TEST_F(RejectedCredentialTest, FirstContactFailsAtOnce) {
  EXPECT_EQ(simulation_.run_task(router_.fetch_layout(1min)).code(), ErrorCode::kAccessDenied);
}

TEST_F(RejectedCredentialTest, LaterCallsGoToTheOtherMembers) {
  pb::LayoutDelta delta;
  delta.set_version(1);
  *delta.add_assignments() = make_assignment({0, kSlotCount}, {1, 1, 1});
  pb::ReplicaSet& replica_set = *delta.add_replica_sets();
  replica_set.set_id(1);
  for (const char* address : {"foreign", "leader"}) replica_set.add_servers()->set_address(address);
  layout_.merge(delta);
  EXPECT_TRUE(simulation_.run_task(router_.call_slot(0, {})).get_status());
  EXPECT_TRUE(simulation_.run_task(router_.fetch_layout(1min)));
}

}  // namespace
}  // namespace shoal
