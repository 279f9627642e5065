// Invariant checks. They stay enabled in optimized builds: a violated invariant stops the process.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace shoal {

[[noreturn]] void abort_process(std::string_view file, int line, std::string_view condition,
                                std::string_view message = {});

}  // namespace shoal

// SHOAL_CHECK(condition) or SHOAL_CHECK(condition, format, arguments...).
#define SHOAL_CHECK(condition, ...)                  \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::shoal::abort_process(__FILE__, __LINE__, #condition __VA_OPT__(, fmt::format(__VA_ARGS__))))
