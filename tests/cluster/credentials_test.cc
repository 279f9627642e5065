#include <fstream>

#include "base/runtime/local_disk.h"
#include "base/settings/admin_settings.h"
#include "cluster/cluster_fixture.h"
#include "cluster/credential_files.h"
#include "control/node/record_file.h"
#include "routing/revocation_call.h"
#include "support/wait_until.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    directories.erase("large");
    ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
    settings = *load_admin_settings(cluster.get_path() / "admin.toml");
  }

  [[nodiscard]] CommandResult run_credentials(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "credentials");
    return cluster.run_admin(std::move(arguments));
  }

  // Returns the first answer of the server to a layout request. A configuration server can only refuse it.
  Status request_layout(const std::string& stem, const Address& address) {
    TcpTransport transport(loop, *TlsContext::load_file(files.get_path(stem)));
    const auto call_until_answered = [&]() -> Task<Status> {
      Status status = ErrorCode::kUnavailable;
      for (const MonotonicTime deadline = loop.now() + 1min;
           status.code() == ErrorCode::kUnavailable && loop.now() < deadline;) {
        co_await sleep_for(loop, 1ms);
        status = to_status(co_await transport.call(address, Channel::kDefault, Service::kLayout, {}, 1min));
      }
      co_return status;
    };
    return loop.run_until_complete(call_until_answered());
  }

  void expect_refusal_everywhere(const std::string& stem, const std::string& reason) {
    for (const auto* addresses : {&settings.servers, &settings.config_servers}) {
      for (const Address& address : *addresses)
        EXPECT_THAT(request_layout(stem, address), IsError(ErrorCode::kAccessDenied, reason));
    }
  }

  CredentialFiles files{cluster};
  AdminSettings settings;
  EpollEventLoop loop;
};

TEST_F(CredentialsTest, RevocationSurvivesACrashOfEveryServerAndCanBeUndone) {
  files.issue_file("client", "node17");
  EXPECT_THAT(run_credentials({"revoke", "node17", "--allow-unused", "--dry-run"}), Prints("Dry run"));
  EXPECT_THAT(request_layout("node17", settings.servers[0]), IsOk());
  start_load();
  ASSERT_THAT(run_credentials({"revoke", "node17", "--allow-unused"}), Prints("on 6 of 6 servers"));
  stop_load();
  cluster.kill_nodes(cluster.list_nodes());
  ASSERT_THAT(cluster.start(), Succeeds());
  expect_refusal_everywhere("node17", "credential node17 is revoked");
  EXPECT_EQ(cluster.query_admin({"credentials", "list"})["revoked_credentials"], nlohmann::json({"node17"}));
  ASSERT_THAT(run_credentials({"reinstate", "node17"}), Succeeds());
  for (const Address& address : settings.servers) EXPECT_THAT(request_layout("node17", address), IsOk());
  expect_intact_cluster();
}

TEST_F(CredentialsTest, ServerThatWasDownRefusesFromItsFirstAnswerWhileTheStoreIsDown) {
  files.issue_file("client", "node17");
  cluster.kill_nodes({"server-1"});
  cluster.signal_nodes(config_servers, SIGSTOP);
  EXPECT_THAT(
      run_credentials({"revoke", "node17", "--allow-unused", "--request-timeout", "3s"}),
      testing::AllOf(FailsWith(1, "the revocation is incomplete"),
                     testing::Field(&CommandResult::output, testing::HasSubstr("on 2 of 6 servers"))));
  const std::jthread starter([this] { EXPECT_THAT(cluster.start(), Succeeds()); });
  for (const Address& address : settings.servers)
    EXPECT_THAT(request_layout("node17", address), IsError(ErrorCode::kAccessDenied, "is revoked"));
  cluster.signal_nodes(config_servers, SIGCONT);
}

TEST_F(CredentialsTest, StoreAndSetThatBothMissedARevocationFetchIt) {
  files.issue_file("client", "node17");
  ASSERT_THAT(cluster.grow(4), Succeeds());
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Succeeds());
  ASSERT_THAT(run_credentials({"revoke", "node17", "--allow-unused"}), Prints("on 10 of 10 servers"));
  // Four of seven storage servers keep the name, which is enough for the command to report it as stored.
  std::vector<std::string> names = config_servers;
  names.insert(names.end(), {"server-1", "server-2", "server-3"});
  cluster.kill_nodes(names);
  for (const std::string& name : names)
    ASSERT_TRUE(fs::remove(cluster.get_node_path(name) / "data/revocations"));
  ASSERT_THAT(cluster.start(), Succeeds());
  for (const Address& address : settings.servers) {
    ASSERT_TRUE(wait_until(loop, [&] {
      return testing::Value(request_layout("node17", address),
                            IsError(ErrorCode::kAccessDenied, "is revoked"));
    }));
  }
}

TEST_F(CredentialsTest, OneIntactListRepairsAllOthers) {
  files.issue_file("administrator", "alice");
  ASSERT_THAT(run_credentials({"revoke", "alice", "--allow-unused"}), Succeeds());
  ASSERT_THAT(cluster.stop(), Succeeds());
  for (const std::string& name : cluster.list_nodes()) {
    if (name != "server-3") std::ofstream(cluster.get_node_path(name) / "data/revocations") << "damaged";
  }
  ASSERT_THAT(cluster.start(), Succeeds());
  for (const Address& address : settings.servers)
    EXPECT_TRUE(wait_until(loop, [&] { return !request_layout("alice", address); }));
  expect_refusal_everywhere("alice", "credential alice is revoked");
}

TEST_F(CredentialsTest, RefusesChangesThatWouldLockOutServersOrTheCaller) {
  const auto force_change = [this](const std::string& command, const std::string& name) {
    return run_credentials({command, name, "--allow-unused", "--disconnect-hosts", "1000"});
  };
  const CredentialIdentity server = files.get_identity("server");
  EXPECT_THAT(force_change("revoke", server.name), FailsWith(1, "Replace its credential file first"));
  EXPECT_THAT(force_change("revoke-authority", server.authority),
              FailsWith(1, "Replace its credential file first"));
  EXPECT_THAT(force_change("revoke", files.get_identity("administrator").name),
              FailsWith(1, "another administrator"));
  EXPECT_THAT(run_credentials({"revoke", "misspelled"}), FailsWith(1, "no connection uses misspelled"));
  EXPECT_THAT(run_credentials({"reinstate", "misspelled"}), FailsWith(1, "is not revoked"));
  const TestClient client(cluster);
  EXPECT_THAT(run_credentials({"revoke", files.get_identity("client").name, "--disconnect-hosts", "0"}),
              FailsWith(1, "is in use on 1 host"));
  pb::RevocationRequest request;
  request.mutable_change()->set_name("node17");
  request.mutable_change()->set_is_revoked(true);
  for (const char* stem : {"client", "server"}) {
    TcpTransport transport(loop, *TlsContext::load_file(files.get_path(stem)));
    EXPECT_EQ(loop.run_until_complete(call_revocation_service(transport, settings.servers[0], request, 1min))
                  .code(),
              ErrorCode::kAccessDenied);
  }
  const nlohmann::json list = cluster.query_admin({"credentials", "list"});
  EXPECT_TRUE(list.at("revoked_credentials").empty() && list.at("revoked_authorities").empty()) << list;
  expect_intact_cluster();
}

TEST_F(CredentialsTest, ReplacesAndRevokesTheServerCredentialUnderLoad) {
  start_load();
  fs::copy_file(files.get_path("server"), files.get_path("leaked"));
  files.issue_file("server", "servers-2");
  fs::rename(files.get_path("servers-2"), files.get_path("server"));
  const std::string name = files.get_identity("leaked").name;
  ASSERT_TRUE(wait_until(loop, [&] {
    return testing::Value(run_credentials({"revoke", name, "--allow-unused", "--disconnect-hosts", "0"}),
                          testing::AllOf(Succeeds(), Prints("rotate the authority")));
  }));
  expect_refusal_everywhere("leaked", "is revoked");
  stop_load();
  expect_intact_cluster();
}

TEST_F(CredentialsTest, RevocationSurvivesThatOfItsSignerAndARotation) {
  files.issue_file("client", "node17");
  ASSERT_THAT(run_credentials({"revoke", "node17", "--allow-unused"}), Succeeds());
  const CredentialIdentity signer = files.get_identity("administrator");
  files.issue_file("administrator", "successor");
  fs::rename(files.get_path("successor"), files.get_path("administrator"));
  ASSERT_THAT(run_credentials({"revoke", signer.name, "--allow-unused"}), Succeeds());
  // One storage server is no majority of the store, so the others accept its entry only by the signature.
  const auto expect_repair_from_one_list = [this] {
    ASSERT_THAT(cluster.stop(), Succeeds());
    for (const std::string& name : cluster.list_nodes()) {
      if (name != "server-3") fs::remove(cluster.get_node_path(name) / "data/revocations");
    }
    ASSERT_THAT(cluster.start(), Succeeds());
    for (const Address& address : settings.servers) {
      ASSERT_TRUE(wait_until(loop, [&] {
        return testing::Value(request_layout("node17", address),
                              IsError(ErrorCode::kAccessDenied, "credential node17 is revoked"));
      }));
    }
  };
  ASSERT_NO_FATAL_FAILURE(expect_repair_from_one_list());

  const auto stems = {"server", "administrator", "client", "node17"};
  for (const char* stem : stems) files.renew_file(stem);
  ASSERT_TRUE(wait_until(
      loop, [&] { return run_credentials({"revoke-authority", signer.authority}).exit_code == 0; }));
  for (const char* stem : stems) files.prune_file(stem);
  expect_repair_from_one_list();
}

TEST_F(CredentialsTest, UnsignedEntrySpreadsFromTwoServersButNotFromOne) {
  ASSERT_THAT(cluster.stop(), Succeeds());
  const auto store_unsigned_entry = [this](const std::string& node_name, const std::string& name) {
    pb::RevocationList list;
    pb::Revocation& entry = *list.add_entries();
    entry.set_name(name);
    entry.set_is_revoked(true);
    entry.set_version(1);
    const auto disk = *LocalDisk::open(loop, cluster.get_node_path(node_name) / "data");
    EXPECT_THAT(write_record_file(*disk, "revocations", 1, list), IsOk());
  };
  for (const char* name : {"node17", "node18"}) files.issue_file("client", name);
  store_unsigned_entry("config-1", "node17");
  store_unsigned_entry("config-2", "node17");
  store_unsigned_entry("config-3", "node18");
  ASSERT_THAT(cluster.start(), Succeeds());
  for (const Address& address : settings.servers) {
    ASSERT_TRUE(wait_until(
        loop, [&] { return request_layout("node17", address).code() == ErrorCode::kAccessDenied; }));
    EXPECT_THAT(request_layout("node18", address), IsOk());
  }
  EXPECT_EQ(cluster.query_admin({"credentials", "list"})["revoked_credentials"], nlohmann::json({"node17"}));
}

TEST_F(CredentialsTest, RotatesTheAuthorityUnderLoad) {
  start_load();
  publisher->wait_for_progress();
  fs::copy_file(files.get_path("client"), files.get_path("previous"));
  const std::string authority = files.get_identity("previous").authority;
  const auto revoke_authority = [&] { return run_credentials({"revoke-authority", authority}); };
  files.renew_file("server");
  files.renew_file("administrator");
  EXPECT_TRUE(wait_until(
      loop, [&] { return testing::Value(revoke_authority(), FailsWith(1, "is in use on 1 host")); }));
  EXPECT_THAT(request_layout("previous", settings.servers[0]), IsOk());
  files.renew_file("client");
  ASSERT_TRUE(wait_until(loop, [&] { return revoke_authority().exit_code == 0; }));
  expect_refusal_everywhere("previous", "authority " + authority);
  for (const char* stem : {"server", "administrator", "client"}) files.prune_file(stem);
  for (const Address& address : settings.servers) {
    EXPECT_TRUE(wait_until(loop, [&] {
      return testing::Value(request_layout("previous", address),
                            IsError(ErrorCode::kAccessDenied, "not from this credential's cluster"));
    }));
  }
  stop_load();
  ASSERT_THAT(cluster.stop(), Succeeds());
  ASSERT_THAT(cluster.start(), Succeeds());
  expect_intact_cluster();
}

}  // namespace
}  // namespace shoal
