// An ordered key-value store without a write-ahead log: RocksDB, or a map in the simulator.
// After a crash it holds a prefix of the written batches that includes every batch before the last flush.
// Thread safety: write and flush are called by one thread at a time; everything else by any thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"

namespace shoal {

// Returns false to end the scan. It must not modify what is being scanned.
using ScanVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

struct IndexWrite {
  std::string_view key;
  std::optional<std::string_view> value;  // Absent to remove the key.
};

struct IndexSize {
  std::uint64_t content_bytes = 0;  // All written batches, with their overwritten values and tombstones.
  std::uint64_t file_bytes = 0;     // On the disk, with the output of running compactions.
  std::uint64_t live_bytes = 0;     // An estimate of content_bytes after a compaction of all tables.
};

// Reads fail with kCorruption or kIo.
class IndexReader {
 public:
  virtual ~IndexReader() = default;
  virtual Result<std::optional<std::string>> get(std::string_view key) = 0;
  // Visits [begin, end) in order.
  virtual Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) = 0;
};

class Index : public IndexReader {
 public:
  // Like get, but fails with kWouldBlock instead of waiting for the disk.
  virtual Result<std::optional<std::string>> get_cached(std::string_view key) { return get(key); }
  // Counts the calls of get, get_cached and scan that needed the disk.
  [[nodiscard]] virtual std::uint64_t get_miss_count() const { return 0; }
  // Atomic.
  virtual Status write(std::span<const IndexWrite> batch) = 0;
  // Blocks until the batches written before the call are durable.
  virtual Status flush() = 0;
  virtual std::shared_ptr<IndexReader> create_snapshot() = 0;
  [[nodiscard]] virtual std::uint64_t estimate_live_bytes() const { return 0; }
  // Blocks.
  virtual Result<IndexSize> measure_size() { return IndexSize(); }
  // Starts to free the space of removed keys and overwritten values, if the changes are many or old.
  virtual Status start_tombstone_compaction() { return {}; }
  // Returns the paths of the files that hold the flushed batches.
  virtual std::vector<std::string> list_files() { return {}; }
  // Reads one of them from the disk, bypassing every cache, and verifies its checksums. Returns its size, or
  // 0 if the index no longer uses it. Blocks.
  virtual Result<std::uint64_t> verify_file(const std::string& /*path*/) { return std::uint64_t{0}; }
};

// Opens and destroys the named indexes of one data directory. Both calls block.
class IndexFactory {
 public:
  virtual ~IndexFactory() = default;
  // Creates the index if it does not exist. Fails with kCorruption if only some of its files do.
  virtual Result<std::shared_ptr<Index>> open_index(const std::string& name) = 0;
  // Requires that the index is closed. Succeeds if it does not exist.
  virtual Status destroy_index(const std::string& name) = 0;
};

}  // namespace shoal
