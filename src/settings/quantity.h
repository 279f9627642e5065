// Sizes and durations as text, for settings files and command-line options.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/units.h"

namespace shoal {

// An integer, optionally followed by B, KiB, MiB, GiB or TiB.
Result<std::uint64_t> parse_size(std::string_view text);
// An integer followed by ns, us, ms, s, m, h or d.
Result<Duration> parse_duration(std::string_view text);

// Both are exact: they use the largest unit that divides the value.
std::string format_size(std::uint64_t size);
std::string format_duration(Duration duration);

}  // namespace shoal
