// Runs the shoal executable.
#pragma once

#include <gmock/gmock.h>

#include <ostream>
#include <string>
#include <vector>

namespace shoal {

struct CommandResult {
  int exit_code = 0;
  std::string output;
  std::string error_output;
};

std::ostream& operator<<(std::ostream& stream, const CommandResult& result);

// Returns once the command has exited and no process holds its output pipes.
CommandResult run_shoal(const std::vector<std::string>& arguments);

// NOLINTBEGIN(readability-identifier-naming): GoogleMock's convention.
MATCHER(Succeeds, "") { return arg.exit_code == 0; }
MATCHER_P(Prints, text, "") { return arg.exit_code == 0 && arg.output.find(text) != std::string::npos; }
MATCHER_P2(FailsWith, exit_code, text, "") {
  return arg.exit_code == exit_code && arg.error_output.find(text) != std::string::npos;
}
// NOLINTEND(readability-identifier-naming)

}  // namespace shoal
