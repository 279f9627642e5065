#pragma once

#include "client/types.h"

namespace shoal {

// Uses only the record. Session::import_attributes adds what a session knows of later changes.
Attributes to_attributes(const pb::Attributes& attributes);

}  // namespace shoal
