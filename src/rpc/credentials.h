// Cluster credentials. A certificate authority signs one certificate for each credential, and the
// certificate states a Role. A credential is one PEM text: private key, certificate, authority certificate.
// Both kinds of PEM text contain a private key: never log them.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"
#include "rpc/session_ticket.h"
#include "rpc/transport.h"

struct ssl_ctx_st;

namespace shoal {

// The names are "read-only-client", "root-squash-client", "client", "server" and "administrator".
std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view name);

// Returns the PEM text (private key, certificate) of a new cluster's certificate authority.
Result<std::string> create_authority();
// Returns the PEM text of a new credential.
Result<std::string> issue_credential(std::string_view authority_pem, Role role);

// Writes a new authority to `path` with mode 0600. Fails with kExists if `path` exists.
Status create_authority_file(const std::filesystem::path& path);
// Writes a new credential to `path` with mode 0600, replacing any file there.
Status issue_credential_file(const std::filesystem::path& authority_path, Role role,
                             const std::filesystem::path& path);

// A validated credential, configured for mutual TLS 1.3 in both directions.
// Thread safety: immutable. Copies share one OpenSSL context and may be used on any thread.
class TlsContext {
 public:
  static Result<TlsContext> load_file(const std::filesystem::path& credential_path);
  static Result<TlsContext> parse_credential(std::string_view credential_pem);

  [[nodiscard]] Role get_role() const { return role_; }
  // The same for all credentials of one authority.
  [[nodiscard]] std::string get_authority_name() const;
  [[nodiscard]] const TicketIssuer& get_ticket_issuer() const { return *ticket_issuer_; }
  [[nodiscard]] ssl_ctx_st* get_native_handle() const { return context_.get(); }

 private:
  TlsContext(std::shared_ptr<ssl_ctx_st> context, TicketIssuer ticket_issuer, Role role)
      : context_(std::move(context)),
        ticket_issuer_(std::make_shared<TicketIssuer>(std::move(ticket_issuer))),
        role_(role) {}

  std::shared_ptr<ssl_ctx_st> context_;
  std::shared_ptr<const TicketIssuer> ticket_issuer_;
  Role role_;
};

}  // namespace shoal
