#include <gmock/gmock.h>

#include "routing/router.h"
#include "rpc/message_codec.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

// Answers every call with `response`, and records the connections that are prepared.
class RecordingTransport final : public Transport {
 public:
  explicit RecordingTransport(EventLoop& loop) : loop_(loop) {}

  void start_call(const Address& /*address*/, Channel /*channel*/, Service /*service*/, Message /*request*/,
                  Duration /*timeout*/, Promise<Result<Message>> reply) override {
    reply.set_value(encode_message(response));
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

  pb::SetResponse response;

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

TEST_F(StandbyConnectionsTest, AreOpenedToNewSetsThroughoutTheWindow) {
  constexpr SetId kSetCount = 200;
  const auto add_sets = [this](std::uint64_t version, SetId first_id) {
    pb::LayoutDelta& delta = *transport_.response.mutable_layout_delta();
    delta.Clear();
    delta.set_base_version(version - 1);
    delta.set_version(version);
    for (SetId set_id = first_id; set_id < first_id + kSetCount; ++set_id) {
      pb::ReplicaSet& replica_set = *delta.add_replica_sets();
      replica_set.set_id(set_id);
      replica_set.add_servers()->set_address(std::to_string(set_id));
    }
    return call_after(0s).size();
  };
  add_sets(2, 2);
  router_.enable_standby_connections();
  const std::size_t initial_count = add_sets(3, 2 + kSetCount);
  simulation_.run_for(15s);
  const std::size_t first_half_count = initial_count + transport_.take_prepared_addresses().size();
  EXPECT_NEAR(first_half_count, 0.5 * kSetCount, 0.2 * kSetCount);
  simulation_.run_for(15s);
  EXPECT_EQ(first_half_count + transport_.take_prepared_addresses().size(), kSetCount);
}

TEST_F(StandbyConnectionsTest, AreNotOpenedUnlessEnabled) {
  EXPECT_THAT(call_after(0s), testing::IsEmpty());
  EXPECT_THAT(call_after(1min), testing::IsEmpty());
}

}  // namespace
}  // namespace shoal
