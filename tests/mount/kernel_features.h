// What the running kernel supports.
#pragma once

#include <sys/utsname.h>

#include <cstring>

#include "base/common/check.h"

namespace shoal::mount_test {

inline bool is_kernel_at_least(const char* version) {
  utsname system = {};
  SHOAL_CHECK(::uname(&system) == 0);
  return ::strverscmp(system.release, version) >= 0;
}

// If false, shared mappings need the mount option page_cache.
inline bool can_map_direct_io() { return is_kernel_at_least("6.6"); }

}  // namespace shoal::mount_test
