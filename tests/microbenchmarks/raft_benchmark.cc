// Three replicas in one process, each with its own loop thread, TLS transport and data directory.
// Usage: raft_benchmark DIRECTORY [WORKLOAD].
// Closed-loop proposers run on the leader's loop; applying does nothing.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <future>
#include <thread>

#include "base/runtime/async.h"
#include "base/runtime/local_disk.h"
#include "raft/replica.h"
#include "rpc/tcp_transport.h"
#include "storage/index/rocksdb_index.h"
#include "storage/storage_engine.h"

namespace shoal {
namespace {

constexpr Duration kRunDuration = 3s;
constexpr std::size_t kCommandBytes = 150;

struct Workload {
  const char* name;
  int proposer_count = 0;
  std::size_t payload_bytes = 0;
  int bulk_proposer_count = 0;  // With 1 MiB payloads.
};

Duration get_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

double to_microseconds(Duration duration) { return static_cast<double>(duration.count()) / 1000; }

class Server final : public StateMachine {
 public:
  Server(const std::filesystem::path& directory, const TlsContext& tls_context)
      : transport_(loop_, tls_context),
        address_(*transport_.listen("127.0.0.1:0")),
        index_factory_(create_rocksdb_index_factory(directory, 64 * kMiB)),
        disk_(*LocalDisk::open(loop_, directory)),
        engine_(*open_storage_engine(loop_, *disk_, *index_factory_, {})),
        replica_(transport_, *engine_, {}) {
    replica_.start(*this);
  }
  ~Server() override { loop_.stop(); }

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] bool is_leading() const { return is_leading_; }

  void start(const std::vector<Address>& addresses) {
    replica_.bootstrap_group_by_addresses(addresses, address_);
    thread_ = std::jthread([this] { loop_.run(); });
  }

  void run_workload(const Workload& workload) {
    std::promise<void> finished;
    loop_.post_from_other_thread([&] { tasks_.spawn(measure(workload, finished)); });
    finished.get_future().wait();
  }

  void load_state() override {}
  std::any apply_command(const Bytes& /*command*/, std::span<const std::uint32_t> /*sizes*/) override {
    return {};
  }
  void start_leading() override { is_leading_ = true; }
  void stop_leading() override { is_leading_ = false; }

 private:
  Task<> run_proposer(std::size_t payload_bytes, std::vector<Duration>& latencies) {
    const Bytes command(std::string(kCommandBytes, 'c'));
    const std::vector<Bytes> payloads(payload_bytes == 0 ? 0 : 1, Bytes(std::string(payload_bytes, 'p')));
    while (true) {
      const MonotonicTime start_time = loop_.now();
      const Result<std::any> result = co_await replica_.propose(command, payloads, Urgency::kImmediate);
      SHOAL_CHECK(result, "{}", result.error().to_string());
      latencies.push_back(loop_.now() - start_time);
    }
  }

  Task<> measure(Workload workload, std::promise<void>& finished) {
    // A group needs 2 s to become idle.
    co_await sleep_for(loop_, workload.proposer_count + workload.bulk_proposer_count == 0 ? 3000ms : 500ms);
    const Duration thread_start = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    const Duration process_start = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    const std::uint64_t start_sync_count = replica_.get_status().sync_count();
    std::vector<Duration> latencies;
    std::vector<Duration> bulk_latencies;
    TaskScope proposers;
    for (int index = 0; index < workload.proposer_count; ++index) {
      proposers.spawn(run_proposer(workload.payload_bytes, latencies));
    }
    for (int index = 0; index < workload.bulk_proposer_count; ++index) {
      proposers.spawn(run_proposer(kMiB, bulk_latencies));
    }
    co_await sleep_for(loop_, kRunDuration);
    proposers.cancel_all();

    const double thread_us = to_microseconds(get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - thread_start);
    const double process_us = to_microseconds(get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - process_start);
    const double seconds = kRunDuration / 1s;
    const auto entry_count = static_cast<double>(latencies.size() + bulk_latencies.size());
    fmt::print("{:<22} cores={:.4f}", workload.name, process_us / seconds / 1e6);
    if (!bulk_latencies.empty())
      fmt::print(" bulk_mib_per_s={:.0f}", static_cast<double>(bulk_latencies.size()) / seconds);
    if (!latencies.empty()) {
      std::ranges::sort(latencies);
      fmt::print(
          " entries_per_s={:.0f} p50_us={:.0f} p99_us={:.0f} leader_loop_us={:.2f} all_us={:.2f} "
          "per_sync={:.1f}",
          static_cast<double>(latencies.size()) / seconds, to_microseconds(latencies[latencies.size() / 2]),
          to_microseconds(latencies[latencies.size() * 99 / 100]), thread_us / entry_count,
          process_us / entry_count,
          entry_count / static_cast<double>(replica_.get_status().sync_count() - start_sync_count));
    }
    fmt::print("\n");
    finished.set_value();
  }

  EpollEventLoop loop_;
  TcpTransport transport_;
  Address address_;
  std::unique_ptr<IndexFactory> index_factory_;
  std::unique_ptr<LocalDisk> disk_;
  std::unique_ptr<StorageEngine> engine_;
  Replica replica_;
  std::atomic<bool> is_leading_ = false;
  TaskScope tasks_;
  std::jthread thread_;
};

void run_benchmark(const std::filesystem::path& directory, std::string_view workload_name) {
  const TlsContext tls_context =
      *TlsContext::parse_credential(*issue_credential(*create_authority(), Role::kServer));
  std::deque<Server> servers;
  std::vector<Address> addresses;
  for (const char* name : {"a", "b", "c"}) {
    addresses.push_back(servers.emplace_back(directory / name, tls_context).get_address());
  }
  for (Server& server : servers) server.start(addresses);
  for (const Workload& workload : std::initializer_list<Workload>{{"idle"},
                                                                  {"1 proposer", 1},
                                                                  {"16 proposers", 16},
                                                                  {"512 proposers", 512},
                                                                  {"128 proposers, 4 KiB", 128, 4 * kKiB},
                                                                  {"bulk", 0, 0, 32},
                                                                  {"1 proposer and bulk", 1, 0, 32}}) {
    if (!workload_name.empty() && workload_name != workload.name) continue;
    while (std::ranges::none_of(servers, &Server::is_leading)) std::this_thread::sleep_for(10ms);
    std::ranges::find_if(servers, &Server::is_leading)->run_workload(workload);
  }
}

}  // namespace
}  // namespace shoal

int main(int argument_count, char** arguments) {
  std::error_code error;
  if (argument_count < 2 || argument_count > 3 || !std::filesystem::create_directory(arguments[1], error)) {
    fmt::print(stderr, "usage: raft_benchmark DIRECTORY [WORKLOAD]; DIRECTORY must not exist\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  shoal::run_benchmark(arguments[1], argument_count == 3 ? arguments[2] : "");
  std::filesystem::remove_all(arguments[1]);
}
