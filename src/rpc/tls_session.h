// One side of a TLS 1.3 connection, as a transformation of bytes. Performs no I/O.
// `input` is ciphertext from the peer and is advanced past the bytes used. Ciphertext for the peer is
// appended to `output`. A rejected credential is kAccessDenied; any other error is kUnavailable.
// Thread safety: use it from one thread at a time.
#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "rpc/certificate.h"
#include "rpc/credentials.h"

namespace shoal {

constexpr std::size_t kMaxTlsRecordSize = 16 * kKiB;

enum class TlsSide : std::uint8_t { kConnecting, kAccepting };

class TlsSession {
 public:
  // RFC 8446, section 5.5, allows one AES-GCM key about 2^24.5 full records.
  static constexpr std::uint64_t kDefaultRecordsPerKey = 1 << 23;

  TlsSession(const TlsContext& context, TlsSide side, std::uint64_t records_per_key = kDefaultRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // For the connecting side, before the handshake. A peer that did not issue `ticket` asks for the
  // certificate.
  void offer_ticket(SessionTicket ticket);
  // Returns true when the handshake is complete. After an error, `output` may hold an alert.
  Result<bool> advance_handshake(std::string_view& input, std::string& output);

  [[nodiscard]] const TlsContext& get_context() const { return context_; }
  [[nodiscard]] bool is_accepting() const { return SSL_is_server(ssl_.get()) == 1; }

  // The remaining functions require a complete handshake.
  [[nodiscard]] const CredentialIdentity& get_peer_credential() const { return peer_credential_; }
  // Returns a ticket for the peer, on the accepting side of a handshake that checked its certificate.
  [[nodiscard]] std::optional<SessionTicket> issue_ticket() const;
  // Decrypts at most one record into `buffer`. Returns an empty view only if `input` is exhausted.
  Result<std::string_view> decrypt_record(std::string_view& input, std::span<char, kMaxTlsRecordSize> buffer);
  // `plaintext` is not empty.
  Status encrypt(std::string_view plaintext, std::string& output);

 private:
  static BIO_METHOD* create_bio_method();
  // OpenSSL's callbacks for a pre-shared key, on the connecting and on the accepting side.
  static int use_ticket(SSL* ssl, const EVP_MD* digest, const unsigned char** identity,
                        std::size_t* identity_size, SSL_SESSION** session);
  static int find_ticket(SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                         SSL_SESSION** session);
  [[nodiscard]] bool has_used_ticket() const { return SSL_session_reused(ssl_.get()) == 1; }
  // Returns success if OpenSSL only needs more input.
  Status check_failure(int result) const;

  const TlsContext context_;
  std::unique_ptr<SSL, OpenSslDeleter<SSL_free>> ssl_;
  std::optional<SessionTicket> offered_ticket_;
  CredentialIdentity peer_credential_;
  // The arguments of the call in progress, for the BIO callbacks. No buffer is kept between calls.
  std::string_view* input_ = nullptr;
  std::string* output_ = nullptr;
  const std::uint64_t records_per_key_;
  std::uint64_t record_count_ = 0;
};

}  // namespace shoal
