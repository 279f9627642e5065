// Admission over real connections. admission_test.cc covers the decisions.
#include <thread>

#include "rpc/io_scheduler.h"
#include "unit/rpc/tcp_transport_fixture.h"

namespace shoal {
namespace {

TEST_F(TcpTransportTest, RequestsOfAllConnectionsShareOneBudget) {
  constexpr std::size_t kClientCount = 8;
  start_server({.admission_budget_bytes = kMiB});
  server_->set_handler(Service::kSet, record_messages());
  const Message request{.payloads = {Bytes(std::string(kMiB, 'a'))}};
  std::vector<std::unique_ptr<TcpTransport>> clients;
  std::vector<Reply> replies;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    start_client();
    replies.push_back(start_call(Service::kSet, request));
    clients.push_back(std::move(client_));
  }
  for (std::size_t count = 1; count <= kClientCount; ++count) {
    ASSERT_TRUE(wait_until(loop_, [&] {
      return received_.size() == count &&
             server_->get_admission_statistics().waiting_count == kClientCount - count;
    }));
    EXPECT_TRUE(received_.back().message.payloads == request.payloads);
    received_.back().responder({});
  }
  for (const Reply& reply : replies) EXPECT_THAT(wait_for_reply(reply), IsOk());
  EXPECT_EQ(server_->get_admission_statistics().admitted_bytes, 0);
}

TEST_F(TcpTransportTest, ClosedConnectionKeepsOnlyTheBudgetOfRequestsInService) {
  start_server({.admission_budget_bytes = kMiB});
  server_->set_handler(Service::kSet, record_messages());
  for (int index = 0; index < 3; ++index)
    start_call(Service::kSet, {.payloads = {Bytes(std::string(kMiB, 'a'))}});
  ASSERT_TRUE(wait_until_received(1));
  EXPECT_EQ(server_->get_admission_statistics().waiting_count, 2);
  client_.reset();
  EXPECT_TRUE(wait_until(loop_, [this] { return server_->get_admission_statistics().waiting_count == 0; }));
  EXPECT_EQ(server_->get_admission_statistics().admitted_bytes, kMiB);
  received_.clear();
  EXPECT_EQ(server_->get_admission_statistics().admitted_bytes, 0);
}

TEST_F(TcpTransportTest, ReplyHoldsBudgetUntilItHasArrived) {
  server_->set_handler(Service::kSet, record_messages());
  const Reply reply = start_call(Service::kSet);
  ASSERT_TRUE(wait_until_received(1));
  ASSERT_TRUE(server_->admit_reply(received_[0].peer, kMiB).await_ready());
  received_[0].responder({.payloads = {Bytes(std::string(kMiB, 'a'))}});
  EXPECT_EQ(server_->get_admission_statistics().admitted_bytes, kMiB);
  EXPECT_THAT(wait_for_reply(reply), IsOk());
  EXPECT_TRUE(wait_until(loop_, [this] { return server_->get_admission_statistics().admitted_bytes == 0; }));
}

TEST_F(TcpTransportTest, ReplyOnAClosedConnectionIsNotAdmitted) {
  bool is_closed = false;
  server_->set_handler(Service::kSet, record_messages());
  server_->set_disconnect_handler([&is_closed](ConnectionId) { is_closed = true; });
  start_call(Service::kSet);
  ASSERT_TRUE(wait_until_received(1));
  client_.reset();
  ASSERT_TRUE(wait_until(loop_, [&is_closed] { return is_closed; }));
  Future<bool> is_admitted = server_->admit_reply(received_[0].peer, kMiB);
  ASSERT_TRUE(is_admitted.await_ready());
  EXPECT_FALSE(is_admitted.await_resume());
}

TEST_F(TcpTransportTest, BulkCallOpensAConnectionOnlyIfTheDefaultOneIsBusy) {
  ASSERT_THAT(call_echo(), IsOk());
  server_->set_handler(Service::kSet, record_messages());
  for (const Channel channel : {Channel::kBulk, Channel::kDefault, Channel::kBulk}) {
    client_->start_call(address_, channel, Service::kSet, {}, 1min, Reply(loop_));
    ASSERT_TRUE(wait_until_received(received_.size() + 1));
  }
  EXPECT_EQ(received_[0].peer.connection_id, received_[1].peer.connection_id);
  EXPECT_NE(received_[2].peer.connection_id, received_[1].peer.connection_id);
}

TEST_F(TcpTransportTest, OnlyFrequentContentOpensAnotherConnection) {
  TcpTransportOptions options = kOptions;
  options.shared_content_call_count = 2;
  start_client(options);
  server_->set_handler(Service::kSet, record_messages());
  for (const Channel channel : {Channel::kDefault, Channel::kBulk, Channel::kStream})
    client_->start_call(address_, channel, Service::kSet, {}, 1min, Reply(loop_));
  for (int index = 0; index < 8; ++index)
    client_->start_call(address_, Channel::kStream, Service::kSet, {}, 1min, Reply(loop_));
  ASSERT_TRUE(wait_until_received(11));
  std::map<ConnectionId, int> call_counts;
  for (const ReceivedMessage& request : received_) ++call_counts[request.peer.connection_id];
  EXPECT_THAT(call_counts,
              testing::UnorderedElementsAre(testing::Pair(testing::_, 3), testing::Pair(testing::_, 8)));
}

TEST_F(TcpTransportTest, BulkCallSharesTheDefaultConnectionWithAProbe) {
  server_->set_handler(Service::kSet, record_messages());
  client_->start_call(address_, Channel::kDefault, Service::kSet, {.is_probe = true}, 1min, Reply(loop_));
  ASSERT_TRUE(wait_until_received(1));
  client_->start_call(address_, Channel::kBulk, Service::kSet, {}, 1min, Reply(loop_));
  ASSERT_TRUE(wait_until_received(2));
  EXPECT_EQ(received_[0].peer.connection_id, received_[1].peer.connection_id);
}

TEST_F(TcpTransportTest, ReplyIsDeferredOnlyWhileItsConnectionWaits) {
  start_server({.admission_budget_bytes = kMiB});
  server_->set_handler(Service::kSet, record_messages());
  start_call(Service::kSet);
  ASSERT_TRUE(wait_until_received(1));
  const Peer peer = received_[0].peer;
  const Promise<bool> is_due_after_grant(loop_);
  EXPECT_FALSE(server_->try_defer_reply(peer, is_due_after_grant));

  for (int index = 0; index < 3; ++index)
    start_call(Service::kSet, {.payloads = {Bytes(std::string(kMiB, 'a'))}});
  ASSERT_TRUE(wait_until_received(2));
  ASSERT_TRUE(server_->try_defer_reply(peer, is_due_after_grant));
  EXPECT_FALSE(is_due_after_grant.has_value());
  received_[1].responder({});
  EXPECT_TRUE(is_due_after_grant.has_value());

  const Promise<bool> is_due_after_close(loop_);
  ASSERT_TRUE(server_->try_defer_reply(peer, is_due_after_close));
  client_.reset();
  EXPECT_TRUE(wait_until(loop_, [&] { return is_due_after_close.has_value(); }));
}

TEST(IoSchedulerTest, SlowOperationsRunInOrderAndInSeparateIterations) {
  constexpr int kOperationCount = 3;
  EpollEventLoop loop;
  IoScheduler scheduler(loop);
  std::string events;
  for (int index = 0; index < kOperationCount; ++index) {
    scheduler.postpone_operation([&, index] {
      std::this_thread::sleep_for(15ms);
      events += std::to_string(index);
      loop.defer([&events] { events += ';'; });
    });
  }
  EXPECT_FALSE(scheduler.may_run_operation());
  ASSERT_TRUE(wait_until(loop, [&events] { return std::ssize(events) / 2 == kOperationCount; }));
  EXPECT_EQ(events, "0;1;2;");
  EXPECT_TRUE(scheduler.may_run_operation());
}

}  // namespace
}  // namespace shoal
