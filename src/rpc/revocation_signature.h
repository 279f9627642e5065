// An administrator signs each entry of the revocation list, so a server can relay entries but not create one.
// A signature stays valid after the revocation of its signer. journal/signed-revocations.md has the reasons.
#pragma once

#include <span>

#include "rpc/certificate.h"
#include "rpc/credentials.h"
#include "rpc/revocation_list.h"

namespace shoal {

std::vector<AuthorityKey> list_authority_keys(const TlsContext& credential);
bool is_issued_by(X509& certificate, std::span<const AuthorityKey> authorities);

// Replaces the signatures of `entry` with one for each certificate of `signer`.
Status sign_revocation(const TlsContext& signer, pb::Revocation& entry);

// Whether an administrator of the preferred authority of `verifier` has signed `entry`.
bool has_preferred_signature(const TlsContext& verifier, const pb::Revocation& entry);

// Whether an administrator of an authority of `verifier` has signed `entry`. Always true if one of those
// authorities predates signatures, because its cluster may hold unsigned entries.
bool is_authentic(const TlsContext& verifier, const pb::Revocation& entry);

// Returns the entries of `received` that are authentic under `authorities`, and would change `known`.
pb::RevocationList select_authentic_changes(std::vector<AuthorityKey> authorities,
                                            const RevocationList& known, const pb::RevocationList& received);

// Returns the entries that at least `min_holder_count` of `lists` contain, whatever their signatures.
pb::RevocationList select_common_entries(std::span<const pb::RevocationList> lists,
                                         std::size_t min_holder_count);

// Returns `list` without its reinstatements.
pb::RevocationList select_revoked_entries(const pb::RevocationList& list);

}  // namespace shoal
