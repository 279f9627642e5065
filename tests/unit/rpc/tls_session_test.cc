#include "rpc/tls_session.h"

#include <array>

#include "support/result_matchers.h"
#include "unit/rpc/test_authority.h"

namespace shoal {
namespace {

// Returns the first error of either side.
Status run_handshake(TlsSession& client, TlsSession& server) {
  std::string flight;
  for (TlsSession* session : {&client, &server, &client, &server}) {
    const std::string received = std::exchange(flight, {});
    std::string_view input = received;
    SHOAL_TRY(session->advance_handshake(input, flight));
  }
  return {};
}

// Feeds `ciphertext` one byte at a time.
Result<std::string> decrypt_all(TlsSession& session, std::string_view ciphertext) {
  std::array<char, kMaxTlsRecordSize> buffer{};
  std::string plaintext;
  for (const char& byte : ciphertext) {
    std::string_view input(&byte, 1);
    SHOAL_ASSIGN(const std::string_view part, session.decrypt_record(input, buffer));
    plaintext += part;
  }
  return plaintext;
}

class TlsSessionTest : public ::testing::Test {
 protected:
  TestAuthority authority_;
  TlsContext client_context_ = authority_.issue_context(Role::kReadOnlyClient);
  TlsSession server_{authority_.issue_context(Role::kServer), TlsSide::kAccepting};
};

TEST_F(TlsSessionTest, ProvesRolesAndEncryptsAcrossKeyUpdates) {
  TlsSession client(client_context_, TlsSide::kConnecting, /*records_per_key=*/2);
  ASSERT_THAT(run_handshake(client, server_), IsOk());
  EXPECT_EQ(client.get_peer_role(), Role::kServer);
  EXPECT_EQ(server_.get_peer_role(), Role::kReadOnlyClient);
  std::vector<std::size_t> ciphertext_sizes;
  for (int index = 0; index < 7; ++index) {
    std::string ciphertext;
    ASSERT_THAT(client.encrypt("plaintext", ciphertext), IsOk());
    EXPECT_EQ(ciphertext.find("plaintext"), std::string::npos);
    EXPECT_EQ(*decrypt_all(server_, ciphertext), "plaintext");
    ciphertext_sizes.push_back(ciphertext.size());
  }
  EXPECT_GT(ciphertext_sizes[2], ciphertext_sizes[1]) << "the third write must carry a key update";
}

TEST_F(TlsSessionTest, DetectsModifiedCiphertext) {
  TlsSession client(client_context_, TlsSide::kConnecting);
  ASSERT_THAT(run_handshake(client, server_), IsOk());
  std::string ciphertext;
  ASSERT_THAT(client.encrypt("plaintext", ciphertext), IsOk());
  ciphertext[8] ^= 1;
  EXPECT_THAT(decrypt_all(server_, ciphertext), IsError(ErrorCode::kUnavailable, "bad record mac"));
}

TEST_F(TlsSessionTest, RejectsAClientWithoutACertificate) {
  const TlsContext context = authority_.issue_context(Role::kClient);
  // No signature algorithm in common with the client's key leaves it without a certificate to send.
  ASSERT_EQ(SSL_CTX_set1_client_sigalgs_list(context.get_native_handle(), "ed25519"), 1);
  TlsSession client(context, TlsSide::kConnecting);
  EXPECT_THAT(run_handshake(client, server_),
              IsError(ErrorCode::kAccessDenied, "did not return a certificate"));
}

TEST_F(TlsSessionTest, RejectsTls12) {
  SSL_CTX* context = client_context_.get_native_handle();
  ASSERT_EQ(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION), 1);
  ASSERT_EQ(SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION), 1);
  TlsSession client(client_context_, TlsSide::kConnecting);
  EXPECT_THAT(run_handshake(client, server_), IsError(ErrorCode::kUnavailable, "unsupported protocol"));
}

}  // namespace
}  // namespace shoal
