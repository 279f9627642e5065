// Decides whether an existing file equals the copy that would be made of a source.
#pragma once

#include "tools/tree/copy_endpoint.h"
#include "tools/tree/progress.h"

namespace shoal::tree {

// Compares the type, the permission bits, the size, the modification time and the device.
bool has_equal_status(const Attributes& existing, const Attributes& source);

// Compares the remaining metadata and the content. Requires has_equal_status. A hole equals zeros.
Task<Result<bool>> is_equal_file(ExistingFile& existing, SourceFile& source, const Progress& progress);

// Returns the names of the `user` attributes that `copy` has and `source` lacks.
std::vector<std::string> list_extra_user_attributes(const Metadata& copy, const Metadata& source);

}  // namespace shoal::tree
