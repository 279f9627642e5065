// The commands that change the members of the configuration store.
#include <fmt/ranges.h>

#include <regex>

#include "base/runtime/whole_file.h"
#include "base/settings/admin_settings.h"
#include "cluster/cluster_fixture.h"
#include "rpc/address.h"

namespace shoal {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAreArray;

class ConfigMembershipTest : public ClusterFixture {
 protected:
  // Also starts config-4 to config-6, which are not members.
  void SetUp() override {
    directories.erase("large");
    ASSERT_NO_FATAL_FAILURE(start_with_files({"--servers", "3"}));
    old_addresses = load_admin_settings(cluster.get_path() / "admin.toml")->config_servers;
    HostAndPort address = *parse_address(old_addresses.front());
    for (address.port = 30001; address.port <= 30003; ++address.port)
      new_addresses.push_back(format_address(address));
    std::vector<Address> addresses = old_addresses;
    addresses.insert(addresses.end(), new_addresses.begin(), new_addresses.end());
    const std::filesystem::path path = cluster.get_path() / "cluster.toml";
    const std::string settings =
        std::regex_replace(*read_whole_file(path, kMiB), std::regex(R"(config_servers = \[[^\]]*\])"),
                           fmt::format("config_servers = {}", addresses));
    ASSERT_THAT(write_whole_file(path, settings, 0600, ExistingFile::kReplace), IsOk());
    ASSERT_THAT(cluster.start(), Succeeds());
  }

  std::vector<Address> list_member_addresses() {
    const nlohmann::json status = cluster.get_status();
    std::vector<Address> addresses;
    for (const nlohmann::json& member : status.at("config_store").at("members"))
      addresses.push_back(member.at("address"));
    return addresses;
  }

  std::vector<Address> old_addresses;
  std::vector<Address> new_addresses;
};

TEST_F(ConfigMembershipTest, MovesEveryMemberUnderLoad) {
  start_load();
  cluster.signal_nodes({"server-1"}, SIGSTOP);
  for (std::size_t index = 0; index < old_addresses.size(); ++index) {
    EXPECT_THAT(cluster.run_admin({"move-config-server", old_addresses[index], new_addresses[index]}),
                Prints("can be stopped"));
    cluster.kill_nodes({config_servers[index]});
  }
  cluster.signal_nodes({"server-1"}, SIGCONT);
  ASSERT_NO_FATAL_FAILURE(stop_load());
  EXPECT_THAT(list_member_addresses(), UnorderedElementsAreArray(new_addresses));
  EXPECT_TRUE(cluster.wait_for_status([](const nlohmann::json& status) {
    return std::ranges::all_of(status.at("servers"),
                               [](const nlohmann::json& server) { return server.at("alive") == true; });
  }));
  expect_intact_cluster();
  const CommandResult status = cluster.run_admin({"status"});
  EXPECT_THAT(status, Prints("config_servers on " + new_addresses[0]));
  EXPECT_THAT(status.error_output, HasSubstr("admin.toml differs from the store's members"));
  EXPECT_THAT(*read_whole_file(cluster.get_node_path("server-2") / "log", kMiB),
              HasSubstr("config_servers differs"));
}

TEST_F(ConfigMembershipTest, AddsAndRemovesMembersUnlessThatIsUnsafe) {
  EXPECT_THAT(cluster.run_admin({"remove-config-server", old_addresses[0]}), FailsWith(1, "left with 2"));
  EXPECT_THAT(cluster.run_admin({"add-config-server", "no-port"}), FailsWith(1, "no-port"));
  EXPECT_THAT(cluster.run_admin({"add-config-server", old_addresses[0]}), FailsWith(1, "is already one of"));
  EXPECT_THAT(cluster.run_admin({"move-config-server", "", new_addresses[0]}), FailsWith(1, "is not one of"));
  EXPECT_THAT(cluster.run_admin({"add-config-server", new_addresses[0], "--dry-run"}), Prints("Dry run"));
  EXPECT_THAT(list_member_addresses(), UnorderedElementsAreArray(old_addresses));

  EXPECT_EQ(cluster.query_admin({"add-config-server", new_addresses[0]}).at("config_servers").size(), 4);
  ASSERT_THAT(cluster.run_admin({"add-config-server", new_addresses[1]}), Succeeds());
  cluster.kill_nodes({"config-1", "config-2"});
  EXPECT_THAT(cluster.run_admin({"remove-config-server", old_addresses[2]}),
              FailsWith(1, "lose its majority"));
  EXPECT_THAT(cluster.run_admin({"remove-config-server", old_addresses[0]}), Succeeds());
  EXPECT_THAT(cluster.run_admin({"remove-config-server", old_addresses[1]}), Succeeds());
  EXPECT_THAT(list_member_addresses(),
              testing::UnorderedElementsAre(old_addresses[2], new_addresses[0], new_addresses[1]));
  expect_intact_cluster();
}

}  // namespace
}  // namespace shoal
