// The size limit of an ACL, on which clients and servers must agree.
#pragma once

#include "base/common/units.h"

namespace shoal {

constexpr std::size_t kMaxAclSize = 4 * kKiB;  // The most that FUSE reads: 511 entries.

}  // namespace shoal
