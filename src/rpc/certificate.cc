#include "rpc/certificate.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>
#include <ctime>
#include <span>
#include <sstream>

#include "rpc/credential_identity.h"

namespace shoal {
namespace {

using Bio = std::unique_ptr<BIO, OpenSslDeleter<BIO_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, OpenSslDeleter<X509_EXTENSION_free>>;

// Only a client's certificate can expire, so that no clock error can stop a cluster.
constexpr const char* kNotBefore = "20000101000000Z";
constexpr const char* kNotAfter = "99991231235959Z";
constexpr int kNoExpiryYear = 9999;
// Its presence in an authority's certificate makes signatures of revocations mandatory.
constexpr int kSignedRevocationsExtension = NID_netscape_comment;
// In a renewed certificate: "<name> <requires_signed_revocations, 0 or 1> <public key, DER in base64>".
constexpr int kPreviousAuthorityExtension = NID_netscape_comment;

std::uint64_t generate_secure_random() {
  std::uint64_t value = 0;
  SHOAL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
  return value;
}

std::string get_name_field(X509_NAME* name, int field_id) {
  std::array<char, 65> text{};
  X509_NAME_get_text_by_NID(name, field_id, text.data(), text.size());
  return text.data();
}

bool add_subject_field(X509& certificate, int field_id, std::string_view text) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

bool add_extension(X509& certificate, int extension_id, const char* value) {
  const Extension extension(X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value));
  return extension && X509_add_ext(&certificate, extension.get(), -1) == 1;
}

std::string encode_authority_key(const AuthorityKey& authority) {
  std::string der(std::max(i2d_PUBKEY(authority.public_key.get(), nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(der.data());
  SHOAL_CHECK(!der.empty() && i2d_PUBKEY(authority.public_key.get(), &output) > 0);
  return fmt::format("{} {:d} {}", authority.name, authority.requires_signed_revocations,
                     absl::Base64Escape(der));
}

// Creates a key and its certificate, which is a self-signed authority if `authority` is null.
Result<CertificateChain> create_chain(std::string_view organization, std::string_view common_name,
                                      const CertificateChain* authority, std::string_view unit = {},
                                      std::int64_t expiry_time = 0,
                                      const CertificateChain* previous_chain = nullptr) {
  CertificateChain chain{.key = PrivateKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  X509* certificate = chain.certificates.emplace_back(X509_new()).get();
  const CertificateChain& issuer = authority != nullptr ? *authority : chain;
  const bool is_created =
      chain.key && certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_secure_random()) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kNotBefore) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kNotAfter) == 1 &&
      (expiry_time == 0 || ASN1_TIME_set(X509_getm_notAfter(certificate), expiry_time) != nullptr) &&
      add_subject_field(*certificate, NID_organizationName, organization) &&
      (unit.empty() || add_subject_field(*certificate, NID_organizationalUnitName, unit)) &&
      add_subject_field(*certificate, NID_commonName, common_name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificates.front().get())) == 1 &&
      X509_set_pubkey(certificate, chain.key.get()) == 1 &&
      add_extension(*certificate, NID_basic_constraints,
                    authority != nullptr ? "critical,CA:FALSE" : "critical,CA:TRUE,pathlen:0") &&
      add_extension(*certificate, NID_key_usage,
                    authority != nullptr ? "critical,digitalSignature" : "critical,keyCertSign") &&
      (authority != nullptr ||
       add_extension(*certificate, kSignedRevocationsExtension, "signed revocations")) &&
      (previous_chain == nullptr ||
       add_extension(*certificate, kPreviousAuthorityExtension,
                     encode_authority_key(get_authority_key(*previous_chain)).c_str())) &&
      X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
  if (!is_created) return make_openssl_error(ErrorCode::kIo, "create certificate");
  return chain;
}

// Without this callback, OpenSSL prompts on the terminal for the passphrase of an encrypted key.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) { return -1; }

Bio open_memory(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Status check_chain(const CertificateChain& chain) {
  X509* certificate = chain.certificates.front().get();
  X509* authority = chain.certificates.back().get();
  if (X509_check_private_key(certificate, chain.key.get()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "the private key does not match the certificate");
  }
  if (X509_check_ca(authority) != 1 || X509_verify(certificate, X509_get0_pubkey(authority)) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "the certificate is not signed by the authority");
  }
  return {};
}

}  // namespace

Error make_openssl_error(ErrorCode code, std::string_view context) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? make_error(code, "{}: {}", context, reason) : Error{code, std::string(context)};
}

Result<CertificateChain> create_authority_chain() {
  return create_chain(fmt::format("shoalfs-{:016x}", generate_secure_random()), "authority", nullptr);
}

AuthorityKey get_authority_key(const CertificateChain& chain) {
  X509* authority = chain.certificates.back().get();
  return {get_name_field(X509_get_subject_name(authority), NID_organizationName),
          {X509_get_pubkey(authority), EVP_PKEY_free},
          X509_get_ext_by_NID(authority, kSignedRevocationsExtension, -1) >= 0};
}

std::optional<AuthorityKey> parse_previous_authority(const X509& certificate) {
  const std::unique_ptr<ASN1_STRING, OpenSslDeleter<ASN1_STRING_free>> extension(static_cast<ASN1_STRING*>(
      X509_get_ext_d2i(&certificate, kPreviousAuthorityExtension, nullptr, nullptr)));
  if (!extension) return std::nullopt;
  std::istringstream fields(std::string(reinterpret_cast<const char*>(ASN1_STRING_get0_data(extension.get())),
                                        ASN1_STRING_length(extension.get())));
  AuthorityKey authority;
  std::string base64;
  std::string der;
  if (!(fields >> authority.name >> authority.requires_signed_revocations >> base64) ||
      !absl::Base64Unescape(base64, &der))
    return std::nullopt;
  const auto* input = reinterpret_cast<const unsigned char*>(der.data());
  authority.public_key = {d2i_PUBKEY(nullptr, &input, std::ssize(der)), EVP_PKEY_free};
  return authority.public_key ? std::optional(authority) : std::nullopt;
}

std::string encode_certificate(const X509& certificate) {
  std::string der(std::max(i2d_X509(&certificate, nullptr), 0), '\0');
  auto* output = reinterpret_cast<unsigned char*>(der.data());
  return !der.empty() && i2d_X509(&certificate, &output) > 0 ? der : "";
}

Certificate decode_certificate(std::string_view der) {
  const auto* input = reinterpret_cast<const unsigned char*>(der.data());
  return Certificate(d2i_X509(nullptr, &input, std::ssize(der)));
}

Result<CertificateChain> issue_chain(const CertificateChain& authority, const CredentialIdentity& identity,
                                     const CertificateChain* previous_chain) {
  SHOAL_ASSIGN(CertificateChain chain,
               create_chain(get_authority_key(authority).name, get_role_name(identity.role), &authority,
                            identity.name, identity.expiry_time, previous_chain));
  chain.certificates.emplace_back(X509_dup(authority.certificates.front().get()));
  return chain;
}

Result<CertificateChain> decode_chain(std::string_view pem, std::size_t certificate_count) {
  CertificateChain chain;
  chain.key.reset(PEM_read_bio_PrivateKey(open_memory(pem).get(), nullptr, refuse_passphrase, nullptr));
  const Bio input = open_memory(pem);
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    chain.certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  if (!chain.key) return make_error(ErrorCode::kInvalidArgument, "found no unencrypted PEM private key");
  if (chain.certificates.size() != certificate_count) {
    return make_error(ErrorCode::kInvalidArgument, "found {} PEM certificates, expected {}",
                      chain.certificates.size(), certificate_count);
  }
  SHOAL_TRY(check_chain(chain));
  return chain;
}

Result<std::string> encode_chain(const CertificateChain& chain) {
  const Bio output(BIO_new(BIO_s_mem()));
  bool is_encoded =
      PEM_write_bio_PrivateKey(output.get(), chain.key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1;
  for (const Certificate& certificate : chain.certificates) {
    is_encoded = is_encoded && PEM_write_bio_X509(output.get(), certificate.get()) == 1;
  }
  if (!is_encoded) return make_openssl_error(ErrorCode::kIo, "encode PEM");
  char* text = nullptr;
  const auto size = BIO_get_mem_data(output.get(), &text);
  return std::string(text, size);
}

Result<CredentialIdentity> parse_identity(const X509& certificate) {
  X509_NAME* subject = X509_get_subject_name(&certificate);
  // Verification checks the issuer's name. The subject could state any organization.
  CredentialIdentity identity{
      .name = get_name_field(subject, NID_organizationalUnitName),
      .authority = get_name_field(X509_get_issuer_name(&certificate), NID_organizationName)};
  SHOAL_ASSIGN(identity.role, parse_role(get_name_field(subject, NID_commonName)));
  if (identity.name.empty()) {
    const ASN1_INTEGER* serial = X509_get0_serialNumber(&certificate);
    const std::span bytes(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial));
    identity.name = fmt::format("{}-{:02x}", get_role_name(identity.role), fmt::join(bytes, ""));
  }
  SHOAL_TRY(validate_credential_name(identity.name));
  SHOAL_TRY(validate_credential_name(identity.authority));
  std::tm not_after{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &not_after) != 1)
    return make_openssl_error(ErrorCode::kInvalidArgument, "malformed expiry time");
  if (is_client_role(identity.role) && not_after.tm_year + 1900 < kNoExpiryYear)
    identity.expiry_time = ::timegm(&not_after);
  return identity;
}

}  // namespace shoal
