#include "rpc/tls_session.h"

#include <openssl/err.h>

#include <array>
#include <cerrno>

#include "proto/credentials.pb.h"

namespace shoal {
namespace {

// Whether the peer sent an alert that rejects this side's certificate, or presented no certificate.
bool is_credential_failure(int reason) {
  return reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE ||
         reason == SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR ||
         reason == SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED ||
         reason == SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE;
}

// OpenSSL accepts a pre-shared key in place of a certificate only within a named context.
constexpr std::array<unsigned char, 5> kSessionIdContext = {'s', 'h', 'o', 'a', 'l'};

// Returns a session that holds a pre-shared key, and the credential of a peer that proves that it has the
// key. Returns null if memory has run out, or OpenSSL's cleanup has begun. The latter must not be a fatal
// error, since the library's exit handler cannot join the threads of a failed client.
SSL_SESSION* create_ticket_session(SSL* ssl, const SessionTicket& ticket) {
  const std::string& key = ticket.key;
  const std::string peer = encode_identity(ticket.peer_credential).SerializeAsString();
  constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  if (session != nullptr &&
      SSL_SESSION_set1_master_key(session, reinterpret_cast<const unsigned char*>(key.data()), key.size()) ==
          1 &&
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1 &&
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1 &&
      SSL_SESSION_set1_id_context(session, kSessionIdContext.data(), kSessionIdContext.size()) == 1 &&
      SSL_SESSION_set1_ticket_appdata(session, peer.data(), peer.size()) == 1) {
    return session;
  }
  SSL_SESSION_free(session);
  return nullptr;
}

Result<CredentialIdentity> get_ticket_credential(SSL_SESSION* session) {
  void* data = nullptr;
  std::size_t size = 0;
  pb::CredentialIdentity credential;
  SHOAL_CHECK(SSL_SESSION_get0_ticket_appdata(session, &data, &size) == 1 &&
              credential.ParseFromArray(data, static_cast<int>(size)));
  return decode_identity(credential);
}

int select_certificate(SSL* ssl, void* session) {
  return static_cast<TlsSession*>(session)->get_context().select_certificate(ssl) ? 1 : 0;
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, TlsSide side, std::uint64_t records_per_key)
    : context_(context), ssl_(SSL_new(context.get_native_handle())), records_per_key_(records_per_key) {
  static const BIO_METHOD* const kBioMethod = create_bio_method();
  BIO* bio = BIO_new(kBioMethod);
  SHOAL_CHECK(ssl_ && bio != nullptr, "out of memory");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  SSL_set_session_id_context(ssl_.get(), kSessionIdContext.data(), kSessionIdContext.size());
  SSL_set_cert_cb(ssl_.get(), select_certificate, this);
  SSL_set_psk_find_session_callback(ssl_.get(), find_ticket);
  (side == TlsSide::kConnecting ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

BIO_METHOD* TlsSession::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "shoal");
  if (method == nullptr) throw std::bad_alloc();
  BIO_meth_set_read_ex(method, [](BIO* bio, char* buffer, std::size_t capacity, std::size_t* size) {
    std::string_view* input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    if (input == nullptr || input->empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    *size = input->copy(buffer, capacity);
    input->remove_prefix(*size);
    return 1;
  });
  BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, std::size_t size, std::size_t* written_size) {
    // Decryption has no output: it writes only the alert of a fatal error.
    if (std::string* output = static_cast<TlsSession*>(BIO_get_data(bio))->output_)
      output->append(data, size);
    *written_size = size;
    return 1;
  });
  BIO_meth_set_ctrl(method,
                    [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  return method;
}

void TlsSession::offer_ticket(SessionTicket ticket) {
  offered_ticket_ = std::move(ticket);
  SSL_set_psk_use_session_callback(ssl_.get(), use_ticket);
}

// Tickets arrive only from servers, so a peer that can derive the key has a server's private key.
int TlsSession::use_ticket(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                           std::size_t* identity_size, SSL_SESSION** session) {
  const SessionTicket& ticket = *static_cast<TlsSession*>(SSL_get_app_data(ssl))->offered_ticket_;
  *identity = reinterpret_cast<const unsigned char*>(ticket.identity.data());
  *identity_size = ticket.identity.size();
  *session = create_ticket_session(ssl, ticket);
  return *session != nullptr ? 1 : 0;
}

int TlsSession::find_ticket(SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                            SSL_SESSION** session) {
  const TlsContext& context = static_cast<TlsSession*>(SSL_get_app_data(ssl))->context_;
  const std::optional<SessionTicket> ticket =
      context.get_ticket_issuer().derive_ticket({reinterpret_cast<const char*>(identity), identity_size});
  const bool is_valid = ticket && context.has_authority(ticket->peer_credential.authority);
  *session = is_valid ? create_ticket_session(ssl, *ticket) : nullptr;
  return !is_valid || *session != nullptr ? 1 : 0;
}

Result<bool> TlsSession::advance_handshake(std::string_view& input, std::string& output) {
  input_ = &input;
  output_ = &output;
  ERR_clear_error();
  errno = 0;  // The verification of the peer's certificate examines it.
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) {
    SHOAL_TRY(check_failure(result));
    return false;
  }
  SHOAL_ASSIGN(peer_credential_, has_used_ticket() ? get_ticket_credential(SSL_get0_session(ssl_.get()))
                                                   : parse_identity(*SSL_get0_peer_certificate(ssl_.get())));
  return true;
}

std::optional<SessionTicket> TlsSession::issue_ticket() const {
  if (!is_accepting() || has_used_ticket()) return std::nullopt;
  return context_.get_ticket_issuer().issue_ticket(peer_credential_);
}

Result<std::string_view> TlsSession::decrypt_record(std::string_view& input,
                                                    std::span<char, kMaxTlsRecordSize> buffer) {
  input_ = &input;
  output_ = nullptr;
  std::size_t size = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size);
  if (result != 1) SHOAL_TRY(check_failure(result));
  return std::string_view(buffer.data(), size);
}

Status TlsSession::encrypt(std::string_view plaintext, std::string& output) {
  input_ = nullptr;
  output_ = &output;
  record_count_ += (plaintext.size() + kMaxTlsRecordSize - 1) / kMaxTlsRecordSize;
  if (record_count_ > records_per_key_ && SSL_is_init_finished(ssl_.get()) == 1) {
    record_count_ = 0;
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  std::size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    return make_openssl_error(ErrorCode::kUnavailable, "TLS write failed");
  }
  return {};
}

// SSL_get_error reports any error in this thread's queue, so the queue must be empty before the call.
Status TlsSession::check_failure(int result) const {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return {};
  if (const long verify_result = SSL_get_verify_result(ssl_.get());
      verify_result != X509_V_OK && verify_result != X509_V_ERR_OUT_OF_MEM && !has_used_ticket()) {
    ERR_clear_error();
    return make_error(ErrorCode::kAccessDenied, "the peer's certificate {} ({})",
                      verify_result == X509_V_ERR_INVALID_PURPOSE ? "does not have the required role"
                                                                  : "is not from this credential's cluster",
                      X509_verify_cert_error_string(verify_result));
  }
  if (is_credential_failure(ERR_GET_REASON(ERR_peek_error()))) {
    return make_openssl_error(ErrorCode::kAccessDenied, "credential rejected");
  }
  return make_openssl_error(ErrorCode::kUnavailable, "TLS session ended");
}

}  // namespace shoal
