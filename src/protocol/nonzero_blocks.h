// A defragmentation fills small holes with zeros, so a chunk's extents can include blocks that are holes.
#pragma once

#include <string_view>

#include "protocol/interval_set.h"
#include "protocol/stripes.h"

namespace shoal {

// Returns the byte offsets of the blocks that have a nonzero byte. `content` is the start of a chunk.
inline IntervalSet find_nonzero_blocks(std::string_view content) {
  IntervalSet offsets;
  for (std::uint32_t offset = 0; offset < content.size(); offset += kFileBlockSize) {
    if (content.substr(offset, kFileBlockSize).find_first_not_of('\0') != std::string_view::npos)
      offsets.add({offset, static_cast<std::uint32_t>(offset + kFileBlockSize)});
  }
  return offsets;
}

}  // namespace shoal
