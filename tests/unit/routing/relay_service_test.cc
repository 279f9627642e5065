#include "routing/relay_service.h"

#include <gtest/gtest.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

class RelayServiceTest : public testing::Test {
 protected:
  RelayServiceTest() {
    pb::ReplicaSet replica_set;
    replica_set.set_id(1);
    replica_set.add_servers()->set_address("member");
    layout_.merge_set(replica_set);
    for (const char* address : {"member", "unlisted"}) {
      start_transport(address, Role::kServer)
          .set_handler(Service::kSet, [this](const Peer&, Message message, Responder responder) {
            ++request_count_;
            responder(std::move(message));
          });
    }
  }

  Transport& start_transport(const Address& address, Role role) {
    return simulation_.add_machine(address, role).start_process().get_transport();
  }

  Task<Result<Message>> call_through_relay(Role role, Address destination) {
    Transport& transport = start_transport(fmt::format("caller{}", static_cast<int>(role)), role);
    const Promise<Result<Message>> reply(transport.get_loop());
    Message message{Bytes(std::string("body")), {Bytes(std::string("payload"))}};
    start_set_call(transport, {std::move(destination), "relay"}, Channel::kDefault, std::move(message), 1s,
                   reply);
    co_return co_await reply.get_future();
  }

  simulator::Simulation simulation_{1};
  VolumeLayout layout_;
  RelayService service_{start_transport("relay", Role::kServer), layout_};
  int request_count_ = 0;
};

TEST_F(RelayServiceTest, ForwardsTheBodyAndThePayloads) {
  const Result<Message> reply = simulation_.run_task(call_through_relay(Role::kServer, "member"));
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body.view(), "body");
  ASSERT_EQ(reply->payloads.size(), 1);
  EXPECT_EQ(reply->payloads.front().view(), "payload");
}

TEST_F(RelayServiceTest, ServesOnlyServers) {
  for (const Role role :
       {Role::kReadOnlyClient, Role::kRootSquashClient, Role::kClient, Role::kAdministrator})
    EXPECT_EQ(simulation_.run_task(call_through_relay(role, "member")).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(request_count_, 0);
}

TEST_F(RelayServiceTest, ForwardsOnlyToServersOfTheLayout) {
  EXPECT_EQ(simulation_.run_task(call_through_relay(Role::kServer, "unlisted")).code(),
            ErrorCode::kUnavailable);
  EXPECT_EQ(request_count_, 0);
}

}  // namespace
}  // namespace shoal
