#include "base/common/vector_hash.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redefines XXH3_64bits_withSeed. It cannot be combined with XXH_INLINE_ALL.
#endif

namespace shoal {

std::uint64_t hash_long_input(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace shoal
