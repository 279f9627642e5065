// Starts nodes on the data directories of others, which this release or an earlier one has written.
#include <fmt/ranges.h>

#include <fstream>
#include <map>

#include "base/settings/admin_settings.h"
#include "cluster/local_cluster.h"
#include "compatibility/fixtures.h"
#include "rpc/credentials.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::map<fs::path, std::string> read_files(const fs::path& directory) {
  std::map<fs::path, std::string> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    std::string& content = files[entry.path()];
    if (!entry.is_regular_file()) continue;
    std::ifstream file(entry.path(), std::ios::binary);
    content.assign(std::istreambuf_iterator<char>(file), {});
  }
  return files;
}

class DirectoryOwnerTest : public testing::TestWithParam<fs::path> {
 protected:
  void SetUp() override {
    if (GetParam().empty()) {
      ASSERT_THAT(cluster_.start({"--servers", "6"}), Succeeds());
      ASSERT_THAT(cluster_.stop(), Succeeds());
      return;
    }
    ASSERT_NO_FATAL_FAILURE(extract_fixture(GetParam(), cluster_));
    // A fixture holds no credentials.
    const fs::path directory = cluster_.get_path() / "credentials";
    fs::create_directories(directory);
    ASSERT_TRUE(create_authority_file(directory / "authority.pem"));
    ASSERT_TRUE(issue_credential_file(directory / "authority.pem", Role::kServer, directory / "server.pem"));
  }

  static AdminSettings load_settings(const LocalCluster& cluster) {
    return *load_admin_settings(cluster.get_path() / "admin.toml");
  }

  [[nodiscard]] fs::path get_data_path(const std::string& name) const {
    return cluster_.get_node_path(name) / "data";
  }

  // Runs a node of `cluster` on `directory`, and returns the message of its refusal.
  static std::string run_refused_node(const LocalCluster& cluster, std::vector<std::string> arguments,
                                      const fs::path& directory) {
    const auto files = read_files(directory);
    arguments.insert(
        arguments.end(),
        {"--data-directory", directory, "--credential", cluster.get_path() / "credentials/server.pem",
         fmt::format("--config-servers={}", fmt::join(load_settings(cluster).config_servers, ","))});
    const CommandResult result = run_shoal(arguments);
    EXPECT_THAT(result, FailsWith(2, directory.string()));
    EXPECT_TRUE(read_files(directory) == files) << directory << " has changed";
    return result.error_output;
  }

  FixtureAddressLock address_lock_;
  LocalCluster cluster_;
};

TEST_P(DirectoryOwnerTest, DirectoryOfAnotherNodeIsRefusedUnchangedWithoutTheStore) {
  const AdminSettings settings = load_settings(cluster_);
  const std::vector<std::string> server{"server", "--name", "server-1", "--listen", settings.servers[0]};
  const std::vector<std::string> config_server{"config-server", "--listen", settings.config_servers[1]};
  for (const std::string name : {"server-2", "server-6"}) {
    EXPECT_THAT(run_refused_node(cluster_, server, get_data_path(name)),
                HasSubstr("belongs to storage server " + name + ", but this is storage server server-1"));
  }
  EXPECT_THAT(run_refused_node(cluster_, server, get_data_path("config-3")),
              testing::ContainsRegex("configuration server.*, but this is storage server server-1"));
  EXPECT_THAT(
      run_refused_node(cluster_, config_server, get_data_path("server-1")),
      HasSubstr("storage server server-1, but this is configuration server " + settings.config_servers[1]));
  EXPECT_THAT(run_refused_node(cluster_, config_server, get_data_path("config-1")),
              HasSubstr("belongs to configuration server " + settings.config_servers[0]));
  ASSERT_THAT(cluster_.start(), Succeeds());
  ASSERT_TRUE(cluster_.wait_until_healthy());
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
}

TEST_P(DirectoryOwnerTest, DirectoryOfAnotherClusterIsRefusedUnchanged) {
  const LocalCluster other_cluster;
  ASSERT_THAT(other_cluster.start({"--servers", "3"}), Succeeds());
  other_cluster.kill_nodes({"server-1"});
  EXPECT_THAT(
      run_refused_node(other_cluster,
                       {"server", "--name", "server-1", "--listen", load_settings(other_cluster).servers[0]},
                       get_data_path("server-1")),
      testing::ContainsRegex(
          "server-1 of cluster [0-9a-f]+, but this is storage server server-1 of cluster [0-9a-f]+"));
}

TEST_P(DirectoryOwnerTest, RunningClusterRecognizesCopies) {
  const AdminSettings settings = load_settings(cluster_);
  const TemporaryDirectory copies;
  for (const char* name : {"server-1", "config-3"})
    fs::copy(get_data_path(name), copies.get_path() / name, fs::copy_options::recursive);
  ASSERT_THAT(cluster_.start(), Succeeds());
  ASSERT_TRUE(cluster_.wait_until_healthy());
  cluster_.kill_nodes({"server-3", "config-2"});
  EXPECT_THAT(run_refused_node(cluster_, {"server", "--name", "server-1", "--listen", settings.servers[2]},
                               copies.get_path() / "server-1"),
              HasSubstr("storage server server-1 is already running at " + settings.servers[0]));
  EXPECT_THAT(run_refused_node(cluster_, {"config-server", "--listen", settings.config_servers[1]},
                               copies.get_path() / "config-3"),
              HasSubstr("belongs to configuration server " + settings.config_servers[2]));
}

INSTANTIATE_TEST_SUITE_P(Releases, DirectoryOwnerTest, testing::ValuesIn(list_fixtures()));
INSTANTIATE_TEST_SUITE_P(Current, DirectoryOwnerTest, testing::Values(fs::path()));

}  // namespace
}  // namespace shoal
