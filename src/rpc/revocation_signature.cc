#include "rpc/revocation_signature.h"

#include <openssl/err.h>

#include <algorithm>

namespace shoal {
namespace {

using DigestContext = std::unique_ptr<EVP_MD_CTX, OpenSslDeleter<EVP_MD_CTX_free>>;

const unsigned char* to_bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* to_mutable_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

bool create_signature(const CertificateChain& chain, const std::string& content,
                      pb::Revocation::Signature& signature) {
  signature.set_certificate(encode_certificate(*chain.certificates.front()));
  std::size_t size = EVP_PKEY_get_size(chain.key.get());
  std::string value(size, '\0');
  const DigestContext context(EVP_MD_CTX_new());
  const bool is_signed =
      context && !signature.certificate().empty() &&
      EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, chain.key.get()) == 1 &&
      EVP_DigestSign(context.get(), to_mutable_bytes(value), &size, to_bytes(content), content.size()) == 1;
  signature.set_value(value.substr(0, size));
  return is_signed;
}

// Parses and verifies each signer's certificate once.
class SignatureVerifier {
 public:
  explicit SignatureVerifier(std::vector<AuthorityKey> authorities) : authorities_(std::move(authorities)) {}

  bool is_authentic(const pb::Revocation& entry) {
    return !std::ranges::all_of(authorities_, &AuthorityKey::requires_signed_revocations) ||
           has_valid_signature(entry);
  }

  bool has_valid_signature(const pb::Revocation& entry) {
    const std::string content = encode_content(entry);
    const bool is_valid = std::ranges::any_of(entry.signatures(), [&](const auto& signature) {
      const auto [position, is_new] = signers_.try_emplace(signature.certificate());
      Certificate& signer = position->second;
      if (is_new) signer = decode_administrator(signature.certificate());
      const DigestContext context(EVP_MD_CTX_new());
      return signer && context &&
             EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                                  X509_get0_pubkey(signer.get())) == 1 &&
             EVP_DigestVerify(context.get(), to_bytes(signature.value()), signature.value().size(),
                              to_bytes(content), content.size()) == 1;
    });
    ERR_clear_error();
    return is_valid;
  }

 private:
  // Returns null unless `der` is the certificate of an administrator of a trusted authority.
  [[nodiscard]] Certificate decode_administrator(const std::string& der) const {
    Certificate certificate = decode_certificate(der);
    if (!certificate || !is_issued_by(*certificate, authorities_)) return nullptr;
    const Result<CredentialIdentity> identity = parse_identity(*certificate);
    if (!identity || identity->role != Role::kAdministrator) return nullptr;
    return certificate;
  }

  std::vector<AuthorityKey> authorities_;
  std::map<std::string, Certificate> signers_;
};

}  // namespace

std::vector<AuthorityKey> list_authority_keys(const TlsContext& credential) {
  std::vector<AuthorityKey> authorities;
  std::ranges::transform(credential.get_chains(), std::back_inserter(authorities), get_authority_key);
  return authorities;
}

bool is_issued_by(X509& certificate, std::span<const AuthorityKey> authorities) {
  const bool is_issued = std::ranges::any_of(authorities, [&](const AuthorityKey& authority) {
    return X509_verify(&certificate, authority.public_key.get()) == 1;
  });
  ERR_clear_error();
  return is_issued;
}

Status sign_revocation(const TlsContext& signer, pb::Revocation& entry) {
  entry.clear_signatures();
  for (const CertificateChain& chain : signer.get_chains()) {
    if (!create_signature(chain, encode_content(entry), *entry.add_signatures()))
      return make_openssl_error(ErrorCode::kIo, "sign the revocation");
  }
  return {};
}

bool has_preferred_signature(const TlsContext& verifier, const pb::Revocation& entry) {
  return SignatureVerifier(std::vector{get_authority_key(verifier.get_chains().front())})
      .has_valid_signature(entry);
}

bool is_authentic(const TlsContext& verifier, const pb::Revocation& entry) {
  return SignatureVerifier(list_authority_keys(verifier)).is_authentic(entry);
}

pb::RevocationList select_authentic_changes(std::vector<AuthorityKey> authorities,
                                            const RevocationList& known, const pb::RevocationList& received) {
  SignatureVerifier signature_verifier(std::move(authorities));
  pb::RevocationList changes;
  for (const pb::Revocation& entry : received.entries()) {
    if (known.is_changed_by(entry) && signature_verifier.is_authentic(entry)) *changes.add_entries() = entry;
  }
  return changes;
}

pb::RevocationList select_common_entries(std::span<const pb::RevocationList> lists,
                                         std::size_t min_holder_count) {
  std::map<std::string, std::size_t> holder_counts;
  pb::RevocationList selected;
  for (const pb::RevocationList& list : lists) {
    RevocationList deduplicated;
    deduplicated.merge_entries(list);
    for (const pb::RevocationList held = deduplicated.get_entries(); const auto& entry : held.entries()) {
      if (++holder_counts[encode_content(entry)] == min_holder_count) *selected.add_entries() = entry;
    }
  }
  return selected;
}

pb::RevocationList select_revoked_entries(const pb::RevocationList& list) {
  pb::RevocationList selected;
  for (const pb::Revocation& entry : list.entries()) {
    if (entry.is_revoked()) *selected.add_entries() = entry;
  }
  return selected;
}

}  // namespace shoal
