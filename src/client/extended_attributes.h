// Extended attributes as the *xattr system calls present them. Only the "user" namespace is stored.
#pragma once

#include "client/client.h"

namespace shoal {

// Fails with kUnsupported for another namespace.
Status check_attribute_namespace(std::string_view name);
// `flags` are those of setxattr(2).
ExtendedAttributeMode to_attribute_mode(int flags);

// Fails with kNoAttribute if the inode lacks it.
Task<Result<std::string>> fetch_attribute_value(Client& client, InodeId inode_id, std::string name);
// Returns the names, each followed by a NUL.
Task<Result<std::string>> fetch_attribute_names(Client& client, InodeId inode_id);

}  // namespace shoal
