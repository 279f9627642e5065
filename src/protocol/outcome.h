// Conversion between errors and their wire form.
#pragma once

#include "base/common/result.h"
#include "proto/namespace.pb.h"

namespace shoal {

inline ErrorCode get_error_code(const pb::Outcome& outcome) {
  return static_cast<ErrorCode>(outcome.error_code());
}

inline Status to_status(const pb::Outcome& outcome) {
  if (outcome.error_code() == 0) return {};
  return Error{get_error_code(outcome), outcome.error_message()};
}

// Keeps the other fields of `outcome`.
inline void set_status(pb::Outcome& outcome, const Status& status) {
  outcome.set_error_code(static_cast<std::uint32_t>(status.code()));
  if (!status && !status.error().message.empty()) outcome.set_error_message(status.error().message);
}

}  // namespace shoal
