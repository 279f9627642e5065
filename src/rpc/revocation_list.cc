#include "rpc/revocation_list.h"

#include "base/common/hash.h"

namespace shoal {

bool applies_to(const pb::Revocation& entry, const CredentialIdentity& credential) {
  return entry.name() == (entry.kind() == pb::Revocation::AUTHORITY ? credential.authority : credential.name);
}

std::string encode_content(const pb::Revocation& entry) {
  return fmt::format("shoalfs revocation kind={} is_revoked={} version={} name={}",
                     static_cast<int>(entry.kind()), entry.is_revoked(), entry.version(), entry.name());
}

bool RevocationList::is_changed_by(const pb::Revocation& entry) const {
  const auto stored = entries_.find({entry.kind(), entry.name()});
  return stored == entries_.end() || std::pair(entry.version(), entry.is_revoked()) >
                                         std::pair(stored->second.version(), stored->second.is_revoked());
}

bool RevocationList::merge_entry(const pb::Revocation& entry) {
  if (!is_changed_by(entry)) return false;
  const auto [position, is_new] = entries_.try_emplace({entry.kind(), entry.name()});
  if (!is_new) digest_ -= hash_bytes(encode_content(position->second));
  position->second = entry;
  digest_ += hash_bytes(encode_content(entry));
  return true;
}

bool RevocationList::merge_entries(const pb::RevocationList& list) {
  bool has_changed = false;
  for (const pb::Revocation& entry : list.entries()) has_changed |= merge_entry(entry);
  return has_changed;
}

Status RevocationList::check_credential(const CredentialIdentity& credential) const {
  if (get_entry(pb::Revocation::CREDENTIAL, credential.name).is_revoked())
    return make_error(ErrorCode::kAccessDenied, "credential {} is revoked", credential.name);
  if (get_entry(pb::Revocation::AUTHORITY, credential.authority).is_revoked()) {
    return make_error(ErrorCode::kAccessDenied, "authority {} of credential {} is revoked",
                      credential.authority, credential.name);
  }
  return {};
}

pb::Revocation RevocationList::get_entry(pb::Revocation::Kind kind, const std::string& name) const {
  if (const auto position = entries_.find({kind, name}); position != entries_.end()) return position->second;
  pb::Revocation entry;
  entry.set_kind(kind);
  entry.set_name(name);
  return entry;
}

pb::RevocationList RevocationList::get_entries() const {
  pb::RevocationList list;
  for (const auto& [key, entry] : entries_) *list.add_entries() = entry;
  return list;
}

pb::RevocationList RevocationList::get_changes(const RevocationList& previous) const {
  pb::RevocationList changes;
  for (const auto& [key, entry] : entries_) {
    const pb::Revocation previous_entry = previous.get_entry(entry.kind(), entry.name());
    if (entry.version() != previous_entry.version() || entry.is_revoked() != previous_entry.is_revoked())
      *changes.add_entries() = entry;
  }
  return changes;
}

}  // namespace shoal
