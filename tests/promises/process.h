// Child processes and signals.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal::promises {

// Polls `condition`. The error after `timeout` names `description`.
Status wait_until(Duration timeout, std::string_view description, const std::function<bool()>& condition);

// False for a zombie.
bool is_process_running(pid_t pid);

// The destructor kills the process.
class ChildProcess {
 public:
  // Appends its standard output and standard error to the given files.
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& output_path,
               const std::filesystem::path& error_path);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  [[nodiscard]] bool is_running() const { return pid_ != 0 && is_process_running(pid_); }
  void send_signal(int signal_number) const;
  // Fails unless the process exits with 0 within `timeout`.
  Status wait_for_success(Duration timeout);

 private:
  std::string command_;
  pid_t pid_ = 0;  // 0 if the process could not be started, or has been reaped.
};

}  // namespace shoal::promises
