// The production Index: RocksDB without its write-ahead log.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "storage/index/filtered_index.h"
#include "storage/index/index.h"

namespace shoal {

// Each index is a subdirectory of `directory`. `memory_bytes` bounds the write buffers of one index and the
// block cache, which all of them share. The key filter of each is additional.
std::unique_ptr<IndexFactory> create_rocksdb_index_factory(std::string directory, std::uint64_t memory_bytes,
                                                           storage::KeyFilterOptions filter_options = {});

}  // namespace shoal
