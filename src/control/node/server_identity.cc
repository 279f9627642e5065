#include "control/node/server_identity.h"

#include <algorithm>

#include "base/common/escape.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxLength = 255;

Status validate_field(std::string_view field_name, std::string_view value) {
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (!value.empty() && value.size() <= kMaxLength && std::ranges::all_of(value, is_printable)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a server's {} must be 1 to {} printable ASCII characters without spaces: \"{}\"",
                    field_name, kMaxLength, escape_name(value.substr(0, kMaxLength)));
}

}  // namespace

Status validate_server_identity(const pb::ServerRecord& server) {
  SHOAL_TRY(validate_field("name", server.name()));
  SHOAL_TRY(validate_field("address", server.address()));
  return validate_field("failure_domain", server.failure_domain());
}

}  // namespace shoal
