// Measures TcpTransport between this process and a forked echo server, over loopback.
// Usage: transport_benchmark [spin] [latency|throughput|bulk|connections]...
// `spin` makes both event loops poll before they block.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/runtime/async.h"
#include "rpc/address.h"
#include "rpc/tcp_transport.h"

namespace shoal {
namespace {

constexpr Duration kRunDuration = 2s;
constexpr std::size_t kSmallBodySize = 128;
constexpr std::size_t kConnectionCount = 12000;

Duration spin_duration = 0s;

// Answers each request with its body, without its payloads.
class ServerProcess {
 public:
  explicit ServerProcess(const TlsContext& tls_context) {
    std::array<int, 2> pipe_ends{};
    SHOAL_CHECK(::pipe(pipe_ends.data()) == 0);
    process_id_ = ::fork();
    if (process_id_ == 0) serve(tls_context, pipe_ends[1]);
    SHOAL_CHECK(::read(pipe_ends[0], &port_, sizeof port_) == sizeof port_);
  }
  ~ServerProcess() {
    ::kill(process_id_, SIGKILL);
    ::waitpid(process_id_, nullptr, 0);
  }

  // Each alias spells the port differently, and so gets its own connections.
  [[nodiscard]] Address get_address(std::size_t alias_index = 0) const {
    return fmt::format("127.0.0.1:{}{}", std::string(alias_index, '0'), port_);
  }

  [[nodiscard]] Duration get_cpu_time() const {
    clockid_t clock{};
    timespec time{};
    SHOAL_CHECK(::clock_getcpuclockid(process_id_, &clock) == 0 && ::clock_gettime(clock, &time) == 0);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  [[nodiscard]] std::int64_t get_resident_size() const {
    std::int64_t total_page_count = 0;
    std::int64_t resident_page_count = 0;
    std::ifstream(fmt::format("/proc/{}/statm", process_id_)) >> total_page_count >> resident_page_count;
    return resident_page_count * ::getpagesize();
  }

 private:
  [[noreturn]] static void serve(const TlsContext& tls_context, int port_pipe) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    EpollEventLoop loop;
    loop.set_spin_options({.max_duration = spin_duration});
    TcpTransport transport(loop, tls_context);
    transport.set_handler(Service::kSet, [](const Peer&, Message request, Responder responder) {
      responder({.body = std::move(request.body)});
    });
    const std::uint16_t port = parse_address(*transport.listen("127.0.0.1:0"))->port;
    SHOAL_CHECK(::write(port_pipe, &port, sizeof port) == sizeof port);
    loop.run();
    ::_exit(0);
  }

  pid_t process_id_ = 0;
  std::uint16_t port_ = 0;
};

double to_microseconds(Duration duration) { return duration / 1.0us; }

// Returns the number of failed attempts.
Task<int> call_until_answered(Transport& transport, Address address, Channel channel) {
  int failure_count = 0;
  while (!co_await transport.call(address, channel, Service::kSet, {}, 1min)) ++failure_count;
  co_return failure_count;
}

// Returns the latency of each call.
Task<std::vector<Duration>> call_repeatedly(Transport& transport, Address address, Message request) {
  EventLoop& loop = transport.get_loop();
  std::vector<Duration> latencies;
  const MonotonicTime deadline = loop.now() + kRunDuration;
  for (MonotonicTime start_time = loop.now(); start_time < deadline; start_time += latencies.back()) {
    const Result<Message> reply =
        co_await transport.call(address, Channel::kDefault, Service::kSet, request, 1min);
    SHOAL_CHECK(reply->body == request.body);
    latencies.push_back(loop.now() - start_time);
  }
  co_return latencies;
}

void measure_calls(const ServerProcess& server, const TlsContext& tls_context, std::size_t concurrency,
                   std::size_t payload_size) {
  EpollEventLoop loop;
  loop.set_spin_options({.max_duration = spin_duration});
  TcpTransport transport(loop, tls_context);
  loop.run_until_complete(call_until_answered(transport, server.get_address(), Channel::kDefault));
  Message request{.body = Bytes(std::string(kSmallBodySize, 'b'))};
  if (payload_size > 0) request.payloads.emplace_back(std::string(payload_size, 'p'));
  std::vector<Task<std::vector<Duration>>> callers;
  std::generate_n(std::back_inserter(callers), concurrency,
                  [&] { return call_repeatedly(transport, server.get_address(), request); });

  const Duration server_start_time = server.get_cpu_time();
  const std::clock_t client_start_time = std::clock();
  const auto results = loop.run_until_complete(await_all(loop, std::move(callers)));
  const Duration client_time = (std::clock() - client_start_time) * 1000000000ns / CLOCKS_PER_SEC;
  const Duration server_time = server.get_cpu_time() - server_start_time;

  std::vector<Duration> latencies;
  for (const auto& result : results) latencies.insert(latencies.end(), result.begin(), result.end());
  std::ranges::sort(latencies);
  const std::size_t count = latencies.size();
  const double rate = count / (kRunDuration / 1.0s);
  fmt::print(
      "concurrency={} payload_size={}: {:.0f} calls/s, {:.2f} GB/s, p50 {:.1f} us, p99 {:.1f} us, max {:.0f} "
      "us, "
      "CPU per call: client {:.2f} us, server {:.2f} us\n",
      concurrency, payload_size, rate, rate * payload_size / 1e9, to_microseconds(latencies[count / 2]),
      to_microseconds(latencies[count * 99 / 100]), to_microseconds(latencies.back()),
      to_microseconds(client_time) / count, to_microseconds(server_time) / count);
}

// Opens every connection at once, as after a failover, while an established one measures latency.
void measure_connections(const ServerProcess& server, const TlsContext& tls_context) {
  EpollEventLoop loop;
  TcpTransport transport(loop, tls_context, {.handshake_thread_count = 6});
  loop.run_until_complete(call_until_answered(transport, server.get_address(), Channel::kDefault));
  std::vector<Task<int>> callers;
  callers.reserve(kConnectionCount);
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    callers.push_back(
        call_until_answered(transport, server.get_address(1 + index / 3), static_cast<Channel>(index % 3)));
  }
  const std::int64_t start_size = server.get_resident_size();
  const Duration start_cpu_time = server.get_cpu_time();
  const MonotonicTime start_time = loop.now();
  std::jthread observer([&] { measure_calls(server, tls_context, 1, 0); });
  int failure_count = 0;
  for (const int count : loop.run_until_complete(await_all(loop, std::move(callers)))) failure_count += count;
  const double elapsed_seconds = (loop.now() - start_time) / 1.0s;
  observer.join();
  const Duration busy_cpu_time = server.get_cpu_time();
  loop.run_until_complete(sleep_for(loop, kRunDuration));
  fmt::print(
      "{} connections in {:.2f} s ({:.0f}/s), {} failed attempts, server: {:.0f} us CPU and {} bytes for "
      "each, "
      "{:.0f} us CPU in the next {} s\n",
      kConnectionCount, elapsed_seconds, kConnectionCount / elapsed_seconds, failure_count,
      to_microseconds(busy_cpu_time - start_cpu_time) / kConnectionCount,
      (server.get_resident_size() - start_size) / static_cast<std::int64_t>(kConnectionCount),
      to_microseconds(server.get_cpu_time() - busy_cpu_time), kRunDuration / 1s);
}

void run_benchmarks(const std::vector<std::string_view>& names) {
  const auto is_selected = [&](std::string_view name) {
    return names.empty() || std::ranges::count(names, name) > 0;
  };
  if (std::ranges::count(names, "spin") > 0) spin_duration = 100us;
  const std::string authority = *create_authority();
  const ServerProcess server(*TlsContext::parse_credential(*issue_credential(authority, Role::kServer)));
  const TlsContext tls_context = *TlsContext::parse_credential(*issue_credential(authority, Role::kClient));
  if (is_selected("latency")) measure_calls(server, tls_context, 1, 0);
  if (is_selected("throughput")) measure_calls(server, tls_context, 256, 0);
  if (is_selected("throughput")) measure_calls(server, tls_context, 256, 4 * kKiB);
  if (is_selected("bulk")) measure_calls(server, tls_context, 8, kMiB);
  if (is_selected("connections")) measure_connections(server, tls_context);
}

}  // namespace
}  // namespace shoal

int main(int argument_count, char** arguments) {
  shoal::run_benchmarks({arguments + 1, arguments + argument_count});
}
