// How a client spreads one call over chunks.
#pragma once

#include <cstddef>

#include "protocol/chunk_range.h"

namespace shoal {

// The number of chunk requests that one call has in flight.
constexpr std::size_t kMaxConcurrentChunkCount = 16;

}  // namespace shoal
