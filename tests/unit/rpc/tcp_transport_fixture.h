// A server and a client transport on loopback. The server answers Service::kSet with the request, and keeps
// the messages of Service::kNode for the test to answer.
#pragma once

#include <cstdlib>
#include <memory>
#include <vector>

#include "rpc/tcp_transport.h"
#include "support/result_matchers.h"
#include "support/wait_until.h"
#include "unit/rpc/test_authority.h"

namespace shoal {

class TcpTransportTest : public ::testing::Test {
 protected:
  using Reply = Promise<Result<Message>>;

  struct ReceivedMessage {
    Peer peer;
    Message message;
    Responder responder;
  };

  // Long enough that a slow machine triggers no timeout that a test does not set itself. Each channel has its
  // own connection from the first call.
  static constexpr TcpTransportOptions kOptions{.silence_timeout = 1min,
                                                .shared_content_call_count = 0,
                                                .connect_timeout = 1min,
                                                .handshake_timeout = 1min};

  TcpTransportTest() {
    start_server();
    start_client();
  }

  // SHOAL_TEST_MIN_CORE_USAGE enables socket threads. With 0 they do all I/O after the handshake, and with a
  // higher value the connections move between them and the loop many times a second.
  static TcpTransportOptions apply_environment(TcpTransportOptions options) {
    if (const char* const usage = std::getenv("SHOAL_TEST_MIN_CORE_USAGE"))
      options.socket_threads = {.thread_count = 2,
                                .min_core_usage = std::stod(usage),
                                .min_connection_count = 0,
                                .sample_interval = 200us};
    return options;
  }

  void start_server(TcpTransportOptions options = kOptions) {
    start_server(authority_.issue_context(Role::kServer), options);
  }

  // A restarted server keeps its address.
  void start_server(TlsContext context, TcpTransportOptions options = kOptions) {
    server_.reset();
    server_ = std::make_unique<TcpTransport>(loop_, std::move(context), apply_environment(options));
    address_ = *server_->listen(address_);
    server_->set_handler(Service::kSet, [](const Peer&, Message request, Responder responder) {
      responder(std::move(request));
    });
    server_->set_handler(Service::kNode, record_messages());
  }

  void start_client(TcpTransportOptions options = kOptions) {
    client_ = std::make_unique<TcpTransport>(loop_, authority_.issue_context(Role::kClient),
                                             apply_environment(options));
  }

  Handler record_messages() {
    return [this](const Peer& peer, Message message, Responder responder) {
      received_.push_back({peer, std::move(message), std::move(responder)});
    };
  }

  static Message make_message(std::string body) { return {.body = Bytes(std::move(body))}; }

  Reply start_call(Service service, Message request = {}, Duration timeout = 1min) {
    Reply reply(loop_);
    client_->start_call(address_, Channel::kDefault, service, std::move(request), timeout, reply);
    return reply;
  }

  Result<Message> wait_for_reply(const Reply& reply) {
    const auto await_reply = [&reply]() -> Task<Result<Message>> { co_return co_await reply.get_future(); };
    return loop_.run_until_complete(await_reply());
  }

  Result<Message> call_echo(Message request = {}) {
    return wait_for_reply(start_call(Service::kSet, std::move(request)));
  }

  [[nodiscard]] bool wait_until_received(std::size_t count) {
    return wait_until(loop_, [&] { return received_.size() >= count; });
  }

  void run_for(Duration duration) { loop_.run_until_complete(sleep_for(loop_, duration)); }

  TestAuthority authority_;
  EpollEventLoop loop_;
  Address address_ = "127.0.0.1:0";
  std::vector<ReceivedMessage> received_;
  std::unique_ptr<TcpTransport> server_;
  std::unique_ptr<TcpTransport> client_;
};

}  // namespace shoal
