#include "fuse/node_paths.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

namespace shoal {

std::string make_private_name(NodeId node_id) { return fmt::format("{:0{}}", node_id, kMaxNameLength + 1); }

std::optional<NodeId> parse_private_name(std::string_view name) {
  NodeId node_id = 0;
  if (name.size() <= kMaxNameLength || std::from_chars(name.begin(), name.end(), node_id).ec != std::errc())
    return std::nullopt;
  return node_id;
}

FileDescriptor open_names(const std::filesystem::path& mount_point, const std::vector<std::string>& names) {
  constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  FileDescriptor descriptor(::open(mount_point.c_str(), kFlags));
  for (const std::string& name : names) {
    if (descriptor) descriptor = FileDescriptor(::openat(descriptor.get(), name.c_str(), kFlags));
  }
  return descriptor;
}

}  // namespace shoal
