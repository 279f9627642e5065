// `shoal clients`, `shoal top` and `shoal counters`, with library clients.
#include <unistd.h>

#include <array>
#include <future>
#include <sstream>

#include "base/common/version.h"
#include "client/locks/file_locks.h"
#include "cluster/cluster_fixture.h"

namespace shoal {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class ClientsTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_THAT(cluster.start({"--servers", "6", "--widening-threshold", "8"}), Succeeds());
    ASSERT_TRUE(cluster.wait_until_healthy());
    get_client().describe_process();
  }

  TestClient& get_test_client() { return client_ ? *client_ : client_.emplace(cluster); }
  Client& get_client() { return get_test_client().get_client(); }
  std::string get_client_id() { return fmt::format("{:016x}", get_client().get_id()); }
  auto run_task(auto task) { return get_test_client().get_loop().run_until_complete(std::move(task)); }

  InodeId make_directory(InodeId parent_id, const std::string& name) {
    return run_task(get_client().create({parent_id, name}, {.mode = S_IFDIR | 0755}))->inode_id;
  }

  // Looks up missing names in the directory for as long as the command runs.
  CommandResult run_admin_under_load(InodeId directory_id, const std::vector<std::string>& arguments) {
    const auto look_up_names = [&] {
      for (int index = 0; index < 100; ++index) {
        EXPECT_EQ(run_task(get_client().lookup({directory_id, fmt::format("missing-{}", index)})).code(),
                  ErrorCode::kNotFound);
      }
    };
    look_up_names();
    auto result = std::async(std::launch::async, [&] { return cluster.run_admin(arguments); });
    while (result.wait_for(10ms) != std::future_status::ready) look_up_names();
    return result.get();
  }

 private:
  std::optional<TestClient> client_;
};

TEST_F(ClientsTest, ListsAClientUntilItDisconnects) {
  const json clients =
      json::parse(run_admin_under_load(kRootInodeId, {"clients", "--json"}).output).at("clients");
  ASSERT_EQ(clients.size(), 1);
  std::array<char, 256> host_name{};
  ASSERT_EQ(::gethostname(host_name.data(), host_name.size()), 0);
  EXPECT_EQ(clients[0].at("id"), get_client_id());
  EXPECT_EQ(clients[0].at("host"), host_name.data());
  EXPECT_EQ(clients[0].at("process_id"), ::getpid());
  EXPECT_EQ(clients[0].at("version"), get_release_version());
  EXPECT_EQ(clients[0].at("role"), "client");
  EXPECT_THAT(clients[0].at("credential").get<std::string>(), HasSubstr("client"));
  EXPECT_THAT(clients[0].at("address").get<std::string>(), testing::StartsWith("127."));
  EXPECT_GT(clients[0].at("requests_per_second"), 0);
  EXPECT_THAT(cluster.run_admin({"clients"}), Prints(get_client_id()));

  run_task(get_client().disconnect(1min));
  EXPECT_EQ(cluster.query_admin({"clients"}), json::parse(R"({"clients": [], "unavailable_sets": []})"));
}

TEST_F(ClientsTest, TopNamesTheBusiestDirectory) {
  const InodeId parent_id = make_directory(kRootInodeId, "wide");
  ASSERT_THAT(get_test_client().publish_files("wide", make_file_sizes("file", 12)), IsOk());
  const InodeId busy_id = make_directory(make_directory(parent_id, "caf\xe9\n"), "busy");
  ASSERT_TRUE(run_task(get_client().get_attributes(parent_id))->is_wide);

  std::istringstream lines(
      run_admin_under_load(busy_id, {"top", "--json", "--limit", "1", "--count", "2", "--interval", "100ms"})
          .output);
  int report_count = 0;
  for (std::string line; std::getline(lines, line); ++report_count) {
    const json report = json::parse(line);
    ASSERT_EQ(report.at("directories").size(), 1);
    EXPECT_EQ(report.at("directories").at(0).at("path"), R"(/wide/caf\xe9\x0a/busy)");
    EXPECT_EQ(report.at("clients").at(0).at("id"), get_client_id());
    EXPECT_EQ(report.at("users").at(0).at("uid"), ::geteuid());
    EXPECT_EQ(report.at("sets").at(0).at("id"), get_client().get_router().find_owner(get_slot(busy_id)));
  }
  EXPECT_EQ(report_count, 2);
  EXPECT_THAT(run_admin_under_load(busy_id, {"top"}), Prints(R"(/wide/caf\xe9\x0a/busy)"));
}

TEST_F(ClientsTest, BadArgumentsEvictNoClient) {
  for (const char* text : {"", "host7", "12ab", "0000000000000000", "0123456789abcdef0"})
    EXPECT_THAT(cluster.run_admin({"clients", "evict", text}), FailsWith(2, "ID")) << text;
  EXPECT_THAT(cluster.run_admin({"clients", "evict", "0123456789abcdef"}), FailsWith(1, "no active client"));
  EXPECT_THAT(cluster.run_admin({"top", "--interval", "0s"}), FailsWith(2, "--interval"));
  EXPECT_THAT(cluster.run_admin({"top", "--limit", "0"}), FailsWith(2, "--limit"));
  EXPECT_THAT(run_shoal({"clients", "--json", "--config", cluster.get_path() / "admin.toml", "evict",
                         "--force", "0123456789abcdef"})
                  .output,
              R"({"id":"0123456789abcdef","evicted":true})"
              "\n");
  EXPECT_THAT(run_task(get_client().create({kRootInodeId, "file"}, {})), IsOk());
}

TEST_F(ClientsTest, CommandsWorkWithoutTheStoreAndOneSet) {
  const auto locks =
      get_client().open_locks(run_task(get_client().create({kRootInodeId, "file"}, {}))->inode_id);
  pb::FileLock lock;
  lock.set_end(1);
  ASSERT_THAT(run_task(locks->try_lock(lock)), IsOk());
  ASSERT_EQ(get_client().get_router().find_owner(get_slot(kRootInodeId)), 1);
  cluster.kill_nodes(get_members(1));
  cluster.kill_nodes(config_servers);

  const CommandResult listing = run_admin_under_load(kRootInodeId, {"clients", "--json"});
  ASSERT_THAT(listing, Succeeds());
  EXPECT_THAT(listing.error_output, HasSubstr("locks of replica set 2"));
  EXPECT_EQ(json::parse(listing.output).at("clients").at(0).at("lock_count"), 1);
  const json report = json::parse(run_admin_under_load(kRootInodeId, {"top", "--json"}).output);
  EXPECT_EQ(report.at("directories").at(0).at("path"), "/");
  EXPECT_EQ(report.at("unavailable_sets").at(0).at("id"), 2);

  EXPECT_THAT(cluster.run_admin({"clients", "evict", get_client_id(), "--request-timeout", "3s"}),
              FailsWith(1, "is incomplete, so repeat the command: failed_sets=2:"));
  EXPECT_EQ(run_task(get_client().create({kRootInodeId, "late"}, {})).code(), ErrorCode::kEvicted);
  ASSERT_THAT(cluster.start(), Succeeds());
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_THAT(cluster.check_volume(), Prints("Clean"));
  cluster.kill_nodes(config_servers);
  EXPECT_THAT(cluster.run_admin({"clients", "evict", get_client_id()}), Prints("Evicted client"));
  EXPECT_EQ(cluster.query_admin({"clients"}).at("clients"), json::array());
}

TEST_F(ClientsTest, CountersIncludeRequestsBetweenServers) {
  ASSERT_THAT(cluster.grow(3), Succeeds());
  ASSERT_THAT(cluster.run_admin({"rebalance", "wait"}), Succeeds());
  const json counters = cluster.query_admin({"counters"});
  int import_count = 0;
  for (const json& server : counters.at("servers")) {
    if (server.at("set_id") == 3) import_count += server.at("request_counts").value("import_batch", 0);
  }
  EXPECT_GT(import_count, 0);
  EXPECT_EQ(counters.at("request_counts").at("import_batch"), import_count);
  EXPECT_THAT(cluster.run_admin({"counters"}), testing::AllOf(Prints("server-9"), Prints("import_batch")));
}

}  // namespace
}  // namespace shoal
