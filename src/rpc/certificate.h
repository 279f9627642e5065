// X.509 certificates and private keys, as owning OpenSSL handles.
// A certificate's subject is O=<authority name>, OU=<credential name>, CN=<role>. The OU is optional.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "rpc/transport.h"

namespace shoal {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

using PrivateKey = std::unique_ptr<EVP_PKEY, OpenSslDeleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, OpenSslDeleter<X509_free>>;

// Invariant: `key` belongs to the first certificate, and the last one is the authority's.
struct CertificateChain {
  PrivateKey key;
  std::vector<Certificate> certificates;
};

// The public part of an authority.
struct AuthorityKey {
  std::string name;
  std::shared_ptr<EVP_PKEY> public_key;
  bool requires_signed_revocations = true;  // False if its release did not sign revocations.
};

// Returns "<context>: <reason>" for the oldest OpenSSL error of this thread, and clears all of them.
Error make_openssl_error(ErrorCode code, std::string_view context);

Result<CertificateChain> create_authority_chain();
// Ignores identity.authority. The name may be empty. The certificate states the authority of
// `previous_chain`, unless that is null.
Result<CertificateChain> issue_chain(const CertificateChain& authority, const CredentialIdentity& identity,
                                     const CertificateChain* previous_chain = nullptr);
// Returns nothing unless `certificate` was issued with a previous chain.
std::optional<AuthorityKey> parse_previous_authority(const X509& certificate);
AuthorityKey get_authority_key(const CertificateChain& chain);

// In DER. The result is empty or null on a failure.
std::string encode_certificate(const X509& certificate);
Certificate decode_certificate(std::string_view der);

// Checks the invariant. Errors never quote `pem`.
Result<CertificateChain> decode_chain(std::string_view pem, std::size_t certificate_count);
Result<std::string> encode_chain(const CertificateChain& chain);

// A certificate without a name is named "<role>-<serial number>".
Result<CredentialIdentity> parse_identity(const X509& certificate);

}  // namespace shoal
