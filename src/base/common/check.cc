#include "base/common/check.h"

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "base/common/thread.h"

namespace shoal {

void abort_process(std::string_view file, int line, std::string_view condition, std::string_view message) {
  std::array<char, 256> summary{};
  fmt::format_to_n(summary.data(), summary.size() - 1, "check failed: {} {}", condition, message);
  contain_fatal_error({EIO, summary.data()});
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace shoal
