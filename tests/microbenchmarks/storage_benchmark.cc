// Measures one storage engine on a real disk: commits, restart, cold reads, and a scan after mass removal.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <deque>
#include <filesystem>
#include <fstream>

#include "base/common/big_endian.h"
#include "base/common/hash.h"
#include "base/runtime/async.h"
#include "base/runtime/local_disk.h"
#include "storage/index/rocksdb_index.h"
#include "storage/storage_engine.h"

namespace shoal {
namespace {

struct BenchmarkOptions {
  std::string directory;
  std::uint64_t entry_count = 200'000;
  std::uint64_t payload_bytes = 4 * kKiB;
  std::uint64_t window = 64;
  bool stores_payloads_in_index = false;
};

constexpr std::uint64_t kIndexMemoryBytes = 64 * kMiB;
constexpr std::uint64_t kTemporaryKeyLifetime = 100;  // In entries.
constexpr std::uint64_t kReadCount = 2000;

double get_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

double read_process_counter(const std::string& path, const std::string& name) {
  std::ifstream input(path);
  for (std::string word; input >> word && word != name;) {
  }
  double value = 0;
  input >> value;
  return value;
}

// Keys are spread as name hashes spread them.
std::string make_key(char prefix, std::uint64_t number) {
  std::string key(1, prefix);
  append_big_endian(key, hash_bytes(std::to_string(number)));
  append_big_endian(key, number);
  return key + "-file-name";
}

class StorageBenchmark {
 public:
  explicit StorageBenchmark(BenchmarkOptions options) : options_(std::move(options)) {
    std::string payload;
    while (payload.size() < options_.payload_bytes) append_big_endian(payload, loop_.generate_random());
    payload_ = Bytes(std::move(payload)).slice(0, options_.payload_bytes);
  }

  void run() {
    open_engine();
    measure_commits();
    const double restart_time = get_seconds(CLOCK_MONOTONIC);
    open_engine();
    loop_.run_until_complete(replay_log());
    fmt::print("restart: {:.2f} s\n", get_seconds(CLOCK_MONOTONIC) - restart_time);
    loop_.run_until_complete(measure_reads());
    loop_.run_until_complete(measure_scan_after_removal());
    fmt::print("peak memory: {:.0f} MiB\n", read_process_counter("/proc/self/status", "VmHWM:") / 1024);
  }

 private:
  void open_engine() {
    engine_.reset();
    disk_.reset();
    disk_ = *LocalDisk::open(loop_, options_.directory);
    engine_ = *open_storage_engine(loop_, *disk_, *index_factory_, {});
    engine_->set_callbacks({.on_durable = [this] { durable_.notify_all(); }});
  }

  [[nodiscard]] std::string make_content_key(LogIndex index) const {
    return make_key(options_.stores_payloads_in_index ? 'D' : kBlobKeyPrefix, index);
  }

  // Like the creation of a file: an entry, an inode, content, a counter and a short-lived record.
  void apply_entry(LogIndex index) {
    engine_->begin_entry(index);
    const std::string entry_key = make_key('E', index);
    const std::string temporary_key = make_key('T', index);
    SHOAL_CHECK(!*engine_->get(entry_key) && !*engine_->get(temporary_key));
    engine_->put("counter", std::to_string(engine_->get("counter")->value_or("").size() + index));
    engine_->put(entry_key, std::string(24, 'e'));
    engine_->put(make_key('I', index), std::string(80, 'i'));
    engine_->put(temporary_key, std::string(60, 't'));
    engine_->remove(make_key('T', index - kTemporaryKeyLifetime));
    if (options_.stores_payloads_in_index) {
      engine_->put(make_content_key(index), std::string(payload_.view()));
    } else {
      engine_->put_blob(make_content_key(index), 0);
    }
    engine_->finish_entry();
    engine_->set_retention_index(index + 1);
  }

  Task<std::vector<Duration>> commit_entries() {
    const Bytes command(std::string(150, 'c'));
    std::deque<MonotonicTime> append_times;
    std::vector<Duration> latencies;
    while (latencies.size() < options_.entry_count) {
      while (append_times.size() < options_.window && engine_->get_last_index() < options_.entry_count) {
        engine_->append(std::make_shared<const LogEntry>(
            LogEntry{engine_->get_last_index() + 1, 1, 0, command, {payload_}, std::nullopt}));
        append_times.push_back(loop_.now());
      }
      engine_->request_sync();
      co_await durable_.wait();
      for (; latencies.size() < engine_->get_durable_index(); append_times.pop_front()) {
        apply_entry(latencies.size() + 1);
        latencies.push_back(loop_.now() - append_times.front());
      }
    }
    co_return latencies;
  }

  void measure_commits() {
    const double start_time = get_seconds(CLOCK_MONOTONIC);
    std::vector<Duration> latencies = loop_.run_until_complete(commit_entries());
    const double seconds = get_seconds(CLOCK_MONOTONIC) - start_time;
    const auto count = static_cast<double>(options_.entry_count);
    std::ranges::sort(latencies);
    fmt::print(
        "commit: {:.0f} entries/s, {:.3f} GB/s, {:.1f} entries/sync, p50 {} us, p99 {} us, max {} us\n",
        count / seconds, count * static_cast<double>(options_.payload_bytes) / seconds / 1e9,
        count / static_cast<double>(engine_->get_statistics().sync_count),
        latencies[latencies.size() / 2] / 1us, latencies[latencies.size() * 99 / 100] / 1us,
        latencies.back() / 1us);
    fmt::print("per entry: {:.1f} us CPU on the event loop, {:.1f} us in all, {:.0f} bytes written\n",
               get_seconds(CLOCK_THREAD_CPUTIME_ID) * 1e6 / count,
               get_seconds(CLOCK_PROCESS_CPUTIME_ID) * 1e6 / count,
               read_process_counter("/proc/self/io", "write_bytes:") / count);
  }

  Task<> replay_log() {
    while (engine_->get_applied_position().index < engine_->get_last_index()) {
      const auto entries =
          co_await engine_->read_entries(engine_->get_applied_position().index + 1, 4 * kMiB);
      for (const LogEntryPointer& entry : *entries) apply_entry(entry->index);
    }
  }

  Task<> measure_reads() {
    const MonotonicTime start_time = loop_.now();
    for (std::uint64_t read_index = 0; read_index < kReadCount; ++read_index) {
      const std::string key = make_content_key(1 + loop_.generate_random() % options_.entry_count);
      const Bytes content = options_.stores_payloads_in_index
                                ? Bytes(engine_->get(key)->value_or(""))
                                : *co_await engine_->read_blob(key, 0, UINT64_MAX);
      SHOAL_CHECK(content == payload_);
    }
    fmt::print("random read: {} us\n", (loop_.now() - start_time) / kReadCount / 1us);
  }

  Task<> measure_scan_after_removal() {
    for (LogIndex index = 1; index <= options_.entry_count;) {
      engine_->append(
          std::make_shared<const LogEntry>(LogEntry{.index = engine_->get_last_index() + 1, .term = 1}));
      engine_->request_sync();
      co_await durable_.wait();
      engine_->begin_entry(engine_->get_last_index());
      for (const LogIndex end = index + 100; index < end; ++index) engine_->remove(make_key('E', index));
      engine_->finish_entry();
    }
    for (const std::string_view ordinal : {"first", "second"}) {
      const MonotonicTime start_time = loop_.now();
      const Status scanned =
          engine_->scan("E", "F", [](std::string_view, std::string_view) { return false; });
      SHOAL_CHECK(scanned, "{}", scanned.error().to_string());
      fmt::print("{} scan of the emptied range: {} us\n", ordinal, (loop_.now() - start_time) / 1us);
    }
  }

  BenchmarkOptions options_;
  Bytes payload_;
  EpollEventLoop loop_;
  Notifier durable_{loop_};
  std::unique_ptr<IndexFactory> index_factory_ =
      create_rocksdb_index_factory(options_.directory, kIndexMemoryBytes);
  std::unique_ptr<LocalDisk> disk_;
  std::unique_ptr<StorageEngine> engine_;
};

}  // namespace
}  // namespace shoal

int main(int argc, char** argv) {
  shoal::BenchmarkOptions options;
  CLI::App application("Measures one storage engine.");
  application.add_option("directory", options.directory, "Created, and deleted afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--entries", options.entry_count)->check(CLI::PositiveNumber);
  application.add_option("--payload-bytes", options.payload_bytes);
  application.add_option("--window", options.window, "Entries in flight")->check(CLI::PositiveNumber);
  application.add_flag("--payloads-in-index", options.stores_payloads_in_index,
                       "Store payloads as index values");
  CLI11_PARSE(application, argc, argv);
  shoal::StorageBenchmark(options).run();
  std::filesystem::remove_all(options.directory);
}
