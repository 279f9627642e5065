// File names are bytes. Logs, JSON and metrics show them as text.
#pragma once

#include <string>
#include <string_view>

namespace shoal {

// Returns `bytes` with backslashes, control characters and invalid UTF-8 written as \xHH. Reversible.
std::string escape_name(std::string_view bytes);

}  // namespace shoal
