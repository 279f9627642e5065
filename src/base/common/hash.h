// The 64-bit hash behind placement and checksums. Its output is part of the disk format.
#pragma once

#include <cstdint>
#include <string_view>

namespace shoal {

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace shoal
