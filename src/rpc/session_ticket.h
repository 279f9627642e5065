// Tickets, with which a process that has proven its credential once connects again without certificates.
// A ticket is an identity, which states the credential, and a TLS 1.3 pre-shared key, which is the HMAC of
// the identity under the issuer's secret. The secret is derived from the issuer's private key, so every
// server with that credential accepts the ticket and none stores anything. docs/security.md has the format.
// OpenSSL's own tickets contain the certificate, whose decoding is half the cost of a handshake.
// A ticket's key is a credential: never log it.
#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/common/result.h"
#include "rpc/transport.h"

namespace shoal {

struct SessionTicket {
  std::string identity;  // Sent in the clear.
  std::string key;
  // What a handshake with this ticket proves: to a server the holder, and to the holder the server.
  CredentialIdentity peer_credential;
};

// Thread safety: immutable.
class TicketIssuer {
 public:
  static Result<TicketIssuer> create(const EVP_PKEY& private_key);

  // Requires that the receiver has proven `credential`.
  [[nodiscard]] SessionTicket issue_ticket(const CredentialIdentity& credential) const;
  // Returns no value for a malformed identity or another issuer's. Anyone can state an identity: it is
  // proven only by a handshake with the returned key.
  [[nodiscard]] std::optional<SessionTicket> derive_ticket(std::string_view identity) const;

 private:
  explicit TicketIssuer(std::string_view private_key_der);

  std::string secret_;
  std::string issuer_id_;
};

}  // namespace shoal
