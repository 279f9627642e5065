// Cluster credentials. A certificate authority signs one certificate for each credential, and the
// certificate states a CredentialIdentity. A credential is one PEM text: private key, certificate, authority
// certificate. While the authority is being rotated, a credential of the previous authority follows it in the
// same text. Every such PEM text contains a private key: never log it.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "rpc/credential_identity.h"
#include "rpc/session_ticket.h"
#include "rpc/transport.h"

namespace shoal {

struct CertificateChain;

struct IssueOptions {
  std::string name;              // Empty: "<role>-<serial number>".
  std::int64_t expiry_time = 0;  // As in CredentialIdentity. Only for a client role.
};

// Returns the PEM text (private key, certificate) of a new certificate authority.
Result<std::string> create_authority();
// Returns the PEM text of a new credential.
Result<std::string> issue_credential(std::string_view authority_pem, Role role,
                                     const IssueOptions& options = {});
// Returns a credential of the given authority with the identity of `credential_pem`, followed by
// `credential_pem`.
Result<std::string> renew_credential(std::string_view authority_pem, std::string_view credential_pem);
// Returns a renewed credential without the one of the previous authority.
Result<std::string> prune_credential(std::string_view credential_pem);

Result<std::string> read_pem_file(const std::filesystem::path& path);
// Also checks the content.
Result<std::string> read_authority_file(const std::filesystem::path& path);
// The mode is 0600. Fails with kExists if `path` exists.
Status create_pem_file(const std::filesystem::path& path, std::string_view pem);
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
  // As load_file, with the result of read_pem_file(credential_path).
  static Result<TlsContext> parse_file_content(const std::filesystem::path& credential_path,
                                               std::string_view pem);
  static Result<TlsContext> parse_credential(std::string_view credential_pem);
  // Returns a copy of this context if the content of get_path() is unchanged.
  Result<TlsContext> reload_file() const;

  // True only for copies.
  bool operator==(const TlsContext&) const = default;

  // Absolute. Empty unless it was loaded from a regular file.
  [[nodiscard]] const std::filesystem::path& get_path() const;
  // The preferred one comes first. All have the same role.
  [[nodiscard]] const std::vector<CredentialIdentity>& get_identities() const;
  [[nodiscard]] const std::vector<CertificateChain>& get_chains() const;
  [[nodiscard]] const CredentialIdentity& get_identity() const { return get_identities().front(); }
  [[nodiscard]] Role get_role() const { return get_identity().role; }
  // The same for all credentials of one authority.
  [[nodiscard]] std::string get_authority_name() const { return get_identity().authority; }
  [[nodiscard]] bool has_authority(std::string_view authority) const;
  // During a handshake, has `session` present the first certificate whose authority the peer trusts.
  bool select_certificate(SSL* session) const;
  [[nodiscard]] const TicketIssuer& get_ticket_issuer() const;
  [[nodiscard]] SSL_CTX* get_native_handle() const;

 private:
  struct State;

  explicit TlsContext(std::shared_ptr<const State> state) : state_(std::move(state)) {}
  static Result<TlsContext> create(std::string_view credential_pem, std::filesystem::path path);

  std::shared_ptr<const State> state_;
};

}  // namespace shoal
