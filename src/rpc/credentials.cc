#include "rpc/credentials.h"

#include <fmt/ranges.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "common/escape.h"
#include "rpc/certificate.h"
#include "runtime/whole_file.h"

namespace shoal {
namespace {

// Indexed by Role.
constexpr auto kRoleNames = std::to_array<std::string_view>(
    {"read-only-client", "root-squash-client", "client", "server", "administrator"});

constexpr std::size_t kMaxPemFileSize = 64 * kKiB;
constexpr mode_t kSecretFileMode = 0600;

Error add_file_context(const Error& error, std::string_view kind, const std::filesystem::path& path) {
  return make_error(error.code, "invalid {} file {}: {}", kind, escape_name(path.native()),
                    error.to_string());
}

// Runs after OpenSSL's own checks. Every peer needs a role, and the accepting side the server role.
int verify_peer(int is_verified, X509_STORE_CTX* store) {
  if (is_verified == 0 || X509_STORE_CTX_get_error_depth(store) != 0) return is_verified;
  const auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const Result<Role> role = parse_role(get_common_name(*X509_STORE_CTX_get_current_cert(store)));
  if (role && (SSL_is_server(session) == 1 || *role == Role::kServer)) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_INVALID_PURPOSE);
  return 0;
}

bool configure_context(SSL_CTX* context, const CertificateChain& chain) {
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_peer);
  SSL_CTX_set_verify_depth(context, 0);
  SSL_CTX_set_max_cert_list(context, 4 * kKiB);
  // An idle connection holds no record buffers. The peer has the authority certificate, so it is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  return SSL_CTX_set_num_tickets(context, 0) == 1 &&
         SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME) == 1 &&
         SSL_CTX_use_certificate(context, chain.certificates.front().get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, chain.key.get()) == 1 &&
         X509_STORE_add_cert(SSL_CTX_get_cert_store(context), chain.certificates.back().get()) == 1;
}

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto* position = std::ranges::find(kRoleNames, name);
  if (position == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown role \"{}\": expected one of {}",
                      escape_name(name), fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(position - kRoleNames.begin());
}

Result<std::string> create_authority() {
  SHOAL_ASSIGN(const CertificateChain authority, create_authority_chain());
  return encode_chain(authority);
}

Result<std::string> issue_credential(std::string_view authority_pem, Role role) {
  SHOAL_ASSIGN(const CertificateChain authority, decode_chain(authority_pem, 1));
  SHOAL_ASSIGN(const CertificateChain credential, issue_chain(authority, get_role_name(role)));
  return encode_chain(credential);
}

Status create_authority_file(const std::filesystem::path& path) {
  SHOAL_ASSIGN(const std::string pem, create_authority());
  return write_whole_file(path, pem, kSecretFileMode, ExistingFile::kRefuse);
}

Status issue_credential_file(const std::filesystem::path& authority_path, Role role,
                             const std::filesystem::path& path) {
  SHOAL_ASSIGN(const std::string authority_pem, read_whole_file(authority_path, kMaxPemFileSize));
  if (std::error_code ignored; std::filesystem::equivalent(authority_path, path, ignored)) {
    return make_error(ErrorCode::kInvalidArgument, "output file {} is the authority file",
                      escape_name(path.native()));
  }
  const Result<std::string> pem = issue_credential(authority_pem, role);
  if (!pem) return add_file_context(pem.error(), "authority", authority_path);
  return write_whole_file(path, *pem, kSecretFileMode);
}

std::string TlsContext::get_authority_name() const {
  return get_organization(*SSL_CTX_get0_certificate(context_.get()));
}

Result<TlsContext> TlsContext::load_file(const std::filesystem::path& credential_path) {
  SHOAL_ASSIGN(const std::string pem, read_whole_file(credential_path, kMaxPemFileSize));
  Result<TlsContext> context = parse_credential(pem);
  if (!context) return add_file_context(context.error(), "credential", credential_path);
  return context;
}

Result<TlsContext> TlsContext::parse_credential(std::string_view credential_pem) {
  SHOAL_ASSIGN(const CertificateChain chain, decode_chain(credential_pem, 2));
  SHOAL_ASSIGN(const Role role, parse_role(get_common_name(*chain.certificates.front())));
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context || !configure_context(context.get(), chain)) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "configure TLS");
  }
  SHOAL_ASSIGN(TicketIssuer ticket_issuer, TicketIssuer::create(*chain.key));
  return TlsContext(std::move(context), std::move(ticket_issuer), role);
}

}  // namespace shoal
