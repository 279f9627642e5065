// Answers most reads of absent keys from one in-memory Bloom filter, at the cost of one cache miss.
// RocksDB's own filters are consulted table by table, which takes microseconds (journal/storage.md).
#pragma once

#include <cstdint>
#include <memory>

#include "storage/index/index.h"

namespace shoal::storage {

// The filter grows with the key count up to `max_filter_bytes`; two exist while it is being rebuilt. Writes
// drive the rebuild, so opening takes no time. Without a complete filter, every read goes to `index`.
std::shared_ptr<Index> create_filtered_index(std::shared_ptr<Index> index, std::uint64_t max_filter_bytes);

}  // namespace shoal::storage
