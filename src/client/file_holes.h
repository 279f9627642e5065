// The holes of a sparse file. Client::seek_file is defined with this.
#pragma once

#include <cstdint>

#include "proto/namespace.pb.h"

namespace shoal {

// Returns the number of bytes of the file in chunks that no writer has reserved.
std::uint64_t get_unreserved_size(const pb::Attributes& attributes);

}  // namespace shoal
