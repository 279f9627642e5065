#include "c_api/call.h"

#include <climits>

namespace shoal::c_api {
namespace {

thread_local std::string last_error_message;

}  // namespace

int report_error(const Error& error) {
  const int error_number = to_errno(error.code);
  last_error_message = error.message.empty() ? std::generic_category().message(error_number) : error.message;
  return -error_number;
}

Status check_not_null(std::initializer_list<PointerArgument> arguments) {
  for (const auto& [name, value] : arguments) {
    if (value == nullptr) return make_error(ErrorCode::kInvalidArgument, "{} is NULL", name);
  }
  return {};
}

Status check_buffer(PointerArgument buffer, std::size_t length) {
  if (length > SSIZE_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds SSIZE_MAX", length);
  }
  return length == 0 ? Status() : check_not_null({buffer});
}

Result<RenameMode> parse_rename_flags(unsigned flags) {
  if (flags == 0) return RenameMode::kReplace;
  if (flags == SHOAL_NOREPLACE) return RenameMode::kNoReplace;
  return make_error(ErrorCode::kInvalidArgument, "flags={:#x} is neither 0 nor SHOAL_NOREPLACE", flags);
}

}  // namespace shoal::c_api

const char* shoal_get_last_error() { return shoal::c_api::last_error_message.c_str(); }
