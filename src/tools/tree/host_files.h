// Blocking access to the metadata of the host's files. No function follows a symbolic link.
#pragma once

#include "base/runtime/file_descriptor.h"
#include "tools/tree/copy_endpoint.h"

namespace shoal::tree {

// Fails with errno if `result` is negative.
Status check_system_call(long result, std::string_view call_name);

Result<FileDescriptor> open_host_entry(int directory_descriptor, const std::string& name, int flags);
// An empty `name` stands for the file of `descriptor` itself. The ACLs are not read.
Result<FileStatus> get_host_status(const FileDescriptor& descriptor, const std::string& name = {});
// Returns an empty page only at the end. Omits "." and "..".
Result<std::vector<DirectoryEntry>> read_host_entries(const FileDescriptor& directory);
// Returns a path that denotes the inode of `file`, even if that is a symbolic link.
std::string get_descriptor_path(const FileDescriptor& file);

// In both, `file` has O_PATH unless it is a regular file or a directory.
Result<Metadata> read_host_metadata(const FileDescriptor& file, const Attributes& attributes);
// Keeps as much of the owner as the caller may. Returns the number of extended attributes that were refused.
Result<std::uint64_t> write_host_metadata(const FileDescriptor& file, const Metadata& metadata);

}  // namespace shoal::tree
