#include "mount/daemon.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <string>

namespace shoal {
namespace {

// The daemon's report is this byte, or the text of an error.
constexpr std::string_view kReadyReport("\0", 1);

void send_report(int& descriptor, std::string_view report) {
  if (descriptor < 0) return;
  std::ignore = ::write(descriptor, report.data(), report.size());
  ::close(std::exchange(descriptor, -1));
}

std::string receive_report(int descriptor) {
  std::string report;
  std::array<char, PIPE_BUF> buffer{};
  while (report != kReadyReport) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, buffer.data(), buffer.size()));
    if (size <= 0) break;
    report.append(buffer.data(), size);
  }
  return report;
}

void detach_from_caller() {
  const int null_descriptor = ::open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    ::dup2(null_descriptor, descriptor);
  ::close(null_descriptor);
  ::setsid();
  std::ignore = ::chdir("/");
}

[[noreturn]] void run_daemon(const DaemonService& service, int report_descriptor) {
  // An inherited descriptor could hold a lock, a pipe or another mount for as long as the daemon runs.
  ::close_range(STDERR_FILENO + 1, report_descriptor - 1, 0);
  ::close_range(report_descriptor + 1, ~0U, 0);
  const Status status = service([&report_descriptor] {
    detach_from_caller();
    send_report(report_descriptor, kReadyReport);
  });
  if (!status) send_report(report_descriptor, status.error().to_string());
  std::exit(status ? EXIT_SUCCESS : EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace

Status start_daemon(const DaemonService& service) {
  std::array<int, 2> pipe_descriptors{};
  if (::pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const auto [read_descriptor, write_descriptor] = pipe_descriptors;
  const pid_t process_id = ::fork();
  if (process_id == 0) run_daemon(service, write_descriptor);
  const int fork_error = errno;
  ::close(write_descriptor);
  const std::string report = receive_report(read_descriptor);
  ::close(read_descriptor);
  if (process_id < 0) return make_system_error(fork_error, "fork");
  if (report == kReadyReport) return {};
  return Error{ErrorCode::kIo, report.empty() ? "the background process ended during startup" : report};
}

}  // namespace shoal
