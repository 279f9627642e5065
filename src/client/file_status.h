// Attributes as stat(2) reports them, through a mount and through the C library.
#pragma once

#include <sys/stat.h>

#include "client/types.h"

namespace shoal {

struct stat to_stat(const Attributes& attributes);

}  // namespace shoal
