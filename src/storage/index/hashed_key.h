// An index key with its hash, which one access computes once for all the tables that it probes.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/common/hash.h"

namespace shoal::storage {

struct HashedKey {
  explicit HashedKey(std::string_view key) : bytes(key), hash(hash_bytes(key)) {}

  std::string_view bytes;
  std::uint64_t hash;
};

}  // namespace shoal::storage
