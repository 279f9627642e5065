// Peers that restart, stall or violate the protocol.
#include <array>
#include <cerrno>
#include <deque>
#include <map>

#include "rpc/connection.h"
#include "rpc/path_probe.h"
#include "rpc/pending_connections.h"
#include "unit/rpc/tcp_transport_fixture.h"

namespace shoal {
namespace {

// A TCP connection to the server under test, without TLS.
class PlainClient {
 public:
  explicit PlainClient(const Address& address)
      : socket_(*start_connect(*parse_numeric_address(*parse_address(address)))) {}

  bool send_bytes(std::string_view bytes) {
    return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) > 0;
  }

  bool is_closed_by_peer() {
    std::array<char, 1024> buffer{};
    const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    return size == 0 || (size < 0 && errno != EAGAIN);
  }

 private:
  FileDescriptor socket_;
};

// An authenticated connection that sends any frame.
class FrameClient final : public ConnectionObserver {
 public:
  FrameClient(EpollEventLoop& loop, TlsContext tls_context, TcpTransportOptions options,
              const Address& address)
      : context_{.loop = loop, .tls_context = std::move(tls_context), .options = options} {
    connection_->connect(*parse_numeric_address(*parse_address(address)), options.connect_timeout,
                         options.silence_timeout);
  }
  ~FrameClient() override { connection_->close(); }

  Connection& get_connection() { return *connection_; }

  void handle_established(Role /*peer_role*/) override {}
  void handle_frame(Frame frame) override { ++frame_counts[frame.kind]; }
  void handle_bytes_received() override {}
  void handle_bytes_sent() override {}
  void handle_failure(const Error& /*error*/) override {}

  std::map<FrameKind, int> frame_counts;

 private:
  TransportContext context_;
  std::shared_ptr<Connection> connection_ = std::make_shared<Connection>(context_, *this);
};

TEST_F(TcpTransportTest, CallsFailWhileTheServerIsDownAndSucceedAfterItsRestart) {
  const Reply reply = start_call(Service::kNode, {}, Duration::max());
  ASSERT_TRUE(wait_until_received(1));
  server_.reset();
  received_[0].responder({});
  EXPECT_THAT(wait_for_reply(reply), IsError(ErrorCode::kUnavailable, address_));
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kUnavailable, "Connection refused"));
  start_server();
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, OnlyAClosureBeforeTheFirstFrameSuggestsAnotherWireVersion) {
  const TlsContext context = authority_.issue_context(Role::kServer);
  start_server(context);
  const auto close_during_call = [&] {
    const Reply reply = start_call(Service::kNode);
    const std::size_t expected_count = received_.size() + 1;
    EXPECT_TRUE(wait_until_received(expected_count));
    start_server(context);
    return wait_for_reply(reply).error().message;
  };
  // The first frame of the first connection is a ticket. Later connections receive none.
  EXPECT_THAT(close_during_call(), testing::EndsWith("closed by the peer"));
  EXPECT_THAT(close_during_call(), testing::HasSubstr("wire version"));
  ASSERT_THAT(call_echo(), IsOk());
  EXPECT_THAT(close_during_call(), testing::EndsWith("closed by the peer"));
}

TEST_F(TcpTransportTest, DestructionAtAnyStageFailsOutstandingCalls) {
  for (Duration delay = 0ms; delay < 5ms; delay += 250us) {
    const Reply reply = start_call(Service::kNode);
    run_for(delay);
    start_client();
    EXPECT_THAT(wait_for_reply(reply), IsError(ErrorCode::kUnavailable, "destroyed"));
  }
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, HandlerCanDestroyItsTransport) {
  server_->set_handler(Service::kSet, [this](const Peer&, Message, Responder) { server_.reset(); });
  const Reply reply = start_call(Service::kSet);
  EXPECT_EQ(call_echo().code(), ErrorCode::kUnavailable);
  EXPECT_EQ(wait_for_reply(reply).code(), ErrorCode::kUnavailable);
}

// Both sides share the loop, so a slow machine delays the probes and their answers alike.
TEST_F(TcpTransportTest, SlowHandlerIsNotMistakenForSilence) {
  for (const std::size_t max_queued_bytes : {kMiB, std::size_t{1}}) {  // The second server stops reading.
    start_server({.keepalive_interval = 10ms, .max_queued_bytes = max_queued_bytes});
    start_client({.keepalive_interval = 10ms, .silence_timeout = 100ms});
    received_.clear();
    const Reply reply = start_call(Service::kNode);
    ASSERT_TRUE(wait_until_received(1));
    run_for(300ms);
    received_[0].responder({});
    EXPECT_THAT(wait_for_reply(reply), IsOk());
  }
}

TEST_F(TcpTransportTest, SilentConnectionIsReplaced) {
  EpollEventLoop server_loop;  // The server is paused whenever this loop does not run.
  TcpTransport server(server_loop, authority_.issue_context(Role::kServer), kOptions);
  address_ = *server.listen("127.0.0.1:0");
  server.set_handler(Service::kNode, record_messages());
  const auto wait_until_server_received = [&](std::size_t count) {
    return wait_until(server_loop, [&] {
      run_for(1ms);
      return received_.size() == count;
    });
  };
  start_client({.keepalive_interval = 10ms, .silence_timeout = 100ms});
  const Reply reply = start_call(Service::kNode, {}, Duration::max());
  ASSERT_TRUE(wait_until_server_received(1));
  EXPECT_THAT(wait_for_reply(reply), IsError(ErrorCode::kUnavailable, "no answer to keepalive probes"));
  start_call(Service::kNode);
  ASSERT_TRUE(wait_until_server_received(2));
  EXPECT_NE(received_[0].peer.connection_id, received_[1].peer.connection_id);
}

TEST_F(TcpTransportTest, LateReplyOfAPausedServerCounts) {
  EpollEventLoop server_loop;  // The server is paused whenever this loop does not run.
  TcpTransport server(server_loop, authority_.issue_context(Role::kServer), kOptions);
  address_ = *server.listen("127.0.0.1:0");
  server.set_handler(Service::kNode, record_messages());
  const auto run_both_until = [&](const auto& condition) {
    return wait_until(server_loop, [&] {
      run_for(1ms);
      return condition();
    });
  };
  start_client({.keepalive_interval = 100ms, .silence_timeout = 1s});
  const Reply reply = start_call(Service::kNode, {.accepts_late_reply = true}, 1s);
  ASSERT_TRUE(run_both_until([&] { return received_.size() == 1; }));
  run_for(2500ms);
  received_[0].responder({});
  ASSERT_TRUE(run_both_until([&] { return reply.has_value(); }));
  EXPECT_THAT(wait_for_reply(reply), IsOk());
}

TEST_F(TcpTransportTest, ClientTimesOutAStalledHandshake) {
  const FileDescriptor socket = *open_listening_socket(*parse_numeric_address({"127.0.0.1", 0}));
  address_ = format_address({"127.0.0.1", *get_local_port(socket)});
  start_client({.connect_timeout = 1min, .handshake_timeout = 20ms});
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kUnavailable, "TLS handshake timed out"));
}

TEST_F(TcpTransportTest, ServerTimesOutStalledHandshakesAndResumesAccepting) {
  start_server({.handshake_timeout = 20ms, .max_pending_handshake_count = 1});
  for (int index = 0; index < 2; ++index) {
    PlainClient client(address_);
    ASSERT_TRUE(wait_until(loop_, [&] { return client.send_bytes("\x16"); }));
    EXPECT_TRUE(wait_until(loop_, [&] { return client.is_closed_by_peer(); }));
  }
}

TEST_F(TcpTransportTest, SilentSocketsDoNotCountAsHandshakes) {
  start_server({.handshake_timeout = 1h, .max_pending_handshake_count = 1});
  const PlainClient silent_client(address_);
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, NewHandshakeEvictsTheOldestStalledOne) {
  start_server(
      {.handshake_timeout = 1h, .max_pending_handshake_count = 1, .max_unfinished_handshake_count = 4});
  std::deque<PlainClient> stalled_clients;
  for (int index = 0; index < 16; ++index) {
    PlainClient& client = stalled_clients.emplace_back(address_);
    ASSERT_TRUE(wait_until(loop_, [&] { return client.send_bytes("\x16"); }));
  }
  EXPECT_THAT(call_echo(), IsOk());
  EXPECT_TRUE(wait_until(loop_, [&] { return stalled_clients.front().is_closed_by_peer(); }));
}

TEST_F(TcpTransportTest, SilentSocketsAreEvictedAtTheDescriptorLimit) {
  start_server({.handshake_timeout = 1h, .max_descriptor_count = 32});
  std::deque<PlainClient> silent_clients;
  for (int index = 0; index < 16; ++index) silent_clients.emplace_back(address_);
  EXPECT_THAT(call_echo(), IsOk());
  EXPECT_TRUE(wait_until(loop_, [&] { return silent_clients.front().is_closed_by_peer(); }));
}

TEST_F(TcpTransportTest, ClientsLeaveConnectionsForServers) {
  start_server({.handshake_timeout = 1h, .max_descriptor_count = 16});
  std::vector<std::unique_ptr<TcpTransport>> clients;
  for (int index = 0; index < 3; ++index) {
    ASSERT_THAT(call_echo(), IsOk());
    clients.push_back(std::move(client_));
    start_client();
  }
  EXPECT_EQ(call_echo().code(), ErrorCode::kUnavailable);
  client_ = std::make_unique<TcpTransport>(loop_, authority_.issue_context(Role::kServer), kOptions);
  EXPECT_TRUE(wait_until(loop_, [&] { return static_cast<bool>(call_echo()); }));
  clients.pop_back();
  start_client();
  EXPECT_TRUE(wait_until(loop_, [&] { return static_cast<bool>(call_echo()); }));
}

// The server has descriptors for 12 client connections.
TEST_F(TcpTransportTest, AuxiliaryConnectionsYieldTheirDescriptorsToOtherClients) {
  constexpr std::size_t kClientCount = 12;
  start_server({.handshake_timeout = 1h, .max_descriptor_count = 64});
  const auto call_on_stream = [this](TcpTransport& client) {
    const Reply reply(loop_);
    client.start_call(address_, Channel::kStream, Service::kSet, {}, 1min, reply);
    return wait_for_reply(reply);
  };
  std::vector<std::unique_ptr<TcpTransport>> clients;
  while (clients.size() < kClientCount) {
    ASSERT_THAT(call_echo(), IsOk()) << "client_count=" << clients.size();
    ASSERT_THAT(call_on_stream(*client_), IsOk());
    clients.push_back(std::move(client_));
    start_client();
  }
  // A client that was declined does not try again.
  int disconnect_count = 0;
  run_for(50ms);
  server_->set_disconnect_handler([&](ConnectionId /*connection_id*/) { ++disconnect_count; });
  for (int index = 0; index < 3; ++index) EXPECT_THAT(call_on_stream(*clients.back()), IsOk());
  server_->set_disconnect_handler(nullptr);
  EXPECT_EQ(disconnect_count, 0);
  EXPECT_EQ(server_->list_connections().size(), kClientCount);
}

TEST_F(TcpTransportTest, HeldRequestOfAClientCausesNoKeepalive) {
  start_server({.keepalive_interval = 1ms});
  FrameClient client(loop_, authority_.issue_context(Role::kClient), kOptions, address_);
  ASSERT_TRUE(wait_until(loop_, [&] { return !server_->list_connections().empty(); }));
  run_for(10ms);
  client.get_connection().send_frame({FrameKind::kRequest, Service::kNode, 1, {}});
  ASSERT_TRUE(wait_until_received(1));
  run_for(10ms);
  received_[0].responder({});
  ASSERT_TRUE(wait_until(loop_, [&] { return client.frame_counts[FrameKind::kResponse] == 1; }));
  EXPECT_EQ(client.frame_counts[FrameKind::kKeepalive], 0);
}

TEST_F(TcpTransportTest, PathProbeIsAnsweredByAServerButNotByItsHostAlone) {
  const FileDescriptor socket = *open_listening_socket(*parse_numeric_address({"127.0.0.1", 0}));
  bool has_host_answered = false;
  bool has_server_answered = false;
  const PathProbe host_probe(loop_, *parse_numeric_address({"127.0.0.1", *get_local_port(socket)}), 1min,
                             1min, [&] { has_host_answered = true; });
  const PathProbe server_probe(loop_, *parse_numeric_address(*parse_address(address_)), 1min, 1min,
                               [&] { has_server_answered = true; });
  EXPECT_TRUE(wait_until(loop_, [&] { return has_server_answered; }));
  EXPECT_FALSE(has_host_answered);
}

TEST(PendingConnectionsTest, EvictsTheOldestConnectionOfTheHostWithTheMost) {
  PendingConnections connections;
  connections.add_connection(1, "first:1000");
  connections.add_connection(2, "second:1000");
  connections.add_connection(3, "second:1001");
  for (const ConnectionId expected_id : {2, 1, 3}) {
    ASSERT_EQ(connections.get_eviction_candidate(), expected_id);
    connections.remove_connection(expected_id);
  }
  EXPECT_EQ(connections.size(), 0);
}

TEST_F(TcpTransportTest, OnlyACallThatWasNeverSentIsAConnectFailure) {
  const Reply reply = start_call(Service::kNode);
  ASSERT_TRUE(wait_until_received(1));
  server_.reset();
  EXPECT_FALSE(wait_for_reply(reply).error().is_connect_failure);
  EXPECT_TRUE(call_echo().error().is_connect_failure);
}

TEST_F(TcpTransportTest, ServerClosesAPlaintextConnection) {
  std::string request;
  append_frame_prefix(request, {.kind = FrameKind::kOneWay, .service = Service::kNode});
  PlainClient client(address_);
  ASSERT_TRUE(wait_until(loop_, [&] { return client.send_bytes(request); }));
  EXPECT_TRUE(wait_until(loop_, [&] { return client.is_closed_by_peer(); }));
  EXPECT_TRUE(received_.empty());
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, ServerClosesTheConnectionOfAMalformedFrame) {
  const std::vector<Frame> frames = {
      {.kind = static_cast<FrameKind>(99)},
      {.kind = FrameKind::kResponse},
      {FrameKind::kOneWay, Service::kNode, 0, {.payloads = std::vector<Bytes>(kMaxPayloadCount + 1)}},
      {FrameKind::kOneWay, Service::kNode, 0, make_message(std::string(kMaxMessageSize + 1, 'a'))},
  };
  for (const Frame& frame : frames) {
    FrameClient client(loop_, authority_.issue_context(Role::kClient), kOptions, address_);
    client.get_connection().send_frame(frame);
    client.get_connection().send_frame({.kind = FrameKind::kOneWay, .service = Service::kNode});
    EXPECT_TRUE(wait_until(loop_, [&] { return client.get_connection().is_closed(); }));
  }
  EXPECT_TRUE(received_.empty());
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(TcpTransportTest, ReplyQueueOfAClientThatDoesNotReadIsBounded) {
  constexpr std::size_t kCallCount = 64;
  start_server({.max_queued_bytes = kMiB});
  FrameClient client(loop_, authority_.issue_context(Role::kClient), kOptions, address_);
  ASSERT_TRUE(wait_until(loop_, [&] { return client.get_connection().is_established(); }));
  client.get_connection().set_read_enabled(false);
  for (std::size_t call_id = 1; call_id <= kCallCount; ++call_id) {
    client.get_connection().send_frame({FrameKind::kRequest, Service::kNode, call_id, {}});
  }
  ASSERT_TRUE(wait_until_received(kCallCount));
  const auto content = std::make_shared<std::string>(kMiB, 'a');
  for (ReceivedMessage& request : received_) request.responder({.body = Bytes(content, *content)});
  EXPECT_EQ(content.use_count(), 3) << "the queue must hold two replies";
}

}  // namespace
}  // namespace shoal
