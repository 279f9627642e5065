#include "rpc/credential_identity.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/common/escape.h"
#include "proto/credentials.pb.h"

namespace shoal {
namespace {

// Indexed by Role.
constexpr auto kRoleNames = std::to_array<std::string_view>(
    {"read-only-client", "root-squash-client", "client", "server", "administrator"});

// The limit of an X.509 organizational unit.
constexpr std::size_t kMaxCredentialNameSize = 64;
constexpr std::string_view kNameCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._@-";

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto* position = std::ranges::find(kRoleNames, name);
  if (position == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown role \"{}\": expected one of {}",
                      escape_name(name), fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(position - kRoleNames.begin());
}

Status validate_credential_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxCredentialNameSize && !name.starts_with('-') &&
      name.find_first_not_of(kNameCharacters) == std::string_view::npos) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid name \"{}\": expected 1 to {} ASCII letters, digits and characters of \"._@-\", "
                    "not starting with \"-\"",
                    escape_name(name), kMaxCredentialNameSize);
}

std::string format_expiry_time(std::int64_t expiry_time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(expiry_time));
}

pb::CredentialIdentity encode_identity(const CredentialIdentity& identity) {
  pb::CredentialIdentity message;
  message.set_role(static_cast<std::uint32_t>(identity.role));
  message.set_name(identity.name);
  message.set_authority(identity.authority);
  message.set_expiry_time(identity.expiry_time);
  return message;
}

Result<CredentialIdentity> decode_identity(const pb::CredentialIdentity& identity) {
  if (identity.role() >= kRoleNames.size())
    return make_error(ErrorCode::kInvalidArgument, "unknown role {}", identity.role());
  return CredentialIdentity{static_cast<Role>(identity.role()), identity.name(), identity.authority(),
                            identity.expiry_time()};
}

}  // namespace shoal
