// Measures a record's checksum, and the migration of an index without checksums in a new directory.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>

#include "base/common/big_endian.h"
#include "storage/index/record_checksum.h"
#include "storage/index/rocksdb_index.h"
#include "storage/legacy/checksum_migration.h"

namespace shoal::storage {
namespace {

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double measure_cpu_nanoseconds(const auto& function) {
  constexpr int kCallCount = 2'000'000;
  const double start_time = get_cpu_seconds();
  for (int count = 0; count < kCallCount; ++count) function();
  return (get_cpu_seconds() - start_time) * 1e9 / kCallCount;
}

void measure_accesses() {
  const HashedKey key("a key of 32 bytes, as an entry's");
  for (const std::size_t size : {32, 100, 300, 4096}) {
    const std::string value(size, 'v');
    std::string record;
    const double put_ns = measure_cpu_nanoseconds([&] { append_record_checksum(key, record.assign(value)); });
    const double find_ns = measure_cpu_nanoseconds([&] { SHOAL_CHECK(verify_record(key, record)); });
    fmt::print("value_bytes={} put_ns={:.1f} find_ns={:.1f}\n", size, put_ns, find_ns);
  }
}

void fill_index(Index& index, std::uint64_t record_count) {
  constexpr std::size_t kBatchSize = 1000;
  constexpr std::size_t kKeyBytes = 32;
  constexpr std::size_t kRecordBytes = 96;
  for (std::uint64_t number = 0; number < record_count;) {
    std::vector<std::string> records(kBatchSize);
    std::vector<IndexWrite> batch;
    for (std::string& record : records) {
      append_big_endian(record, number++);
      while (record.size() < kRecordBytes) append_big_endian(record, hash_bytes(record));
      const std::string_view view = record;
      batch.push_back({view.substr(0, kKeyBytes), view.substr(kKeyBytes)});
    }
    SHOAL_CHECK(index.write(batch));
  }
  SHOAL_CHECK(index.flush());
}

void measure_migration(const std::string& directory, std::uint64_t record_count) {
  const auto factory = create_rocksdb_index_factory(directory, 512 * kMiB);
  const std::shared_ptr<Index> stored = *factory->open_index("index");
  fill_index(*stored, record_count);
  const std::uint64_t initial_bytes = stored->measure_size()->file_bytes;
  std::uint64_t peak_bytes = initial_bytes;
  const auto start_time = std::chrono::steady_clock::now();
  const double start_cpu_seconds = get_cpu_seconds();
  const std::shared_ptr<MigratingIndex> index = *MigratingIndex::open(stored);
  fmt::print("open_us={}\n", (std::chrono::steady_clock::now() - start_time) / 1us);
  while (!*index->migrate_batch(256 * kKiB))
    peak_bytes = std::max(peak_bytes, stored->measure_size()->file_bytes);
  fmt::print("migration_ms={} cpu_seconds={:.1f} initial_mib={} peak_mib={}\n",
             (std::chrono::steady_clock::now() - start_time) / 1ms, get_cpu_seconds() - start_cpu_seconds,
             initial_bytes / kMiB, peak_bytes / kMiB);
}

}  // namespace
}  // namespace shoal::storage

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App application("Measures record checksums and their migration");
  std::string directory;
  std::uint64_t record_count = 5'000'000;
  application.add_option("directory", directory)->required()->check(CLI::NonexistentPath);
  application.add_option("--records", record_count);
  CLI11_PARSE(application, argc, argv);
  std::filesystem::create_directories(directory);
  shoal::storage::measure_accesses();
  shoal::storage::measure_migration(directory, record_count);
  std::filesystem::remove_all(directory);
}
