// The names of the credentials and authorities that servers and clients refuse.
// Invariant: an entry is never removed. Of two entries for one name, the one with the greater version is
// kept, and at equal versions the revoked one. Copies therefore converge, in whatever order they are merged.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "proto/credentials.pb.h"
#include "rpc/transport.h"

namespace shoal {

// Whether `entry` names `credential` or its authority.
bool applies_to(const pb::Revocation& entry, const CredentialIdentity& credential);
// Returns the bytes that signatures and digests cover: every field but the signatures.
std::string encode_content(const pb::Revocation& entry);

class RevocationList {
 public:
  // Both return true if this list has changed.
  bool merge_entry(const pb::Revocation& entry);
  bool merge_entries(const pb::RevocationList& list);
  [[nodiscard]] bool is_changed_by(const pb::Revocation& entry) const;

  // Fails with kAccessDenied and the reason.
  Status check_credential(const CredentialIdentity& credential) const;
  // The entry of an unlisted name has version 0 and is not revoked.
  [[nodiscard]] pb::Revocation get_entry(pb::Revocation::Kind kind, const std::string& name) const;
  [[nodiscard]] pb::RevocationList get_entries() const;
  // Returns the entries that `previous` lacks, or has in another state.
  [[nodiscard]] pb::RevocationList get_changes(const RevocationList& previous) const;
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  // Equal for lists with the same entries.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  std::map<std::pair<pb::Revocation::Kind, std::string>, pb::Revocation> entries_;
  std::uint64_t digest_ = 0;  // The sum of the entries' hashes.
};

}  // namespace shoal
