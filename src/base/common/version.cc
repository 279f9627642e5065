#include "base/common/version.h"

namespace shoal {

std::string_view get_release_version() { return SHOAL_VERSION; }

}  // namespace shoal
