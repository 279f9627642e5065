// The limits of a read_batch request, which keep a leader's work on one to a few milliseconds.
#pragma once

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

// Applies separately to the names, the inodes and the entries of listed directories.
constexpr std::uint32_t kMaxReadBatchEntryCount = 1024;

}  // namespace shoal
