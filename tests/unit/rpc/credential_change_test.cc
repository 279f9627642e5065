// Revocation, expiry, rotation and reloading, between two transports.
#include <gtest/gtest-spi.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <set>

#include "base/runtime/whole_file.h"
#include "rpc/authority_history.h"
#include "rpc/received_revocations.h"
#include "rpc/revocation_signature.h"
#include "support/temporary_directory.h"
#include "unit/rpc/tcp_transport_fixture.h"

namespace shoal {
namespace {

pb::Revocation make_entry(const std::string& name, bool is_revoked, std::uint64_t version) {
  pb::Revocation entry;
  entry.set_name(name);
  entry.set_is_revoked(is_revoked);
  entry.set_version(version);
  return entry;
}

std::shared_ptr<RevocationList> make_revocations(const std::string& name) {
  auto list = std::make_shared<RevocationList>();
  list->merge_entry(make_entry(name, true, 1));
  return list;
}

std::string create_earlier_release_authority() {
  const CertificateChain authority = *create_authority_chain();
  X509* certificate = authority.certificates.front().get();
  X509_EXTENSION_free(
      X509_delete_ext(certificate, X509_get_ext_by_NID(certificate, NID_netscape_comment, -1)));
  EXPECT_GT(X509_sign(certificate, authority.key.get(), EVP_sha256()), 0);
  return *encode_chain(authority);
}

TEST(RevocationListTest, ConvergesInEveryMergeOrder) {
  const std::array entries{make_entry("a", true, 1), make_entry("a", false, 2), make_entry("b", false, 3),
                           make_entry("b", true, 3)};
  std::array order{0, 1, 2, 3};
  std::set<std::uint64_t> digests;
  do {
    RevocationList list;
    for (const int index : order) list.merge_entry(entries.at(index));
    EXPECT_THAT(list.check_credential({.name = "a"}), IsOk());
    EXPECT_THAT(list.check_credential({.name = "b"}), IsError(ErrorCode::kAccessDenied, "b is revoked"));
    EXPECT_THAT(list.check_credential({.name = "c", .authority = "b"}), IsOk());
    EXPECT_FALSE(list.merge_entries(list.get_entries()));
    digests.insert(list.get_digest());
  } while (std::ranges::next_permutation(order).found);
  EXPECT_THAT(digests, testing::ElementsAre(testing::Ne(RevocationList().get_digest())));
}

class CredentialChangeTest : public TcpTransportTest {
 protected:
  CredentialChangeTest() {
    loop_.get_logger().sinks().push_back(log_);
    start_server(*TlsContext::parse_credential(server_pem_));
    start_client_with(client_pem_);
  }

  void TearDown() override {
    client_.reset();
    loop_.get_logger().sinks().pop_back();
  }

  void write_client_file(const std::string& pem) { ASSERT_THAT(write_whole_file(path_, pem), IsOk()); }

  void start_client_with(const std::string& pem) {
    write_client_file(pem);
    TcpTransportOptions options = kOptions;
    options.credential_poll_interval = 5ms;
    client_ = std::make_unique<TcpTransport>(loop_, *TlsContext::load_file(path_), options);
  }

  bool wait_until_logged(const std::string& text) {
    return wait_until(loop_, [&] {
      return testing::Value(log_->last_formatted(), testing::Contains(testing::HasSubstr(text)));
    });
  }

  // Waits until the server has `count` connections, all with the first credential of `pem`.
  bool wait_for_connections(const std::string& pem, std::size_t count) {
    const CredentialIdentity expected = TlsContext::parse_credential(pem)->get_identity();
    return wait_until(loop_, [&] {
      const std::vector<ConnectionInfo> connections = server_->list_connections();
      return connections.size() == count &&
             std::ranges::count(connections, expected, &ConnectionInfo::credential) ==
                 std::ssize(connections);
    });
  }

  static std::shared_ptr<RevocationList> make_signed_list(const std::string& signer_pem,
                                                          pb::Revocation entry) {
    EXPECT_THAT(sign_revocation(*TlsContext::parse_credential(signer_pem), entry), IsOk());
    auto list = std::make_shared<RevocationList>();
    list->merge_entry(entry);
    return list;
  }

  Result<Message> call_on_stream() {
    const Reply reply(loop_);
    client_->start_call(address_, Channel::kStream, Service::kSet, {}, 1min, reply);
    return wait_for_reply(reply);
  }

  const std::string authority_pem_ = *create_authority();
  const std::string next_authority_pem_ = *create_authority();
  const std::string server_pem_ = *issue_credential(authority_pem_, Role::kServer, {.name = "servers"});
  const std::string client_pem_ = *issue_credential(authority_pem_, Role::kClient, {.name = "node17"});
  const std::string administrator_pem_ = *issue_credential(authority_pem_, Role::kAdministrator);
  const std::string renewed_server_pem_ = *renew_credential(next_authority_pem_, server_pem_);
  const std::string renewed_client_pem_ = *renew_credential(next_authority_pem_, client_pem_);
  TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "client.pem";
  const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
};

TEST_F(CredentialChangeTest, RevocationEndsConnectionsAndTicketsAndReportsWhichCallsRan) {
  const Reply answered = start_call(Service::kNode);
  const Reply unanswered = start_call(Service::kNode);
  ASSERT_TRUE(wait_until_received(2));
  EXPECT_EQ(server_->describe_connection(received_[0].peer.connection_id)->credential.name, "node17");
  server_->set_revocations(make_revocations("node17"));
  const Reply refused = start_call(Service::kNode);
  received_[0].responder({});
  EXPECT_THAT(wait_for_reply(answered), IsOk());
  EXPECT_THAT(wait_for_reply(unanswered), IsError(ErrorCode::kUnavailable, "node17 is revoked"));
  EXPECT_THAT(wait_for_reply(refused), IsError(ErrorCode::kAccessDenied, "node17 is revoked"));
  // The new connection offers the ticket.
  EXPECT_THAT(wait_for_reply(start_call(Service::kNode)),
              IsError(ErrorCode::kAccessDenied, "node17 is revoked"));
  EXPECT_EQ(received_.size(), 2);
  EXPECT_TRUE(server_->list_connections().empty());
  server_->set_revocations(std::make_shared<RevocationList>());
  EXPECT_TRUE(wait_until(loop_, [&] { return static_cast<bool>(call_echo()); }));
}

TEST_F(CredentialChangeTest, CallerRefusesARevokedServer) {
  ASSERT_THAT(call_echo(), IsOk());
  client_->set_revocations(make_revocations("servers"));
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kAccessDenied, "servers is revoked"));
  EXPECT_THAT(call_on_stream(), IsError(ErrorCode::kAccessDenied, "servers is revoked"));
}

TEST_F(CredentialChangeTest, ClientRefusesAServerThatAnotherReportsAsRevoked) {
  const Address other_address = std::exchange(address_, "127.0.0.1:0");
  const std::unique_ptr<TcpTransport> other_server = std::move(server_);
  start_server(
      *TlsContext::parse_credential(*issue_credential(authority_pem_, Role::kServer, {.name = "leaked"})));
  server_->set_revocations(make_signed_list(administrator_pem_, make_entry("leaked", false, UINT64_MAX)));
  client_->prepare_connection(other_address, Channel::kDefault);
  ASSERT_TRUE(call_echo() && call_on_stream());
  const auto is_refused = [&] {
    const auto matcher = IsError(ErrorCode::kAccessDenied, "leaked is revoked");
    return testing::Value(call_echo(), matcher) && testing::Value(call_on_stream(), matcher);
  };
  other_server->set_revocations(make_signed_list(administrator_pem_, make_entry("leaked", true, 1)));
  ASSERT_TRUE(wait_until(loop_, is_refused));

  start_client_with(client_pem_);
  const Reply reply(loop_);
  client_->start_call(other_address, Channel::kDefault, Service::kSet, {}, 1min, reply);
  ASSERT_THAT(wait_for_reply(reply), IsOk());
  EXPECT_TRUE(is_refused()) << "the list precedes the first reply";

  other_server->set_revocations(make_signed_list(administrator_pem_, make_entry("leaked", false, 2)));
  EXPECT_TRUE(wait_until(loop_, [&] { return call_echo() && call_on_stream(); }));
}

// `server_` has the credential "leaked", and `other_server_` the credential "servers".
class LeakedServerTest : public CredentialChangeTest {
 protected:
  LeakedServerTest() { start_server(*TlsContext::parse_credential(leaked_pem_)); }

  Result<Message> call_other_server() {
    const Reply reply(loop_);
    client_->start_call(other_address_, Channel::kDefault, Service::kSet, {}, 1min, reply);
    return wait_for_reply(reply);
  }

  const Address other_address_ = std::exchange(address_, "127.0.0.1:0");
  const std::unique_ptr<TcpTransport> other_server_ = std::move(server_);
  const std::string leaked_pem_ = *issue_credential(authority_pem_, Role::kServer, {.name = "leaked"});
  const std::string foreign_administrator_pem_ = *issue_credential(next_authority_pem_, Role::kAdministrator);
};

TEST_F(LeakedServerTest, RevokedServerNeedsAnAdministratorsSignatureToRevokeOthers) {
  other_server_->set_revocations(make_signed_list(administrator_pem_, make_entry("leaked", true, 1)));
  const auto call_leaked_server_first = [&](const std::shared_ptr<RevocationList>& list) {
    client_.reset();
    server_->set_revocations(list);
    start_client_with(client_pem_);
    EXPECT_THAT(call_echo(), IsOk());
    return call_other_server();
  };
  const pb::Revocation entry = make_entry("servers", true, 1);
  for (const auto& list :
       {make_revocations("servers"), make_signed_list(leaked_pem_, entry),
        make_signed_list(client_pem_, entry), make_signed_list(foreign_administrator_pem_, entry)}) {
    EXPECT_THAT(call_leaked_server_first(list), IsOk());
    EXPECT_THAT(call_echo(), IsError(ErrorCode::kAccessDenied, "leaked is revoked"));
  }
  EXPECT_THAT(call_leaked_server_first(make_signed_list(administrator_pem_, entry)),
              IsError(ErrorCode::kAccessDenied, "servers is revoked"));
}

// An open bug: the client cannot tell such an entry from one of an authority that its file lacks.
TEST_F(LeakedServerTest, UnrevokedServerNeedsAnAdministratorsSignatureToRevokeOthers) {
  server_->set_revocations(make_revocations("servers"));
  ASSERT_THAT(call_echo(), IsOk());
  const Result<Message> reply = call_other_server();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, IsOk()), "servers is revoked");
}

TEST_F(LeakedServerTest, ClientEnforcesARevocationOfAnAuthorityThatItsFileLacks) {
  other_server_->set_revocations(make_signed_list(foreign_administrator_pem_, make_entry("leaked", true, 1)));
  const auto forged_list = make_revocations("servers");
  forged_list->merge_entry(make_entry("leaked", false, UINT64_MAX));
  server_->set_revocations(forged_list);
  ASSERT_THAT(call_other_server(), IsOk());
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kAccessDenied, "leaked is revoked"));
  EXPECT_THAT(call_on_stream(), IsError(ErrorCode::kAccessDenied, "leaked is revoked"));
  EXPECT_THAT(call_other_server(), IsOk());

  server_->set_revocations(std::make_shared<RevocationList>());
  other_server_->set_revocations(
      make_signed_list(foreign_administrator_pem_, make_entry("leaked", false, 2)));
  EXPECT_TRUE(wait_until(loop_, [&] { return call_echo() && call_on_stream(); }));
}

TEST_F(CredentialChangeTest, SignatureCoversEveryFieldAndBothAuthorities) {
  pb::Revocation entry = make_entry("node18", true, 1);
  ASSERT_THAT(
      sign_revocation(
          *TlsContext::parse_credential(*renew_credential(next_authority_pem_, administrator_pem_)), entry),
      IsOk());
  std::vector changed_entries(5, entry);
  changed_entries[0].set_name("node19");
  changed_entries[1].set_kind(pb::Revocation::AUTHORITY);
  changed_entries[2].set_is_revoked(false);
  changed_entries[3].set_version(2);
  for (auto& signature : *changed_entries[4].mutable_signatures()) signature.set_certificate("malformed");
  for (const std::string& pem : {client_pem_, renewed_client_pem_, *prune_credential(renewed_client_pem_)}) {
    const TlsContext verifier = *TlsContext::parse_credential(pem);
    EXPECT_TRUE(is_authentic(verifier, entry));
    for (const pb::Revocation& changed : changed_entries) EXPECT_FALSE(is_authentic(verifier, changed));
  }
}

TEST_F(CredentialChangeTest, AuthorityOfAnEarlierReleaseAcceptsUnsignedEntriesUntilItIsPruned) {
  const std::string pem = *issue_credential(create_earlier_release_authority(), Role::kClient);
  const std::string renewed_pem = *renew_credential(next_authority_pem_, pem);
  const pb::Revocation entry = make_entry("leaked", true, 1);
  EXPECT_TRUE(is_authentic(*TlsContext::parse_credential(pem), entry));
  EXPECT_TRUE(is_authentic(*TlsContext::parse_credential(renewed_pem), entry));
  EXPECT_FALSE(is_authentic(*TlsContext::parse_credential(*prune_credential(renewed_pem)), entry));
}

TEST_F(CredentialChangeTest, RevokedServerOfAnEarlierReleasesAuthorityCannotRevokeOthers) {
  const std::string authority_pem = create_earlier_release_authority();
  const TlsContext client = *TlsContext::parse_credential(*issue_credential(authority_pem, Role::kClient));
  const auto signed_list =
      make_signed_list(*issue_credential(authority_pem, Role::kAdministrator), make_entry("leaked", true, 1));
  signed_list->merge_entry(make_entry("unsigned", true, 1));
  ReceivedRevocations received;
  received.merge_entries(client, {.name = "leaked"}, make_revocations("servers")->get_entries());
  received.merge_entries(client, {.name = "servers"}, signed_list->get_entries());
  const RevocationList list = received.build_effective_list();
  EXPECT_THAT(list.check_credential({.name = "servers"}), IsOk());
  EXPECT_FALSE(list.check_credential({.name = "leaked"}));
  EXPECT_FALSE(list.check_credential({.name = "unsigned"}));
}

TEST_F(CredentialChangeTest, HistoryFollowsOnlyTheRotationsOfTrustedAuthorities) {
  const auto rotate_credential = [](const std::string& authority_pem, const std::string& pem) {
    return *prune_credential(*renew_credential(authority_pem, pem));
  };
  const std::string last_authority_pem = *create_authority();
  const std::string next_pem = rotate_credential(next_authority_pem_, server_pem_);
  const std::string foreign_pem = *issue_credential(create_earlier_release_authority(), Role::kServer);
  AuthorityHistory sender;
  for (const std::string& pem : {next_pem, rotate_credential(last_authority_pem, next_pem),
                                 rotate_credential(*create_authority(), foreign_pem)})
    sender.add_own_certificates(*TlsContext::parse_credential(pem));
  pb::RevocationList list =
      make_signed_list(administrator_pem_, make_entry("signed", true, 1))->get_entries();
  *list.add_entries() = make_entry("unsigned", true, 1);
  list.add_renewed_certificates("malformed");
  sender.export_certificates(list);

  const TlsContext server =
      *TlsContext::parse_credential(*issue_credential(last_authority_pem, Role::kServer));
  AuthorityHistory history;
  RevocationList known;
  const auto count_authentic_entries = [&] {
    return select_authentic_changes(history.list_authorities(server, known), known, list).entries_size();
  };
  EXPECT_EQ(count_authentic_entries(), 0);
  history.merge_certificates(server, known, list);
  EXPECT_EQ(count_authentic_entries(), 1);
  pb::Revocation entry = make_entry(TlsContext::parse_credential(next_pem)->get_authority_name(), true, 1);
  entry.set_kind(pb::Revocation::AUTHORITY);
  known.merge_entry(entry);
  EXPECT_EQ(count_authentic_entries(), 0);
  history.add_own_certificates(
      *TlsContext::parse_credential(rotate_credential(last_authority_pem, foreign_pem)));
  EXPECT_EQ(count_authentic_entries(), 2);
}

TEST_F(CredentialChangeTest, ClientResumesAfterItsAuthorityIsReinstated) {
  ASSERT_THAT(call_echo(), IsOk());
  for (const bool is_revoked : {true, false}) {
    pb::Revocation entry = make_entry(client_->get_credential().authority, is_revoked, is_revoked ? 1 : 2);
    entry.set_kind(pb::Revocation::AUTHORITY);
    server_->set_revocations(make_signed_list(administrator_pem_, entry));
    EXPECT_TRUE(wait_until(loop_, [&] { return !call_echo() == is_revoked; }));
  }
}

TEST_F(CredentialChangeTest, RefusalDelayStaysBelowTheTimeToResume) {
  int refusal_count = 0;
  server_->set_disconnect_handler([&](ConnectionId) { ++refusal_count; });
  server_->set_revocations(make_revocations("node17"));
  // Without a limit, the delay after the eighth refusal would be 6.4 s.
  ASSERT_TRUE(wait_until(loop_, [&] { return !call_echo() && refusal_count >= 8; }));
  server_->set_disconnect_handler(nullptr);
  server_->set_revocations(std::make_shared<RevocationList>());
  run_for(5s);
  EXPECT_THAT(call_echo(), IsOk());
}

TEST_F(CredentialChangeTest, ExpiryEndsAConnection) {
  start_client_with(*issue_credential(authority_pem_, Role::kClient, {"guest", std::time(nullptr) + 2}));
  EXPECT_TRUE(wait_until(loop_, [&] { return !call_echo(); }));
  EXPECT_THAT(call_echo(), IsError(ErrorCode::kAccessDenied, "credential guest expired at"));
  EXPECT_THAT(issue_credential(authority_pem_, Role::kServer, {.expiry_time = 1}),
              IsError(ErrorCode::kInvalidArgument, "cannot expire"));
}

TEST_F(CredentialChangeTest, IdleConnectionsFollowAClientThatIsRenewedLast) {
  start_server(*TlsContext::parse_credential(renewed_server_pem_));
  ASSERT_TRUE(call_echo() && call_on_stream() && wait_for_connections(client_pem_, 2));
  write_client_file(renewed_client_pem_);
  EXPECT_TRUE(wait_for_connections(renewed_client_pem_, 2));
}

TEST_F(CredentialChangeTest, IdleConnectionsFollowAServerThatIsRenewedLast) {
  start_client_with(renewed_client_pem_);
  ASSERT_TRUE(call_echo() && call_on_stream() && wait_for_connections(client_pem_, 2));
  server_->replace_credential(*TlsContext::parse_credential(renewed_server_pem_));
  EXPECT_TRUE(wait_for_connections(renewed_client_pem_, 2));
}

TEST_F(CredentialChangeTest, PruningEndsTheTicketsOfThePreviousAuthority) {
  start_server(*TlsContext::parse_credential(renewed_server_pem_));
  ASSERT_THAT(call_echo(), IsOk());
  start_server(*TlsContext::parse_credential(*prune_credential(renewed_server_pem_)));
  EXPECT_FALSE(call_echo());
  EXPECT_EQ(call_echo().code(), ErrorCode::kAccessDenied);
}

TEST_F(CredentialChangeTest, KeepsItsCredentialIfTheFileIsUnusable) {
  ASSERT_THAT(call_echo(), IsOk());
  const CredentialIdentity expected = client_->get_credential();
  client_->set_revocations(make_revocations("revoked"));
  const std::vector<std::pair<std::string, std::string>> cases = {
      {client_pem_.substr(0, 100), "no unencrypted PEM private key"},
      {server_pem_, "has the role server, expected client"},
      {*issue_credential(authority_pem_, Role::kClient, {.name = "revoked"}),
       "credential revoked is revoked"},
      {*prune_credential(renewed_client_pem_), "which connected peers still use"},
  };
  for (const auto& [pem, message] : cases) {
    write_client_file(pem);
    EXPECT_TRUE(wait_until_logged(message)) << message;
    EXPECT_EQ(client_->get_credential(), expected);
    EXPECT_THAT(call_echo(), IsOk());
  }
}

TEST_F(CredentialChangeTest, RenewalKeepsTheDefaultNameAndRefusesMistakes) {
  const std::string pem = *issue_credential(authority_pem_, Role::kClient);
  const CredentialIdentity identity = TlsContext::parse_credential(pem)->get_identity();
  EXPECT_THAT(identity.name, testing::MatchesRegex("client-[0-9a-f]+"));
  EXPECT_EQ(TlsContext::parse_credential(*renew_credential(next_authority_pem_, pem))->get_identity().name,
            identity.name);
  EXPECT_THAT(renew_credential(authority_pem_, pem),
              IsError(ErrorCode::kInvalidArgument, "are both " + identity.authority));
  EXPECT_THAT(renew_credential(*create_authority(), renewed_client_pem_),
              IsError(ErrorCode::kInvalidArgument, "two authorities"));
  EXPECT_THAT(prune_credential(pem), IsError(ErrorCode::kInvalidArgument, "only one authority"));
  for (const std::string& name : {std::string("a b"), std::string("-a"), std::string(65, 'a')}) {
    EXPECT_THAT(issue_credential(authority_pem_, Role::kClient, {.name = name}),
                IsError(ErrorCode::kInvalidArgument, "invalid name"));
  }
}

}  // namespace
}  // namespace shoal
