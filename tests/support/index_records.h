// Reads and changes a stopped replica's index as its engine would, so that each record keeps a valid
// checksum.
#pragma once

#include <array>

#include "storage/index/record_checksum.h"

namespace shoal {

inline std::string read_index_value(Index& index, std::string_view key) {
  return storage::create_verifying_reader(index.create_snapshot())->get(key)->value_or("");
}

inline Status write_index_value(Index& index, std::string_view key, std::string value) {
  storage::append_record_checksum(storage::HashedKey(key), value);
  return index.write(std::array{IndexWrite{key, value}});
}

}  // namespace shoal
