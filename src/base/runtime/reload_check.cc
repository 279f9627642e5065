#include "base/runtime/reload_check.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace shoal {

Status check_reloadable_path(const std::filesystem::path& path) {
  // Closing an O_PATH descriptor releases no fcntl lock.
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_MAGICLINKS};
  const auto descriptor =
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof(options)));
  if (descriptor < 0 && errno == ELOOP)
    return Error{ErrorCode::kInvalidArgument, "the path has a magic link or a loop of symbolic links"};
  if (descriptor >= 0) ::close(descriptor);
  if (std::error_code error; std::filesystem::is_other(path, error))
    return Error{ErrorCode::kInvalidArgument, "the path is not a regular file"};
  return {};
}

}  // namespace shoal
