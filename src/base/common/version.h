#pragma once

#include <string_view>

namespace shoal {

// Returns "MAJOR.MINOR.PATCH".
std::string_view get_release_version();

}  // namespace shoal
