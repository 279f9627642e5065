// Conversion of the kernel's struct stat to the client's attribute changes.
#pragma once

#include <sys/stat.h>

#include "client/types.h"

namespace shoal {

// `field_mask` is a combination of FUSE_SET_ATTR_* flags.
AttributeChanges to_attribute_changes(const struct stat& values, int field_mask);

}  // namespace shoal
