// The names of roles and credentials, and the wire form of a CredentialIdentity.
#pragma once

#include <string>
#include <string_view>

#include "base/common/result.h"
#include "rpc/transport.h"

namespace shoal {

namespace pb {
class CredentialIdentity;
}

// The names are "read-only-client", "root-squash-client", "client", "server" and "administrator".
std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view name);
inline bool is_client_role(Role role) { return role != Role::kServer && role != Role::kAdministrator; }

// Applies to the names of authorities too.
Status validate_credential_name(std::string_view name);
// Returns, for example, "2027-01-08T09:30:00Z".
std::string format_expiry_time(std::int64_t expiry_time);

pb::CredentialIdentity encode_identity(const CredentialIdentity& identity);
Result<CredentialIdentity> decode_identity(const pb::CredentialIdentity& identity);

}  // namespace shoal
