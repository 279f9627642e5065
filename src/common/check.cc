#include "common/check.h"

#include <cstdio>
#include <cstdlib>

namespace shoal {

void abort_process(std::string_view file, int line, std::string_view condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace shoal
