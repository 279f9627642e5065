// Messages, credentials and limits on healthy connections.
#include <openssl/ssl.h>

#include <set>

#include "rpc/address.h"

#include "unit/rpc/tcp_transport_fixture.h"

namespace shoal {
namespace {

Bytes generate_bytes(EventLoop& loop, std::size_t size) {
  std::string content;
  while (content.size() < size) content += std::to_string(loop.generate_random());
  return Bytes(std::move(content)).slice(0, size);
}

TEST_F(TcpTransportTest, EchoesPipelinedMessagesOfAllSizes) {
  std::vector<std::pair<Message, Reply>> calls;
  const auto add_call = [&](const Message& request) {
    calls.emplace_back(request, start_call(Service::kSet, request));
  };
  for (std::size_t size = 0; size < 3 * kMiB; size = size * 3 / 2 + 1) {
    add_call({generate_bytes(loop_, size), {generate_bytes(loop_, size / 2), {}, generate_bytes(loop_, 7)}});
  }
  add_call({{}, {generate_bytes(loop_, kMaxMessageSize)}});
  add_call({{}, std::vector<Bytes>(kMaxPayloadCount, Bytes("payload"))});
  for (const auto& [request, reply] : calls) {
    const Result<Message> response = wait_for_reply(reply);
    ASSERT_THAT(response, IsOk());
    EXPECT_TRUE(response->body == request.body && response->payloads == request.payloads);
  }
}

TEST_F(TcpTransportTest, MatchesRepliesThatArriveOutOfOrder) {
  const Reply first = start_call(Service::kNode);
  const Reply second = start_call(Service::kNode);
  ASSERT_TRUE(wait_until_received(2));
  received_[1].responder(make_message("second"));
  received_[0].responder(make_message("first"));
  EXPECT_EQ(wait_for_reply(first)->body.view(), "first");
  EXPECT_EQ(wait_for_reply(second)->body.view(), "second");
}

TEST_F(TcpTransportTest, OneWayMessagesAndPushesCarryThePeerRole) {
  client_->set_handler(Service::kClient, record_messages());
  client_->send(address_, Channel::kDefault, Service::kNode, make_message("sent"));
  ASSERT_TRUE(wait_until_received(1));
  server_->push(received_[0].peer.connection_id + 1, Service::kClient, make_message("dropped"));
  server_->push(received_[0].peer.connection_id, Service::kClient, make_message("pushed"));
  ASSERT_TRUE(wait_until_received(2));
  EXPECT_EQ(received_[0].message.body.view(), "sent");
  EXPECT_EQ(received_[0].peer.role, Role::kClient);
  EXPECT_EQ(received_[1].message.body.view(), "pushed");
  EXPECT_EQ(received_[1].peer.role, Role::kServer);
  EXPECT_FALSE(received_[0].responder || received_[1].responder);
}

TEST_F(TcpTransportTest, EachChannelHasOneConnection) {
  start_server({.handshake_timeout = 1min, .max_pending_handshake_count = 1});
  for (int index = 0; index < 6; ++index)
    client_->send(address_, static_cast<Channel>(index % 3), Service::kNode, {});
  ASSERT_TRUE(wait_until_received(6));
  std::set<ConnectionId> connection_ids;
  for (const ReceivedMessage& entry : received_) connection_ids.insert(entry.peer.connection_id);
  EXPECT_EQ(connection_ids.size(), 3);
}

TEST_F(TcpTransportTest, ReportsTheEndOfAnAcceptedConnection) {
  const Promise<ConnectionId> closed_id(loop_);
  server_->set_disconnect_handler(
      [closed_id](ConnectionId connection_id) { closed_id.set_value(connection_id); });
  client_->send(address_, Channel::kDefault, Service::kNode, {});
  ASSERT_TRUE(wait_until_received(1));
  EXPECT_FALSE(closed_id.has_value());
  client_.reset();
  const auto wait_for_close = [&]() -> Task<ConnectionId> { co_return co_await closed_id.get_future(); };
  EXPECT_EQ(loop_.run_until_complete(wait_for_close()), received_[0].peer.connection_id);
}

TEST_F(TcpTransportTest, ReconnectsWithATicketInsteadOfTheCertificate) {
  const std::string server_pem = authority_.issue_pem(Role::kServer);
  start_server(*TlsContext::parse_credential(server_pem));
  client_->prepare_connection(address_, Channel::kDefault);
  ASSERT_THAT(call_echo(), IsOk());
  const TlsContext context = *TlsContext::parse_credential(server_pem);
  SSL_CTX_set_cert_verify_callback(
      context.get_native_handle(), [](X509_STORE_CTX*, void*) { return 0; }, nullptr);
  start_server(context);
  client_->send(address_, Channel::kBulk, Service::kNode, {});
  ASSERT_TRUE(wait_until_received(1));
  EXPECT_EQ(received_[0].peer.role, Role::kClient);
  start_client();
  EXPECT_FALSE(call_echo());
}

TEST_F(TcpTransportTest, StreamCallsToSeveralServersGetTheirOwnReplies) {
  std::vector<std::unique_ptr<TcpTransport>> servers;
  std::vector<std::pair<Bytes, Reply>> calls;
  for (std::size_t index = 0; index <= kOptions.stream_thread_count; ++index) {
    address_ = "127.0.0.1:0";
    start_server();
    servers.push_back(std::move(server_));
    for (const std::size_t size : {kMiB, kKiB}) {
      const auto& [content, reply] = calls.emplace_back(generate_bytes(loop_, size), Reply(loop_));
      client_->start_call(address_, Channel::kStream, Service::kSet, {.body = content}, 1min, reply);
    }
  }
  for (const auto& [content, reply] : calls) {
    const Result<Message> response = wait_for_reply(reply);
    ASSERT_THAT(response, IsOk());
    EXPECT_TRUE(response->body == content);
  }
}

TEST_F(TcpTransportTest, StreamCallsTimeOutAndFailWithTheirTransport) {
  const Reply expired(loop_);
  const Reply outstanding(loop_);
  client_->start_call(address_, Channel::kStream, Service::kNode, {}, 1ms, expired);
  client_->start_call(address_, Channel::kStream, Service::kNode, {}, 1min, outstanding);
  EXPECT_EQ(wait_for_reply(expired).code(), ErrorCode::kTimeout);
  ASSERT_TRUE(wait_until_received(2));
  client_.reset();
  EXPECT_THAT(wait_for_reply(outstanding), IsError(ErrorCode::kUnavailable, "destroyed"));
}

TEST_F(TcpTransportTest, ResolvesHostNames) {
  address_ = format_address({"localhost", parse_address(address_)->port});
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, AddressErrorsNameTheCause) {
  EXPECT_THAT(client_->listen(address_),
              IsError(ErrorCode::kUnavailable, address_ + ": bind: Address already in use"));
  address_ = "no-port";
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kUnavailable, "expected HOST:PORT"));
}

TEST_F(TcpTransportTest, MissingHandlerAndDestroyedResponderFailTheCall) {
  server_->set_handler(Service::kSet, [this](const Peer&, Message, Responder) {
    server_->set_handler(Service::kSet, nullptr);
  });
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kUnavailable, "service 2"));
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kUnavailable, "service 2"));
}

TEST_F(TcpTransportTest, TimeoutAffectsOnlyItsOwnCall) {
  const Reply unlimited_reply = start_call(Service::kNode, {}, Duration::max());
  EXPECT_THAT(wait_for_reply(start_call(Service::kNode, {}, 10ms)), IsError(ErrorCode::kTimeout, address_));
  ASSERT_TRUE(wait_until_received(2));
  received_[1].responder(make_message("late"));
  received_[0].responder(make_message("expected"));
  EXPECT_EQ(wait_for_reply(unlimited_reply)->body.view(), "expected");
}

TEST_F(TcpTransportTest, OversizedMessagesFailWithoutClosingTheConnection) {
  const Message oversized = make_message(std::string(kMaxMessageSize + 1, 'a'));
  const Reply first = start_call(Service::kNode);
  const Reply second = start_call(Service::kNode);
  EXPECT_THAT(call_echo(oversized), IsError(ErrorCode::kInvalidArgument, "message too large"));
  ASSERT_TRUE(wait_until_received(2));
  received_[0].responder(oversized);
  received_[1].responder({});
  EXPECT_EQ(wait_for_reply(first).code(), ErrorCode::kUnavailable);
  EXPECT_THAT(wait_for_reply(second), IsOk());
}

TEST_F(TcpTransportTest, FullSendQueueRefusesCalls) {
  start_client({.silence_timeout = 1min, .max_queued_bytes = kMiB});
  const Reply reply = start_call(Service::kSet, make_message(std::string(kMiB, 'a')));
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kUnavailable, "send queue is full"));
  EXPECT_THAT(wait_for_reply(reply), IsOk());
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, ServerStopsReadingWhileRequestsAreUnanswered) {
  constexpr std::size_t kCallCount = 16;
  start_server({.max_queued_bytes = 2 * kMiB});
  std::vector<Reply> replies;
  std::generate_n(std::back_inserter(replies), kCallCount,
                  [this] { return start_call(Service::kNode, make_message(std::string(kMiB, 'a'))); });
  for (std::size_t index = 0; index < kCallCount; index += 2) {
    ASSERT_TRUE(wait_until_received(index + 2));
    run_for(10ms);
    ASSERT_EQ(received_.size(), index + 2);
    received_[index].responder({});
    received_[index + 1].responder({});
  }
  for (const Reply& reply : replies) EXPECT_THAT(wait_for_reply(reply), IsOk());
}

TEST_F(TcpTransportTest, ClientRejectsAServerOfAnotherCluster) {
  start_server(TestAuthority().issue_context(Role::kServer));
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kAccessDenied, "not from this credential's cluster"));
}

TEST_F(TcpTransportTest, ClientRejectsAServerWithoutTheServerRole) {
  for (const Role role : {Role::kClient, Role::kAdministrator}) {
    start_server(authority_.issue_context(role));
    EXPECT_THAT(call_echo(), IsError(ErrorCode::kAccessDenied, "does not have the required role"));
  }
}

TEST_F(TcpTransportTest, ServerRejectsAClientOfAnotherCluster) {
  const TlsContext context = TestAuthority().issue_context(Role::kAdministrator);
  SSL_CTX_set_verify(context.get_native_handle(), SSL_VERIFY_NONE, [](int, X509_STORE_CTX*) { return 1; });
  client_ = std::make_unique<TcpTransport>(loop_, context, kOptions);
  EXPECT_EQ(wait_for_reply(start_call(Service::kNode)).code(), ErrorCode::kAccessDenied);
  EXPECT_TRUE(received_.empty());
}

TEST_F(TcpTransportTest, ClosesOnlyIdleBulkAndStreamConnections) {
  TcpTransportOptions options = kOptions;
  options.idle_bulk_timeout = 10ms;
  start_client(options);
  server_->set_handler(Service::kSet, record_messages());
  for (int round = 0; round < 2; ++round) {
    std::vector<Reply> replies;
    for (const Channel channel : {Channel::kDefault, Channel::kBulk, Channel::kStream})
      client_->start_call(address_, channel, Service::kSet, {}, 1min, replies.emplace_back(loop_));
    ASSERT_TRUE(wait_until_received(3));
    run_for(5 * options.idle_bulk_timeout);
    EXPECT_EQ(server_->list_connections().size(), 3U);

    for (ReceivedMessage& request : std::exchange(received_, {})) request.responder({});
    for (const Reply& reply : replies) EXPECT_THAT(wait_for_reply(reply), IsOk());
    EXPECT_TRUE(wait_until(loop_, [&] { return server_->list_connections().size() == 1; }));
    run_for(5 * options.idle_bulk_timeout);
    EXPECT_EQ(server_->list_connections().size(), 1U);
  }
}

}  // namespace
}  // namespace shoal
