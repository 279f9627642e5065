// The implementation of hash_bytes for long inputs, with the widest vector instructions of this processor.
#pragma once

#include <cstdint>
#include <string_view>

namespace shoal {

std::uint64_t hash_long_input(std::string_view bytes, std::uint64_t seed);

}  // namespace shoal
