// When socket threads are used, and what they may hold. The other transport tests also run on these threads:
// see TcpTransportTest::apply_environment.
#include <filesystem>
#include <fstream>
#include <thread>

#include "rpc/socket_thread_pool.h"
#include "unit/rpc/tcp_transport_fixture.h"

namespace shoal {
namespace {

// Returns the number of times that the process's socket threads have blocked.
std::uint64_t count_socket_thread_waits() {
  std::uint64_t total_count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream status(task.path() / "status");
    std::string line;
    if (!std::getline(status, line) || line != "Name:\tsocket") continue;
    while (std::getline(status, line)) {
      if (line.starts_with("voluntary_ctxt_switches"))
        total_count += std::stoull(line.substr(line.find('\t')));
    }
  }
  return total_count;
}

void consume_cpu_time(const EpollEventLoop& loop, Duration duration) {
  const Duration end_time = sample_loop_usage(loop).cpu_time + duration;
  while (sample_loop_usage(loop).cpu_time < end_time) {
  }
}

TEST(SocketThreadPoolTest, OffersThreadsOnlyWhileTheLoopUsesCpuTime) {
  EpollEventLoop loop;
  IoScheduler scheduler(loop);
  SocketThreadPool pool(
      loop, {.thread_count = 1, .min_core_usage = 0.1, .min_connection_count = 0, .sample_interval = 1ms},
      scheduler);
  const auto is_offered_after_blocking = [&] {
    std::this_thread::sleep_for(200ms);
    return pool.select_thread(/*is_client=*/true) != nullptr;
  };
  ASSERT_FALSE(is_offered_after_blocking());  // Takes the first sample.
  ASSERT_FALSE(is_offered_after_blocking());

  SocketThread* client_thread = nullptr;
  ASSERT_TRUE(wait_until(loop, [&] {
    consume_cpu_time(loop, 2ms);
    client_thread = pool.select_thread(/*is_client=*/true);
    return client_thread != nullptr;
  }));
  EXPECT_EQ(pool.select_thread(/*is_client=*/true), client_thread);
  EXPECT_THAT(pool.select_thread(/*is_client=*/false),
              testing::AllOf(testing::NotNull(), testing::Ne(client_thread)));
  EXPECT_TRUE(wait_until(loop, [&] { return !pool.is_active(); }));
}

TEST(SocketThreadPoolTest, OffersThreadsOnlyForManyConnections) {
  const auto is_thread_offered = [](std::size_t connection_count) {
    EpollEventLoop loop;
    IoScheduler scheduler(loop);
    SocketThreadPool pool(loop, {.thread_count = 1, .min_core_usage = 0, .sample_interval = 1ms}, scheduler);
    EXPECT_EQ(pool.select_thread(/*is_client=*/true), nullptr);
    std::vector<std::uint64_t> sample_numbers(connection_count);
    for (std::size_t index = 0; index < 1000; ++index)
      pool.record_frame(sample_numbers[index % connection_count]);
    std::this_thread::sleep_for(2ms);
    return pool.select_thread(/*is_client=*/true) != nullptr;
  };
  EXPECT_FALSE(is_thread_offered(255));
  EXPECT_TRUE(is_thread_offered(256));
}

using SocketThreadTest = TcpTransportTest;

TEST_F(SocketThreadTest, MessagesKeepTheirOrderWhileTheConnectionMovesBetweenThreads) {
  TcpTransportOptions options = kOptions;
  options.socket_threads = {
      .thread_count = 1, .min_core_usage = 0.3, .min_connection_count = 0, .sample_interval = 5ms};
  start_server(options);
  std::size_t sent_count = 0;
  std::size_t echoed_count = 0;
  server_->set_handler(Service::kNode, [&](const Peer& peer, Message message, Responder) {
    server_->push(peer.connection_id, Service::kClient, std::move(message));
  });
  client_->set_handler(Service::kClient, [&](const Peer&, const Message& message, Responder) {
    EXPECT_EQ(message.body.view(), std::to_string(echoed_count++));
  });
  const Bytes payload(std::string(300 * kKiB, 'p'));
  // Returns whether a socket thread took part.
  const auto exchange_messages = [&](int message_count, std::size_t payload_size, Duration cpu_time) {
    const std::uint64_t wait_count = count_socket_thread_waits();
    for (int index = 0; index < message_count; ++index) {
      client_->send(address_, Channel::kDefault, Service::kNode,
                    {Bytes(std::to_string(sent_count++)), {payload.slice(0, payload_size)}});
      consume_cpu_time(loop_, cpu_time);
      run_for(0ms);
    }
    EXPECT_TRUE(wait_until(loop_, [&] { return echoed_count == sent_count; }));
    return count_socket_thread_waits() > wait_count;
  };
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(wait_until(loop_, [&] { return exchange_messages(20, payload.size(), 1ms); }));
    ASSERT_TRUE(wait_until(loop_, [&] {
      run_for(30ms);
      return !exchange_messages(10, 100, 0ms);
    }));
  }
}

TEST_F(SocketThreadTest, StopsReadingWhileRequestsAreUnanswered) {
  constexpr std::size_t kCallCount = 32;
  start_server({.max_queued_bytes = 2 * kMiB,
                .socket_threads = {.thread_count = 1, .min_core_usage = 0, .min_connection_count = 0}});
  std::vector<Reply> replies;
  std::generate_n(std::back_inserter(replies), kCallCount,
                  [this] { return start_call(Service::kNode, make_message(std::string(kMiB, 'a'))); });
  for (std::size_t answered_count = 0; answered_count < kCallCount;) {
    ASSERT_TRUE(wait_until_received(answered_count + 1));
    run_for(50ms);
    ASSERT_LE(received_.size() - answered_count, 8);  // The limit, and two batches of about 2 MiB.
    while (answered_count < received_.size()) received_[answered_count++].responder({});
  }
  for (const Reply& reply : replies) EXPECT_THAT(wait_for_reply(reply), IsOk());
}

}  // namespace
}  // namespace shoal
