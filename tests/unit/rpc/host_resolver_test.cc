// The transport with a mock name service.
#include <spdlog/sinks/ringbuffer_sink.h>

#include <atomic>
#include <shared_mutex>

#include "unit/rpc/tcp_transport_fixture.h"

namespace shoal {
namespace {

using testing::HasSubstr;

class HostResolverTest : public TcpTransportTest {
 protected:
  HostResolverTest() {
    client_ =
        std::make_unique<TcpTransport>(loop_, authority_.issue_context(Role::kClient), kOptions, resolver_);
  }
  void TearDown() override {
    client_.reset();
    // Each abandoned lookup has a copy, beside those of this fixture and its resolver.
    EXPECT_TRUE(wait_until(loop_, [this] { return lookup_token_.use_count() == 2; }));
  }

  Result<HostResolver::SocketAddresses> look_up_host() {
    const std::shared_lock lock(lookup_mutex_);
    if (is_failing_) return Error{ErrorCode::kUnavailable, "resolve host: mock outage"};
    return resolve_address({"127.0.0.1", port_});
  }

  Result<Message> call_by_name(Channel channel) {
    const Reply reply(loop_);
    client_->start_call(format_address(name_), channel, Service::kSet, {}, 1min, reply);
    return wait_for_reply(reply);
  }

  const HostAndPort name_{"server.invalid", 7100};
  std::atomic<std::uint16_t> port_ = parse_address(address_)->port;
  std::atomic<bool> is_failing_ = false;
  std::shared_mutex lookup_mutex_;  // Lookups block while a test holds it.
  const std::shared_ptr<bool> lookup_token_ = std::make_shared<bool>();
  const std::shared_ptr<HostResolver> resolver_ = std::make_shared<HostResolver>(
      [this, token = lookup_token_](const HostAndPort&) { return look_up_host(); });
};

TEST_F(HostResolverTest, EveryChannelUsesTheLastAddressWhileLookupsFail) {
  ASSERT_THAT(call_by_name(Channel::kDefault), IsOk());
  is_failing_ = true;
  for (std::size_t index = 0; index < kChannelCount; ++index)
    EXPECT_THAT(call_by_name(static_cast<Channel>(index)), IsOk()) << index;
}

TEST_F(HostResolverTest, BlockedLookupDoesNotBlockCalls) {
  ASSERT_THAT(call_by_name(Channel::kDefault), IsOk());
  const std::unique_lock lock(lookup_mutex_);
  EXPECT_THAT(call_by_name(Channel::kBulk), IsOk());
  EXPECT_THAT(call_by_name(Channel::kStream), IsOk());
}

TEST_F(HostResolverTest, BlockedLookupDoesNotBlockTheDestructor) {
  const std::unique_lock lock(lookup_mutex_);
  client_->prepare_address(format_address(name_));
  client_->prepare_connection(format_address(name_), Channel::kDefault);
  ASSERT_TRUE(wait_until(loop_, [this] { return lookup_token_.use_count() >= 4; }));
  client_.reset();
}

TEST_F(HostResolverTest, PreparedAddressIsFirstUsedDuringAnOutage) {
  client_->prepare_address(format_address(name_));
  ASSERT_TRUE(wait_until(loop_, [this] { return !resolver_->get_last_addresses(name_).empty(); }));
  is_failing_ = true;
  EXPECT_THAT(call_by_name(Channel::kStream), IsOk());
}

TEST_F(HostResolverTest, UnknownHostReportsTheResolverErrorAndRecovers) {
  is_failing_ = true;
  const Result<Message> reply = call_by_name(Channel::kDefault);
  ASSERT_EQ(reply.code(), ErrorCode::kUnavailable);
  EXPECT_EQ(reply.error().message, "server.invalid:7100: resolve host: mock outage");
  is_failing_ = false;
  EXPECT_THAT(call_by_name(Channel::kDefault), IsOk());
}

TEST_F(HostResolverTest, ChangedAddressReplacesTheLastOne) {
  ASSERT_THAT(call_by_name(Channel::kDefault), IsOk());
  address_ = "127.0.0.1:0";
  start_server();
  port_ = parse_address(address_)->port;
  for (int count = 0; !call_by_name(Channel::kDefault); ++count) ASSERT_LT(count, 1000);
}

TEST_F(HostResolverTest, LogsTheStartAndTheEndOfAnOutage) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(8);
  spdlog::logger logger("test", sink);
  for (const bool is_failing : {false, true, true, false, false}) {
    is_failing_ = is_failing;
    EXPECT_TRUE(resolver_->resolve_host(name_, logger));
  }
  EXPECT_THAT(sink->last_formatted(),
              testing::ElementsAre(
                  HasSubstr("server.invalid:7100: resolve host: mock outage; using its last address"),
                  HasSubstr("resolves again")));
}

}  // namespace
}  // namespace shoal
