// Issues the credentials of one cluster in memory.
#pragma once

#include "rpc/credentials.h"

namespace shoal {

class TestAuthority {
 public:
  [[nodiscard]] std::string issue_pem(Role role) const { return *issue_credential(pem_, role); }
  [[nodiscard]] TlsContext issue_context(Role role) const {
    return *TlsContext::parse_credential(issue_pem(role));
  }

 private:
  std::string pem_ = *create_authority();
};

}  // namespace shoal
