// How commands print a credential.
#pragma once

#include "rpc/credential_identity.h"
#include "tools/cli/output.h"

namespace shoal {

inline Json make_credential_json(const CredentialIdentity& credential) {
  return {
      {"name", credential.name},
      {"role", get_role_name(credential.role)},
      {"authority", credential.authority},
      {"expires", credential.expiry_time == 0 ? Json() : Json(format_expiry_time(credential.expiry_time))}};
}

inline TableRow make_credential_header() { return {"NAME", "ROLE", "AUTHORITY", "EXPIRES"}; }

inline TableRow make_credential_row(const CredentialIdentity& credential) {
  return {credential.name, std::string(get_role_name(credential.role)), credential.authority,
          credential.expiry_time == 0 ? "never" : format_expiry_time(credential.expiry_time)};
}

}  // namespace shoal
