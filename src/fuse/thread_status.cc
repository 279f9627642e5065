#include "fuse/thread_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>

namespace shoal {
namespace {

// Returns the text after `label`, or no text.
std::istringstream read_status_field(pid_t thread_id, std::string_view label) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/status", thread_id));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return std::istringstream(line.substr(label.size()));
  }
  return {};
}

}  // namespace

bool is_in_supplementary_group(pid_t thread_id, std::uint32_t group_id) {
  std::istringstream groups = read_status_field(thread_id, "Groups:");
  const std::istream_iterator<std::uint32_t> end;
  return std::find(std::istream_iterator<std::uint32_t>(groups), end, group_id) != end;
}

// For any signal that terminates a process without a core dump, each thread gets a pending SIGKILL.
bool has_fatal_signal(pid_t thread_id) {
  std::uint64_t pending_signals = 0;
  read_status_field(thread_id, "SigPnd:") >> std::hex >> pending_signals;
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

}  // namespace shoal
