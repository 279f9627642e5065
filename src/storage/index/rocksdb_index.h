// The production Index: RocksDB without its write-ahead log.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "storage/index/index.h"

namespace shoal {

// Each index is a subdirectory of `directory`. `memory_bytes` bounds the write buffers of one index and the
// block cache, filters included, which all of them share.
std::unique_ptr<IndexFactory> create_rocksdb_index_factory(std::string directory, std::uint64_t memory_bytes);

}  // namespace shoal
