// Sizes and durations as text, for settings files and command-line options.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal {

// A number, which may have a fraction, and an optional unit in any case. As in coreutils, K, M, G, T, P and E
// are powers of 1024, alone or with "i" or "iB", and powers of 1000 with "B". Rounds down. At most 1 EiB.
Result<std::uint64_t> parse_size(std::string_view text);
// "0", or numbers with units in descending order: "1.5s", "1h30m", "2 days". At most 2^60 ns.
Result<Duration> parse_duration(std::string_view text);

// Both are exact: they use the largest unit that divides the value.
std::string format_size(std::uint64_t size);
std::string format_duration(Duration duration);

}  // namespace shoal
