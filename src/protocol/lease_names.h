// Names that no entry can have. In marks and recalls they stand for parts of their directory.
#pragma once

#include <string_view>

namespace shoal {

// All attributes, including the times. The directory's inode stands only for its permissions.
constexpr std::string_view kDirectoryAttributesName = ".";
// The directory's parent and name. It is never marked; its recall announces a move that has happened.
constexpr std::string_view kDirectoryLocationName = "..";

}  // namespace shoal
