#include "mount/kernel/fuse_mount.h"

#include <fmt/ranges.h>

namespace shoal {

Status mount_fuse_session(const std::filesystem::path& mount_point, const std::vector<std::string>& options,
                          const fuse_lowlevel_ops& operations, void* user_data, fuse_session*& session) {
  fuse_args arguments = {};
  fuse_opt_add_arg(&arguments, "shoal");
  for (const std::string& option : options) fuse_opt_add_arg(&arguments, ("-o" + option).c_str());
  session = fuse_session_new(&arguments, &operations, sizeof(operations), user_data);
  fuse_opt_free_args(&arguments);
  if (session == nullptr)
    return make_error(ErrorCode::kInvalidArgument, "libfuse refused the options {}", fmt::join(options, ","));
  if (fuse_session_mount(session, mount_point.c_str()) == 0) return {};
  return make_error(ErrorCode::kIo, "cannot mount on {}: it takes /dev/fuse, and root or fusermount3",
                    mount_point.string());
}

}  // namespace shoal
