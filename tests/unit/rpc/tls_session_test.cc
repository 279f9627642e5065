#include "rpc/tls_session.h"

#include <openssl/err.h>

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
  EXPECT_EQ(client.get_peer_credential().role, Role::kServer);
  EXPECT_EQ(server_.get_peer_credential().role, Role::kReadOnlyClient);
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

TEST_F(TlsSessionTest, IgnoresAnEarlierErrorOfItsThread) {
  TlsSession client(client_context_, TlsSide::kConnecting);
  ERR_raise(ERR_LIB_SSL, SSL_R_SSLV3_ALERT_BAD_CERTIFICATE);
  ASSERT_THAT(run_handshake(client, server_), IsOk());
  std::string ciphertext;
  ASSERT_THAT(client.encrypt("plaintext", ciphertext), IsOk());
  ERR_raise(ERR_LIB_SSL, SSL_R_SSLV3_ALERT_BAD_CERTIFICATE);
  EXPECT_THAT(decrypt_all(server_, ciphertext), IsOk());
}

TEST_F(TlsSessionTest, RejectsAClientWithoutACertificate) {
  const TlsContext context = authority_.issue_context(Role::kClient);
  // No signature algorithm in common with the client's key leaves it without a certificate to send.
  ASSERT_EQ(SSL_CTX_set1_client_sigalgs_list(context.get_native_handle(), "ed25519"), 1);
  TlsSession client(context, TlsSide::kConnecting);
  EXPECT_THAT(run_handshake(client, server_),
              IsError(ErrorCode::kAccessDenied, "did not return a certificate"));
}

class SessionTicketTest : public ::testing::Test {
 protected:
  SessionTicket obtain_ticket(Role role) {
    TlsSession client(authority_.issue_context(role), TlsSide::kConnecting);
    TlsSession server(load_server_context(), TlsSide::kAccepting);
    SHOAL_CHECK(run_handshake(client, server) && !client.issue_ticket());
    SessionTicket ticket = *server.issue_ticket();
    ticket.peer_credential = client.get_peer_credential();
    return ticket;
  }

  // Each call stands for another process with the same credential.
  [[nodiscard]] TlsContext load_server_context() const { return *TlsContext::parse_credential(server_pem_); }

  TestAuthority authority_;
  std::string server_pem_ = authority_.issue_pem(Role::kServer);
  // No server accepts its certificate, so only a ticket can complete its handshake.
  TlsSession client_{TestAuthority().issue_context(Role::kAdministrator), TlsSide::kConnecting};
  TlsSession server_{load_server_context(), TlsSide::kAccepting};
};

TEST_F(SessionTicketTest, ProvesTheRoleToEveryServerWithTheIssuersCredential) {
  client_.offer_ticket(obtain_ticket(Role::kRootSquashClient));
  ASSERT_THAT(run_handshake(client_, server_), IsOk());
  EXPECT_EQ(client_.get_peer_credential().role, Role::kServer);
  EXPECT_EQ(server_.get_peer_credential().role, Role::kRootSquashClient);
  EXPECT_FALSE(server_.issue_ticket());
  std::string ciphertext;
  ASSERT_THAT(client_.encrypt("plaintext", ciphertext), IsOk());
  EXPECT_EQ(*decrypt_all(server_, ciphertext), "plaintext");
  EXPECT_THAT(decrypt_all(server_, ciphertext), IsError(ErrorCode::kUnavailable, "bad record mac"));
}

TEST_F(SessionTicketTest, RejectsAnIdentityWithAnotherTicketsKey) {
  SessionTicket ticket = obtain_ticket(Role::kAdministrator);
  ticket.key = obtain_ticket(Role::kReadOnlyClient).key;
  client_.offer_ticket(ticket);
  EXPECT_THAT(run_handshake(client_, server_), IsError(ErrorCode::kUnavailable, "binder does not verify"));
}

TEST_F(SessionTicketTest, EveryByteOfTheIdentityIsAuthenticated) {
  const TlsContext context = load_server_context();
  const SessionTicket ticket = obtain_ticket(Role::kClient);
  EXPECT_EQ(context.get_ticket_issuer().derive_ticket(ticket.identity)->key, ticket.key);
  for (std::size_t index = 0; index < ticket.identity.size(); ++index) {
    std::string identity = ticket.identity;
    identity[index] ^= 1;
    EXPECT_NE(context.get_ticket_issuer().derive_ticket(identity).value_or(SessionTicket()).key, ticket.key);
    EXPECT_NE(
        context.get_ticket_issuer().derive_ticket(identity.substr(0, index)).value_or(SessionTicket()).key,
        ticket.key);
  }
}

TEST_F(SessionTicketTest, ServerWithAnotherCredentialChecksTheCertificate) {
  TlsSession client(authority_.issue_context(Role::kReadOnlyClient), TlsSide::kConnecting);
  TlsSession server(authority_.issue_context(Role::kServer), TlsSide::kAccepting);
  client.offer_ticket(obtain_ticket(Role::kAdministrator));
  ASSERT_THAT(run_handshake(client, server), IsOk());
  EXPECT_EQ(server.get_peer_credential().role, Role::kReadOnlyClient);
  EXPECT_TRUE(server.issue_ticket());
}

TEST_F(SessionTicketTest, ClientWithATicketRejectsAServerOfAnotherCluster) {
  TlsSession client(authority_.issue_context(Role::kClient), TlsSide::kConnecting);
  TlsSession server(TestAuthority().issue_context(Role::kServer), TlsSide::kAccepting);
  client.offer_ticket(obtain_ticket(Role::kClient));
  EXPECT_THAT(run_handshake(client, server), IsError(ErrorCode::kAccessDenied, "not from this credential"));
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
