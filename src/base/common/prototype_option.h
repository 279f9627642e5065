// Switches of the prototypes, so that one executable can run each variant. Not for a release.
#pragma once

#include <cstdint>
#include <cstdlib>

namespace shoal {

// Returns the integer in the environment variable `name`, or 0.
inline std::int64_t get_prototype_option(const char* name) {
  const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? 0 : std::strtoll(value, nullptr, 10);
}

}  // namespace shoal
