#include "rpc/session_ticket.h"

#include <openssl/rand.h>

#include "rpc/certificate.h"

namespace shoal {
namespace {

// An identity is the issuer id, the role in one byte, and a nonce.
constexpr std::size_t kIssuerIdSize = 16;
constexpr std::size_t kNonceSize = 16;
constexpr std::size_t kIdentitySize = kIssuerIdSize + 1 + kNonceSize;
constexpr std::size_t kKeySize = 32;

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(kKeySize, '\0');
  SHOAL_CHECK(EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, key.data(), key.size(),
                        reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                        reinterpret_cast<unsigned char*>(digest.data()), digest.size(), nullptr) != nullptr);
  return digest;
}

std::optional<Role> parse_identity_role(std::string_view identity) {
  if (identity.size() != kIdentitySize) return std::nullopt;
  const auto role = static_cast<Role>(identity[kIssuerIdSize]);
  return role <= Role::kAdministrator ? std::optional(role) : std::nullopt;
}

}  // namespace

std::string encode_ticket(const SessionTicket& ticket) { return ticket.identity + ticket.key; }

std::optional<SessionTicket> decode_ticket(std::string_view bytes) {
  const std::string_view identity = bytes.substr(0, kIdentitySize);
  const std::optional<Role> role = parse_identity_role(identity);
  if (!role || bytes.size() != kIdentitySize + kKeySize) return std::nullopt;
  return SessionTicket{std::string(identity), std::string(bytes.substr(kIdentitySize)), *role};
}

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

SessionTicket TicketIssuer::issue_ticket(Role role) const {
  std::string nonce(kNonceSize, '\0');
  SHOAL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(nonce.data()), kNonceSize) == 1);
  return *derive_ticket(issuer_id_ + static_cast<char>(role) + nonce);
}

std::optional<SessionTicket> TicketIssuer::derive_ticket(std::string_view identity) const {
  const std::optional<Role> role = parse_identity_role(identity);
  if (!role || !identity.starts_with(issuer_id_)) return std::nullopt;
  return SessionTicket{std::string(identity), compute_hmac(secret_, identity), *role};
}

}  // namespace shoal
