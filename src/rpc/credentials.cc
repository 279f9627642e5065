#include "rpc/credentials.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <cerrno>

#include "base/common/escape.h"
#include "base/common/hash.h"
#include "base/runtime/whole_file.h"
#include "rpc/aes_gcm_provider.h"
#include "rpc/certificate.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxPemFileSize = 64 * kKiB;
constexpr mode_t kSecretFileMode = 0600;

Error add_file_context(const Error& error, std::string_view kind, const std::filesystem::path& path) {
  return make_error(error.code, "invalid {} file {}: {}", kind, escape_name(path.native()),
                    error.to_string());
}

// Runs after OpenSSL's own checks. Every peer needs a role, and the accepting side the server role.
int verify_peer(int is_verified, X509_STORE_CTX* store) {
  // OpenSSL reports a key that it had no memory to decode as a defect of the certificate.
  if (is_verified == 0 && errno == ENOMEM) X509_STORE_CTX_set_error(store, X509_V_ERR_OUT_OF_MEM);
  if (is_verified == 0 || X509_STORE_CTX_get_error_depth(store) != 0) return is_verified;
  const auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const Result<CredentialIdentity> peer = parse_identity(*X509_STORE_CTX_get_current_cert(store));
  if (peer && (SSL_is_server(session) == 1 || peer->role == Role::kServer)) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_INVALID_PURPOSE);
  return 0;
}

// Returns the credential's chain, and the chain of the previous authority if there is one.
Result<std::vector<CertificateChain>> decode_credential_chains(std::string_view pem) {
  constexpr std::string_view kKeyStart = "-----BEGIN PRIVATE KEY-----";
  const std::size_t second_key_offset = pem.find(kKeyStart, pem.find(kKeyStart) + 1);
  std::vector<CertificateChain> chains;
  SHOAL_ASSIGN(chains.emplace_back(), decode_chain(pem.substr(0, second_key_offset), 2));
  if (second_key_offset != std::string_view::npos) {
    SHOAL_ASSIGN(chains.emplace_back(), decode_chain(pem.substr(second_key_offset), 2));
  }
  return chains;
}

bool configure_context(SSL_CTX* context, const std::vector<CertificateChain>& chains) {
  // The names of the trusted authorities are sent to the peer, which selects its certificate by them.
  const auto trust_authority = [context](const CertificateChain& chain) {
    X509* authority = chain.certificates.back().get();
    return X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority) == 1 &&
           SSL_CTX_add1_to_CA_list(context, authority) == 1;
  };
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
         SSL_CTX_use_certificate(context, chains.front().certificates.front().get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, chains.front().key.get()) == 1 &&
         std::ranges::all_of(chains, trust_authority);
}

bool is_trusted_by_peer(const SSL* session, const X509& certificate) {
  const STACK_OF(X509_NAME)* authorities = SSL_get0_peer_CA_list(session);
  for (int index = 0; index < sk_X509_NAME_num(authorities); ++index) {
    if (X509_NAME_cmp(sk_X509_NAME_value(authorities, index), X509_get_issuer_name(&certificate)) == 0)
      return true;
  }
  return false;
}

}  // namespace

Result<std::string> create_authority() {
  SHOAL_ASSIGN(const CertificateChain authority, create_authority_chain());
  return encode_chain(authority);
}

Result<std::string> issue_credential(std::string_view authority_pem, Role role, const IssueOptions& options) {
  if (!options.name.empty()) SHOAL_TRY(validate_credential_name(options.name));
  if (options.expiry_time != 0 && !is_client_role(role)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a credential with the role {} cannot expire, because a wrong clock would then stop the cluster",
        get_role_name(role));
  }
  SHOAL_ASSIGN(const CertificateChain authority, decode_chain(authority_pem, 1));
  SHOAL_ASSIGN(
      const CertificateChain credential,
      issue_chain(authority, {.role = role, .name = options.name, .expiry_time = options.expiry_time}));
  return encode_chain(credential);
}

Result<std::string> renew_credential(std::string_view authority_pem, std::string_view credential_pem) {
  SHOAL_ASSIGN(const std::vector<CertificateChain> chains, decode_credential_chains(credential_pem));
  if (chains.size() > 1) {
    return Error{
        ErrorCode::kInvalidArgument,
        "the credential already has two authorities. Finish that rotation with `shoal credentials prune`"};
  }
  SHOAL_ASSIGN(const CredentialIdentity identity, parse_identity(*chains.front().certificates.front()));
  SHOAL_ASSIGN(const CertificateChain authority, decode_chain(authority_pem, 1));
  SHOAL_ASSIGN(const CertificateChain renewed_chain, issue_chain(authority, identity, &chains.front()));
  SHOAL_ASSIGN(std::string pem, encode_chain(renewed_chain));
  SHOAL_ASSIGN(const std::string previous_pem, encode_chain(chains.front()));
  pem += previous_pem;
  SHOAL_TRY(TlsContext::parse_credential(pem));
  return pem;
}

Result<std::string> prune_credential(std::string_view credential_pem) {
  SHOAL_ASSIGN(const std::vector<CertificateChain> chains, decode_credential_chains(credential_pem));
  if (chains.size() == 1) return Error{ErrorCode::kInvalidArgument, "the credential has only one authority"};
  return encode_chain(chains.front());
}

Result<std::string> read_pem_file(const std::filesystem::path& path) {
  return read_whole_file(path, kMaxPemFileSize);
}

Result<std::string> read_authority_file(const std::filesystem::path& path) {
  SHOAL_ASSIGN(std::string pem, read_pem_file(path));
  if (const auto chain = decode_chain(pem, 1); !chain)
    return add_file_context(chain.error(), "authority", path);
  return pem;
}

Status create_pem_file(const std::filesystem::path& path, std::string_view pem) {
  return write_whole_file(path, pem, kSecretFileMode, ExistingFile::kRefuse);
}

Status create_authority_file(const std::filesystem::path& path) {
  SHOAL_ASSIGN(const std::string pem, create_authority());
  return create_pem_file(path, pem);
}

Status issue_credential_file(const std::filesystem::path& authority_path, Role role,
                             const std::filesystem::path& path) {
  SHOAL_ASSIGN(const std::string authority_pem, read_authority_file(authority_path));
  if (std::error_code ignored; std::filesystem::equivalent(authority_path, path, ignored)) {
    return make_error(ErrorCode::kInvalidArgument, "output file {} is the authority file",
                      escape_name(path.native()));
  }
  SHOAL_ASSIGN(const std::string pem, issue_credential(authority_pem, role));
  return write_whole_file(path, pem, kSecretFileMode);
}

struct TlsContext::State {
  std::unique_ptr<SSL_CTX, OpenSslDeleter<SSL_CTX_free>> context;
  std::vector<CertificateChain> chains;
  std::vector<CredentialIdentity> identities;  // One for each chain.
  TicketIssuer ticket_issuer;
  std::filesystem::path path;
  std::uint64_t pem_hash = 0;
};

Result<TlsContext> TlsContext::load_file(const std::filesystem::path& credential_path) {
  SHOAL_ASSIGN(const std::string pem, read_pem_file(credential_path));
  return parse_file_content(credential_path, pem);
}

Result<TlsContext> TlsContext::parse_file_content(const std::filesystem::path& credential_path,
                                                  std::string_view pem) {
  std::error_code ignored;
  // A pipe cannot be read again.
  const bool is_regular = std::filesystem::is_regular_file(credential_path, ignored);
  Result<TlsContext> context =
      create(pem, is_regular ? std::filesystem::absolute(credential_path, ignored) : "");
  if (!context) return add_file_context(context.error(), "credential", credential_path);
  return context;
}

Result<TlsContext> TlsContext::parse_credential(std::string_view credential_pem) {
  return create(credential_pem, {});
}

Result<TlsContext> TlsContext::reload_file() const {
  SHOAL_ASSIGN(const std::string pem, read_pem_file(state_->path));
  return hash_bytes(pem) == state_->pem_hash ? *this : create(pem, state_->path);
}

Result<TlsContext> TlsContext::create(std::string_view credential_pem, std::filesystem::path path) {
  SHOAL_ASSIGN(std::vector<CertificateChain> chains, decode_credential_chains(credential_pem));
  std::vector<CredentialIdentity> identities;
  for (const CertificateChain& chain : chains) {
    SHOAL_ASSIGN(identities.emplace_back(), parse_identity(*chain.certificates.front()));
  }
  if (identities.front().role != identities.back().role) {
    return make_error(ErrorCode::kInvalidArgument, "the certificates have different roles: {} and {}",
                      get_role_name(identities.front().role), get_role_name(identities.back().role));
  }
  if (identities.size() > 1 && identities.front().authority == identities.back().authority) {
    return make_error(ErrorCode::kInvalidArgument, "the new and the previous authority are both {}",
                      identities.front().authority);
  }
  std::unique_ptr<SSL_CTX, OpenSslDeleter<SSL_CTX_free>> context(
      SSL_CTX_new_ex(get_tls_library_context(), kTlsPropertyQuery, TLS_method()));
  if (!context || !configure_context(context.get(), chains)) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "configure TLS");
  }
  SHOAL_ASSIGN(TicketIssuer ticket_issuer, TicketIssuer::create(*chains.front().key));
  return TlsContext(std::make_shared<const State>(State{std::move(context), std::move(chains),
                                                        std::move(identities), std::move(ticket_issuer),
                                                        std::move(path), hash_bytes(credential_pem)}));
}

const std::filesystem::path& TlsContext::get_path() const { return state_->path; }

const std::vector<CredentialIdentity>& TlsContext::get_identities() const { return state_->identities; }

const std::vector<CertificateChain>& TlsContext::get_chains() const { return state_->chains; }

bool TlsContext::has_authority(std::string_view authority) const {
  return std::ranges::count(state_->identities, authority, &CredentialIdentity::authority) > 0;
}

bool TlsContext::select_certificate(SSL* session) const {
  const CertificateChain& previous = state_->chains.back();
  return state_->chains.size() == 1 ||
         is_trusted_by_peer(session, *state_->chains.front().certificates.front()) ||
         SSL_use_cert_and_key(session, previous.certificates.front().get(), previous.key.get(), nullptr, 1) ==
             1;
}

const TicketIssuer& TlsContext::get_ticket_issuer() const { return state_->ticket_issuer; }

SSL_CTX* TlsContext::get_native_handle() const { return state_->context.get(); }

}  // namespace shoal
