// Loads the credential that a command needs.
#pragma once

#include "rpc/credentials.h"

namespace shoal {

// Fails at once if the credential has another role, which peers would refuse request by request.
inline Result<TlsContext> load_credential(const std::filesystem::path& path, Role expected_role) {
  SHOAL_ASSIGN(TlsContext context, TlsContext::load_file(path));
  if (context.get_role() == expected_role) return context;
  return make_error(ErrorCode::kAccessDenied, "credential {} has the role {}; this command needs the role {}",
                    path.string(), get_role_name(context.get_role()), get_role_name(expected_role));
}

}  // namespace shoal
