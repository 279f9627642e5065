// GoogleMock matchers for Result<T>.
#pragma once

#include <gmock/gmock.h>

#include "base/common/result.h"

namespace shoal {

// NOLINTBEGIN(readability-identifier-naming): GoogleMock's convention.
MATCHER(IsOk, "") {
  if (!arg) *result_listener << arg.error().to_string();
  return static_cast<bool>(arg);
}

// Matches an error with `code` whose message contains `text`.
MATCHER_P2(IsError, code, text, "") {
  if (arg) return false;
  *result_listener << "code " << static_cast<int>(arg.code()) << ": " << arg.error().message;
  return arg.code() == code && arg.error().message.find(text) != std::string::npos;
}
// NOLINTEND(readability-identifier-naming)

}  // namespace shoal
