// An administrator signs each entry of the revocation list, so a server can relay entries but not create one.
// A signature stays valid after the revocation of its signer. journal/signed-revocations.md has the reasons.
#pragma once

#include <span>

#include "rpc/credentials.h"
#include "rpc/revocation_list.h"

namespace shoal {

// Replaces the signatures of `entry` with one for each certificate of `signer`.
Status sign_revocation(const TlsContext& signer, pb::Revocation& entry);

// Whether an administrator of the preferred authority of `verifier` has signed `entry`.
bool has_preferred_signature(const TlsContext& verifier, const pb::Revocation& entry);

// Whether an administrator of an authority of `verifier` has signed `entry`. Always true if one of those
// authorities predates signatures, because its cluster may hold unsigned entries.
bool is_authentic(const TlsContext& verifier, const pb::Revocation& entry);

// Returns the authentic entries of `received` that would change `known`.
pb::RevocationList select_authentic_changes(const TlsContext& verifier, const RevocationList& known,
                                            const pb::RevocationList& received);

// Returns the entries that a majority of `member_count` configuration servers hold. They need no signature:
// that majority controls the cluster.
pb::RevocationList select_majority_entries(std::span<const pb::RevocationList> lists,
                                           std::size_t member_count);

}  // namespace shoal
