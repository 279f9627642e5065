// Formatting that several commands share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/common/units.h"

namespace shoal {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

// Prints one line.
void print_json(const Json& value);
std::string format_json(const Json& value);
// Prints `rows` in aligned columns. The first is the header.
void print_table(const std::vector<TableRow>& rows);

// Rounded, for people: "1.5 GiB", "3m20s".
std::string format_rounded_size(std::uint64_t size);
std::string format_rounded_duration(Duration duration);
// Returns "a, b, c and 7 more".
std::string format_short_list(const std::vector<std::string>& items, std::size_t max_count = 6);

}  // namespace shoal
