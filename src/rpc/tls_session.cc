#include "rpc/tls_session.h"

#include <openssl/err.h>

namespace shoal {
namespace {

// Whether the peer sent an alert that rejects this side's certificate, or presented no certificate.
bool is_credential_failure(int reason) {
  return reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE ||
         reason == SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR ||
         reason == SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED ||
         reason == SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE;
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, TlsSide side, std::uint64_t records_per_key)
    : ssl_(SSL_new(context.get_native_handle())), records_per_key_(records_per_key) {
  static const BIO_METHOD* const kBioMethod = create_bio_method();
  BIO* bio = BIO_new(kBioMethod);
  SHOAL_CHECK(ssl_ && bio != nullptr, "out of memory");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  (side == TlsSide::kConnecting ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

BIO_METHOD* TlsSession::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "shoal");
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

Result<bool> TlsSession::advance_handshake(std::string_view& input, std::string& output) {
  input_ = &input;
  output_ = &output;
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) SHOAL_TRY(check_failure(result));
  return result == 1;
}

Role TlsSession::get_peer_role() const {
  return *parse_role(get_common_name(*SSL_get0_peer_certificate(ssl_.get())));
}

Result<std::string_view> TlsSession::decrypt_record(std::string_view& input,
                                                    std::span<char, kMaxTlsRecordSize> buffer) {
  input_ = &input;
  output_ = nullptr;
  std::size_t size = 0;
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

Status TlsSession::check_failure(int result) const {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return {};
  if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    ERR_clear_error();
    return make_error(ErrorCode::kAccessDenied, "the peer's certificate {} ({})",
                      verdict == X509_V_ERR_INVALID_PURPOSE ? "does not have the required role"
                                                            : "is not from this credential's cluster",
                      X509_verify_cert_error_string(verdict));
  }
  if (is_credential_failure(ERR_GET_REASON(ERR_peek_error()))) {
    return make_openssl_error(ErrorCode::kAccessDenied, "credential rejected");
  }
  return make_openssl_error(ErrorCode::kUnavailable, "TLS session ended");
}

}  // namespace shoal
