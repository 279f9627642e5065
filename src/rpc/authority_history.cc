#include "rpc/authority_history.h"

#include <algorithm>

#include "rpc/revocation_signature.h"

namespace shoal {

void AuthorityHistory::load_certificates(const pb::RevocationList& list) {
  for (const std::string& der : list.renewed_certificates()) add_rotation(decode_certificate(der));
}

void AuthorityHistory::export_certificates(pb::RevocationList& list) const {
  for (const Rotation& rotation : rotations_)
    list.add_renewed_certificates(encode_certificate(*rotation.renewed_certificate));
}

void AuthorityHistory::add_own_certificates(const TlsContext& credential) {
  for (const CertificateChain& chain : credential.get_chains())
    add_rotation(Certificate(X509_dup(chain.certificates.front().get())));
}

void AuthorityHistory::merge_certificates(const TlsContext& credential, const RevocationList& known,
                                          const pb::RevocationList& received) {
  add_own_certificates(credential);
  // Each pass reaches one earlier authority.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    const std::vector<AuthorityKey> authorities = list_authorities(credential, known);
    for (const std::string& der : received.renewed_certificates()) {
      if (Certificate certificate = decode_certificate(der);
          certificate && is_issued_by(*certificate, authorities))
        has_changed |= add_rotation(std::move(certificate));
    }
  }
}

std::vector<AuthorityKey> AuthorityHistory::list_authorities(const TlsContext& credential,
                                                             const RevocationList& known) const {
  std::vector<AuthorityKey> authorities = list_authority_keys(credential);
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const auto& [certificate, previous] : rotations_) {
      if (std::ranges::count(authorities, previous.name, &AuthorityKey::name) > 0 ||
          known.get_entry(pb::Revocation::AUTHORITY, previous.name).is_revoked() ||
          !is_issued_by(*certificate, authorities))
        continue;
      authorities.push_back(previous);
      has_changed = true;
    }
  }
  return authorities;
}

bool AuthorityHistory::add_rotation(Certificate certificate) {
  std::optional<AuthorityKey> previous = certificate ? parse_previous_authority(*certificate) : std::nullopt;
  if (!previous) return false;
  for (const Rotation& rotation : rotations_) {
    if (rotation.previous_authority.name == previous->name &&
        X509_issuer_name_cmp(rotation.renewed_certificate.get(), certificate.get()) == 0)
      return false;
  }
  rotations_.push_back({std::move(certificate), *std::move(previous)});
  return true;
}

}  // namespace shoal
