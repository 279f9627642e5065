// Which writes of a handle may open a tail, and so be buffered (journal/open-tail.md).
#pragma once

#include <cstdint>

namespace shoal {

enum class BufferingMode : std::uint8_t {
  kWriteThrough,
  // Bursts of blocks, while the handle has written all of the file and no fsync has reported any as saved.
  kNewFiles,
  // Any burst. The writer's death can then make a log or saved content unreadable until its acceptance.
  kWriteBehind,
};

}  // namespace shoal
