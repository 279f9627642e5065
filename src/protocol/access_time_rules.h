// When a read advances an inode's access time.
#pragma once

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

constexpr std::chrono::nanoseconds kMaxAccessTimeAge = 24h;

// Both parameters are nanoseconds since the Unix epoch.
constexpr bool is_access_time_expired(std::int64_t access_time, std::int64_t current_time) {
  return access_time <= current_time - kMaxAccessTimeAge.count();
}

}  // namespace shoal
