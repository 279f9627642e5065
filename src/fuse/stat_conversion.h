// Conversion between the client's attributes and struct stat.
#pragma once

#include <sys/stat.h>

#include "client/types.h"

namespace shoal {

struct stat to_stat(const Attributes& attributes);

// `field_mask` is a combination of FUSE_SET_ATTR_* flags. Times are clamped to the years 1677 to 2262.
AttributeChanges to_attribute_changes(const struct stat& values, int field_mask);

}  // namespace shoal
