// A scenario runs in a process of its own, which ends at the first failed expectation.
#pragma once

#include <cstdio>
#include <cstdlib>

#include "base/common/result.h"

namespace shoal::simulation {

template <typename... Arguments>
[[noreturn]] void fail_scenario(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print(stderr, "{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
  std::_Exit(EXIT_FAILURE);
}

template <typename... Arguments>
void expect_true(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) fail_scenario(format, std::forward<Arguments>(arguments)...);
}

template <typename T>
T expect_value(Result<T> result, std::string_view action) {
  if (!result) fail_scenario("{} failed: {}", action, result.error().to_string());
  return *std::move(result);
}

template <typename T>
void expect_code(const Result<T>& result, ErrorCode expected_code, std::string_view action) {
  if (result.code() == expected_code) return;
  fail_scenario("{}: expected \"{}\", got \"{}\"", action, Error{expected_code, {}}.to_string(),
                result ? "success" : result.error().to_string());
}

}  // namespace shoal::simulation
