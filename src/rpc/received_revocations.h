// The revocations that a caller has received from servers.
// An entry that it cannot verify may be forged, or signed under an authority that its file lacks. Such an
// entry can revoke but not reinstate, and applies only until a verified entry revokes its sender.
#pragma once

#include <map>

#include "rpc/credentials.h"
#include "rpc/revocation_list.h"

namespace shoal {

class ReceivedRevocations {
 public:
  // Returns true if the result of build_effective_list() may have changed.
  bool merge_entries(const TlsContext& verifier, const CredentialIdentity& sender,
                     const pb::RevocationList& entries);

  [[nodiscard]] RevocationList build_effective_list() const;
  [[nodiscard]] const RevocationList& get_verified_list() const { return verified_list_; }

 private:
  RevocationList verified_list_;
  std::map<CredentialIdentity, RevocationList> unverified_lists_;  // By sender.
};

}  // namespace shoal
