#include "rpc/session_ticket.h"

#include <openssl/rand.h>

#include "proto/credentials.pb.h"
#include "rpc/certificate.h"
#include "rpc/credential_identity.h"

namespace shoal {
namespace {

// An identity is the issuer id, a nonce, and the holder's pb::CredentialIdentity.
constexpr std::size_t kIssuerIdSize = 16;
constexpr std::size_t kNonceSize = 16;
constexpr std::size_t kCredentialOffset = kIssuerIdSize + kNonceSize;
constexpr std::size_t kKeySize = 32;

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(kKeySize, '\0');
  SHOAL_CHECK(EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, key.data(), key.size(),
                        reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                        reinterpret_cast<unsigned char*>(digest.data()), digest.size(), nullptr) != nullptr);
  return digest;
}

}  // namespace

Result<TicketIssuer> TicketIssuer::create(const EVP_PKEY& private_key) {
  unsigned char* der = nullptr;
  const int size = i2d_PrivateKey(&private_key, &der);
  if (size <= 0) return make_openssl_error(ErrorCode::kInvalidArgument, "encode the private key");
  TicketIssuer issuer(std::string_view(reinterpret_cast<const char*>(der), size));
  OPENSSL_clear_free(der, size);
  return issuer;
}

// Both are HKDF-Extract of the private key, with different salts.
TicketIssuer::TicketIssuer(std::string_view private_key_der)
    : secret_(compute_hmac("shoalfs ticket secret 1", private_key_der)),
      issuer_id_(compute_hmac("shoalfs ticket issuer 1", private_key_der), 0, kIssuerIdSize) {}

SessionTicket TicketIssuer::issue_ticket(const CredentialIdentity& credential) const {
  std::string nonce(kNonceSize, '\0');
  SHOAL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(nonce.data()), kNonceSize) == 1);
  return *derive_ticket(issuer_id_ + nonce + encode_identity(credential).SerializeAsString());
}

std::optional<SessionTicket> TicketIssuer::derive_ticket(std::string_view identity) const {
  pb::CredentialIdentity encoded;
  if (!identity.starts_with(issuer_id_) || identity.size() <= kCredentialOffset ||
      !encoded.ParseFromString(std::string(identity.substr(kCredentialOffset)))) {
    return std::nullopt;
  }
  Result<CredentialIdentity> credential = decode_identity(encoded);
  if (!credential) return std::nullopt;
  return SessionTicket{std::string(identity), compute_hmac(secret_, identity), *std::move(credential)};
}

}  // namespace shoal
