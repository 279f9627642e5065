// Extended attributes as the *xattr system calls present them: the "user" namespace, and the two ACLs.
// Reference arguments outlive the tasks.
#pragma once

#include "posix/attribute_changes.h"

namespace shoal::posix {

// Fails with kUnsupported for another namespace. The functions below require a name that passes.
Status check_attribute_name(std::string_view name);

// Fails with kNoAttribute if the inode lacks it.
Task<Result<std::string>> get_extended_attribute(Client& client, const Caller& caller, InodeId inode_id,
                                                 std::string name);
// Returns the names, each followed by a NUL.
Task<Result<std::string>> list_extended_attributes(Client& client, InodeId inode_id);
// The same two for an inode that the caller has read.
using AttributeList = std::vector<std::pair<std::string, std::string>>;
Result<std::string> get_extended_attribute(const Caller& caller, const Attributes& inode,
                                           const AttributeList& attributes, std::string_view name);
std::string list_extended_attributes(const Attributes& inode, const AttributeList& attributes);
// Removes the attribute if `value` is absent. `flags` are those of setxattr(2).
Task<Status> set_extended_attribute(Client& client, const Caller& caller, ChangedInode inode,
                                    std::string name, std::optional<std::string> value, int flags);

}  // namespace shoal::posix
