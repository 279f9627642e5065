// The authorities that a server's cluster had before its rotations, whose revocations still apply.
// A renewed certificate states the previous authority under the signature of the new one. Servers store and
// relay one such certificate for each rotation, and cannot create one.
#pragma once

#include <string>
#include <vector>

#include "rpc/certificate.h"
#include "rpc/credentials.h"
#include "rpc/revocation_list.h"

namespace shoal {

class AuthorityHistory {
 public:
  // Trusts the certificates of `list`, which must come from this server's own file.
  void load_certificates(const pb::RevocationList& list);
  void export_certificates(pb::RevocationList& list) const;
  void add_own_certificates(const TlsContext& credential);
  // Adds the certificates of `credential`, and those of `received` that a known authority has issued.
  void merge_certificates(const TlsContext& credential, const RevocationList& known,
                          const pb::RevocationList& received);

  // Returns the authorities of `credential` and their predecessors, up to one that `known` revokes.
  [[nodiscard]] std::vector<AuthorityKey> list_authorities(const TlsContext& credential,
                                                           const RevocationList& known) const;
  [[nodiscard]] std::size_t get_rotation_count() const { return rotations_.size(); }

 private:
  struct Rotation {
    Certificate renewed_certificate;
    AuthorityKey previous_authority;
  };

  // Returns false if `certificate` is null, or states no new rotation.
  bool add_rotation(Certificate certificate);

  std::vector<Rotation> rotations_;
};

}  // namespace shoal
