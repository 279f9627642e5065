// Answers most reads of absent keys from one in-memory Bloom filter, at the cost of one cache miss.
// RocksDB's own filters are consulted table by table, which takes microseconds (journal/key-filter.md).
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/common/units.h"
#include "storage/index/index.h"

namespace shoal::storage {

// Sums over the open indexes that share it.
struct KeyFilterStatistics {
  std::atomic<std::uint64_t> byte_count = 0;     // Also of the filters that are being built.
  std::atomic<std::uint64_t> key_count = 0;      // Approximate, and with removed keys.
  std::atomic<std::uint64_t> loading_count = 0;  // The indexes that have no complete filter yet.
};

struct KeyFilterOptions {
  // Of one filter, which takes 1 or 2 bytes a key. Two exist during a rebuild. Beyond one key for each byte,
  // the rate of false positives rises from 3%.
  std::uint64_t max_bytes = 256 * kMiB;
  std::shared_ptr<KeyFilterStatistics> statistics = std::make_shared<KeyFilterStatistics>();
};

// A thread builds the filter from a scan of `index`, at once and whenever it is full. Until the first one is
// complete, every read goes to `index`. After a failed scan, every write fails with its error.
std::shared_ptr<Index> create_filtered_index(std::shared_ptr<Index> index, std::uint64_t estimated_key_count,
                                             KeyFilterOptions options);

}  // namespace shoal::storage
