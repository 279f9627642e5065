#include <gtest/gtest.h>

#include "routing/router.h"
#include "rpc/message_codec.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

// A leader that answers probes at once, and refuses or never answers other requests.
class OverloadedLeaderTest : public testing::Test {
 protected:
  static constexpr Duration kRequestTimeout = 20s;

  void call_until_timeout(bool refuses_requests) {
    simulator::Process& leader = simulation_.add_machine("leader").start_process();
    leader.get_transport().set_handler(
        Service::kSet, [=, this](const Peer&, Message message, Responder responder) {
          const bool is_probe = decode_body<pb::SetRequest>(message.body)->has_ping();
          ++(is_probe ? probe_count_ : request_count_);
          if (!is_probe && !refuses_requests) return unanswered_.push_back(std::move(responder));
          responder(encode_message(make_reply(is_probe ? Status() : ErrorCode::kUnavailable).response));
        });
    pb::LayoutDelta delta;
    delta.set_version(1);
    *delta.add_assignments() = make_assignment({0, kSlotCount}, {1, 1, 1});
    delta.add_replica_sets()->set_id(1);
    delta.mutable_replica_sets(0)->add_servers()->set_address("leader");
    layout_.merge(delta);
    simulator::Process& client = simulation_.add_machine("client").start_process();
    Router& router = client.emplace<Router>(client.get_transport(), layout_,
                                            RouterOptions{.request_timeout = kRequestTimeout});
    EXPECT_EQ(simulation_.run_task(router.call_slot(0, {})).get_code(), ErrorCode::kTimeout);
    unanswered_.clear();
  }

  VolumeLayout layout_;
  simulator::Simulation simulation_{1};
  std::vector<Responder> unanswered_;
  int probe_count_ = 0;
  int request_count_ = 0;
};

TEST_F(OverloadedLeaderTest, RefusedRequestIsRepeatedLessAndLessOften) {
  call_until_timeout(/*refuses_requests=*/true);
  EXPECT_GE(request_count_, 10);
  EXPECT_LE(request_count_, kRequestTimeout / 1s);
}

TEST_F(OverloadedLeaderTest, LeaderThatAnswersOnlyProbesIsProbedLessOften) {
  call_until_timeout(/*refuses_requests=*/false);
  EXPECT_GE(probe_count_, kRequestTimeout / 8s);
  EXPECT_LE(probe_count_, kRequestTimeout / 2s);
}

}  // namespace
}  // namespace shoal
