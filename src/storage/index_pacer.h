// Limits the rate of RocksDB's table writes and deletions, because a log sync waits for all requests ahead of
// it in the disk's queue (journal/library-latency.md). The limit ends well before RocksDB would stall writes.
#pragma once

#include <rocksdb/db.h>

#include <cstdint>
#include <optional>

namespace shoal::storage {

struct IndexBacklog {
  std::uint64_t memtable_bytes = 0;
  std::uint64_t memtable_capacity = 0;  // Of one memtable.
  std::uint64_t pending_compaction_bytes = 0;
  std::uint64_t level0_table_count = 0;
};

// Returns bytes per second, or nothing if `backlog` is too large for a limit.
std::optional<std::uint64_t> compute_index_rate_limit(const IndexBacklog& backlog);

// Adds the limiters to `options`, which must then open only one database.
void add_index_rate_limiters(rocksdb::Options& options);

// Call after each write to `database`, which was opened with `options`.
void update_index_rate_limit(rocksdb::DB& database, const rocksdb::Options& options);

}  // namespace shoal::storage
