#include <gmock/gmock.h>

#include "routing/router.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

// Answers every call with an empty message, and records the connections that are prepared.
class RecordingTransport final : public Transport {
 public:
  explicit RecordingTransport(EventLoop& loop) : loop_(loop) {}

  void start_call(const Address& /*address*/, Channel /*channel*/, Service /*service*/, Message /*request*/,
                  Duration /*timeout*/, Promise<Result<Message>> reply) override {
    reply.set_value(Message());
  }
  void send(const Address& /*address*/, Channel /*channel*/, Service /*service*/,
            Message /*message*/) override {}
  void push(ConnectionId /*connection_id*/, Service /*service*/, Message /*message*/) override {}
  void prepare_connection(const Address& address, Channel /*channel*/) override {
    addresses_.push_back(address);
  }
  void set_handler(Service /*service*/, Handler /*handler*/) override {}
  void set_disconnect_handler(DisconnectHandler /*handler*/) override {}
  EventLoop& get_loop() override { return loop_; }

  std::vector<Address> take_prepared_addresses() { return std::exchange(addresses_, {}); }

 private:
  EventLoop& loop_;
  std::vector<Address> addresses_;
};

class StandbyConnectionsTest : public testing::Test {
 protected:
  StandbyConnectionsTest() {
    pb::LayoutDelta delta;
    delta.set_version(1);
    *delta.add_assignments() = make_assignment({0, kSlotCount}, {1, 1, 1});
    pb::ReplicaSet& replica_set = *delta.add_replica_sets();
    replica_set.set_id(1);
    for (const char* address : {"a", "b", "c"}) replica_set.add_servers()->set_address(address);
    layout_.merge(delta);
  }

  // Returns the addresses to which the call prepares connections.
  std::vector<Address> call_after(Duration delay) {
    simulation_.run_for(delay);
    EXPECT_TRUE(simulation_.run_task(router_.call_slot(0, {})).get_status());
    return transport_.take_prepared_addresses();
  }

  simulator::Simulation simulation_{1};
  RecordingTransport transport_{simulation_.add_machine("client").start_process().get_loop()};
  VolumeLayout layout_;
  Router router_{transport_, layout_, {}};
};

TEST_F(StandbyConnectionsTest, AreOpenedAfterContinuedUseAndRefreshedRarely) {
  router_.enable_standby_connections();
  EXPECT_THAT(call_after(0s), testing::IsEmpty());
  EXPECT_THAT(call_after(2s), testing::IsEmpty());
  EXPECT_THAT(call_after(7s), testing::ElementsAre("a", "b", "c"));
  EXPECT_THAT(call_after(20s), testing::IsEmpty());
  EXPECT_THAT(call_after(11s), testing::ElementsAre("a", "b", "c"));
}

TEST_F(StandbyConnectionsTest, AreNotOpenedWhileTheSetIsRarelyUsed) {
  router_.enable_standby_connections();
  for (int index = 0; index < 5; ++index) {
    EXPECT_THAT(call_after(20s), testing::IsEmpty());
    EXPECT_THAT(call_after(10ms), testing::IsEmpty());
  }
  EXPECT_THAT(call_after(9s), testing::ElementsAre("a", "b", "c"));
}

TEST_F(StandbyConnectionsTest, AreNotOpenedUnlessEnabled) {
  EXPECT_THAT(call_after(0s), testing::IsEmpty());
  EXPECT_THAT(call_after(1min), testing::IsEmpty());
}

}  // namespace
}  // namespace shoal
