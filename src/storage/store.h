// The replicated state of one replica: ordered keys, written only while a log entry is applied.
//
// Invariants:
// - The writes of one entry are atomic, and are visible to reads at once. After a crash the store holds
//   the state as of some applied entry, and the log holds the entries after it.
// - A key that starts with kBlobKeyPrefix names a blob: an immutable payload of a log entry, which stays
//   where the log wrote it unless it is tiny. Its value is a replica-local location.
// - Keys that start with kFirstReservedKeyPrefix or a greater byte belong to the storage and Raft layers.
// - A read never returns damaged data. One that fails stops the store: it and every later read fail with
//   kUnavailable, and no write of the entry being applied, or of a later one, is ever saved.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/result.h"
#include "base/runtime/future.h"
#include "base/runtime/task.h"
#include "storage/index/index.h"

namespace shoal {

constexpr char kBlobKeyPrefix = 'B';
constexpr unsigned char kFirstReservedKeyPrefix = 0xF0;

inline bool is_blob_key(std::string_view key) { return key.starts_with(kBlobKeyPrefix); }

// A blob's key and its present value.
struct BlobRecord {
  std::string key;
  std::string location;
};

class Store {
 public:
  virtual ~Store() = default;

  // The result is valid until the next call of any method.
  virtual Result<std::optional<std::string_view>> find(std::string_view key) = 0;
  Result<std::optional<std::string>> get(std::string_view key) {
    SHOAL_ASSIGN(const std::optional<std::string_view> value, find(key));
    return std::optional<std::string>(value);
  }
  // Visits [begin, end) in order. `visitor` may call find, but must not write. It may fail after some keys.
  virtual Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) = 0;

  // True if a read has recently needed the disk. find and scan then block, unless a prefetch precedes them.
  [[nodiscard]] virtual bool needs_prefetch() { return false; }
  // Both load records into the caches on other threads, and ignore failures. Cached keys cause no suspension.
  virtual Task<> prefetch_keys(std::vector<std::string> /*keys*/) { co_return; }
  virtual Task<> prefetch_range(std::string /*begin*/, std::string /*end*/, std::size_t /*max_key_count*/) {
    co_return;
  }
  // Like prefetch_keys, but reads cached keys on another thread too, so that calls of find that follow at
  // once cost the event loop little.
  virtual Task<> preload_values(std::vector<std::string> /*keys*/) { co_return; }

  // True once the store has stopped. A write can stop it too, since it may have to read.
  [[nodiscard]] virtual bool has_failed() const = 0;

  // Requires !is_blob_key(key).
  virtual void put(std::string_view key, std::string_view value) = 0;
  // Makes `key` name payload `payload_index` of the entry being applied. At most one key per payload.
  virtual void put_blob(std::string_view key, std::size_t payload_index) = 0;
  // Makes the block of blob `key` that contains `offset` fail its checksum, as a damaged block does. Call it
  // at most once for each block.
  virtual void invalidate_blob_block(std::string_view key, std::uint64_t offset) = 0;
  // Removes a key of either kind, if present. The space of a blob is freed in the background.
  virtual void remove(std::string_view key) = 0;

  // Returns the length of the blob whose key has the value `location`.
  [[nodiscard]] virtual std::uint64_t get_blob_size(std::string_view location) const = 0;
  // Reads [offset, offset + length) of the blob that `key` names at the time of the call, even if it is
  // removed meanwhile. Verifies checksums, and repairs from a peer before it fails with kCorruption,
  // or with kUnavailable if a peer did not answer.
  virtual Future<Result<Bytes>> read_blob(std::string_view key, std::uint64_t offset,
                                          std::uint64_t length) = 0;
  // Like read_blob for whole blobs, for background work: it occupies one disk thread and evicts no cached
  // blob.
  virtual Future<Result<std::vector<Bytes>>> read_blobs(std::vector<BlobRecord> blobs) = 0;
};

}  // namespace shoal
