#include "tools/cli/node/pid_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

namespace shoal {

Status lock_pid_file(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  if (descriptor < 0) return make_system_error(errno, fmt::format("cannot open pid file {}", path.string()));
  absl::Cleanup close_descriptor = [descriptor] { ::close(descriptor); };
  if (::lockf(descriptor, F_TLOCK, 0) != 0) {
    if (errno != EAGAIN && errno != EACCES) return make_system_error(errno, "cannot lock " + path.string());
    return make_error(ErrorCode::kWouldBlock, "pid file {} is locked by a running process", path.string());
  }
  const std::string text = fmt::format("{}\n", ::getpid());
  if (::write(descriptor, text.data(), text.size()) != std::ssize(text) ||
      ::ftruncate(descriptor, std::ssize(text)) != 0) {
    return make_system_error(errno, fmt::format("cannot write pid file {}", path.string()));
  }
  std::move(close_descriptor).Cancel();
  return {};
}

Result<std::optional<pid_t>> find_pid_file_owner(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::optional<pid_t>();
  if (descriptor < 0) return make_system_error(errno, fmt::format("cannot open pid file {}", path.string()));
  const absl::Cleanup close_descriptor = [descriptor] { ::close(descriptor); };
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(descriptor, F_GETLK, &lock) != 0) {
    return make_system_error(errno, fmt::format("cannot test the lock of {}", path.string()));
  }
  if (lock.l_type == F_UNLCK) return std::optional<pid_t>();
  if (lock.l_pid > 0) return std::optional(lock.l_pid);
  return make_error(ErrorCode::kNotPermitted, "{} is locked from another pid namespace", path.string());
}

}  // namespace shoal
