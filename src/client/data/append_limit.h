#pragma once

#include <cstddef>

namespace shoal {

// Of an atomic append. Its client keeps a copy of the content, and the file's other appends wait for it.
constexpr std::size_t kMaxAppendSize = std::size_t{64} << 20;

}  // namespace shoal
