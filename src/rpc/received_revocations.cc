#include "rpc/received_revocations.h"

#include "rpc/revocation_signature.h"

namespace shoal {

bool ReceivedRevocations::merge_entries(const TlsContext& verifier, const CredentialIdentity& sender,
                                        const pb::RevocationList& entries) {
  bool has_changed = false;
  // An unsigned entry of an earlier release is enforced as an unverified one.
  std::vector<AuthorityKey> authorities = list_authority_keys(verifier);
  for (AuthorityKey& authority : authorities) authority.requires_signed_revocations = true;
  const pb::RevocationList authentic =
      select_authentic_changes(std::move(authorities), verified_list_, entries);
  for (const pb::Revocation& entry : authentic.entries()) {
    // With a high version, such an entry would exempt the sender from a later revocation.
    if (!entry.is_revoked() && applies_to(entry, sender)) continue;
    has_changed |= verified_list_.merge_entry(entry);
  }
  const bool is_sender_revoked = !build_effective_list().check_credential(sender);
  for (const pb::Revocation& entry : entries.entries()) {
    if (!verified_list_.is_changed_by(entry) || (is_sender_revoked && entry.is_revoked())) continue;
    has_changed |= unverified_lists_[sender].merge_entry(entry);
  }
  return has_changed;
}

RevocationList ReceivedRevocations::build_effective_list() const {
  RevocationList effective_list = verified_list_;
  for (const auto& [sender, list] : unverified_lists_) {
    if (verified_list_.check_credential(sender))
      effective_list.merge_entries(select_revoked_entries(list.get_entries()));
  }
  return effective_list;
}

}  // namespace shoal
