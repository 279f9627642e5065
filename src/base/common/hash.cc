#include "base/common/hash.h"

// Most inputs are short keys, for which a call into the shared library costs as much as the hash.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/common/vector_hash.h"

namespace shoal {

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  if (bytes.size() > XXH3_MIDSIZE_MAX) return hash_long_input(bytes, seed);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace shoal
