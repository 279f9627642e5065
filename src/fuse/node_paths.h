// How the mount's own threads (kernel_caller.h) reach a node through the kernel.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "fuse/node_table.h"
#include "runtime/file_descriptor.h"

namespace shoal {

// Returns a name that is too long for any entry. An own thread's lookup of it, in any directory, finds the
// node.
std::string make_private_name(NodeId node_id);
std::optional<NodeId> parse_private_name(std::string_view name);

// Blocks. Opens `names` below `mount_point` with O_PATH, whatever their total length. Sets errno on failure.
FileDescriptor open_names(const std::filesystem::path& mount_point, const std::vector<std::string>& names);

}  // namespace shoal
