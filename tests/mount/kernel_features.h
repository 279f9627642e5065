// What the running kernel supports.
#pragma once

#include <sys/utsname.h>

#include <cstring>

#include "common/check.h"

namespace shoal::mount_test {

// If false, shared mappings need the mount option page_cache.
inline bool can_map_direct_io() {
  utsname system = {};
  SHOAL_CHECK(::uname(&system) == 0);
  return ::strverscmp(system.release, "6.6") >= 0;
}

}  // namespace shoal::mount_test
