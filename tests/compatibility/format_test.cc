// Opens the clusters that earlier releases have stored.
#include <cstring>
#include <fstream>
#include <set>

#include "client/file_status.h"
#include "cluster/test_client.h"
#include "compatibility/fixtures.h"
#include "support/result_matchers.h"
#include "support/wait_until.h"

namespace shoal {
namespace {

using std::filesystem::directory_iterator;
using std::filesystem::path;
using testing::ElementsAre;
using testing::Pair;

class StoredFormatTest : public testing::TestWithParam<path> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(extract_fixture(GetParam(), cluster_));
    ASSERT_THAT(cluster_.start(), Succeeds());
    ASSERT_TRUE(cluster_.wait_until_healthy());
    client_.emplace(cluster_);
  }

  Client& get_client() { return client_->get_client(); }

  template <typename T>
  T await_value(Task<Result<T>> task) {
    Result<T> result = client_->get_loop().run_until_complete(std::move(task));
    EXPECT_THAT(result, IsOk());
    return result ? *std::move(result) : T();
  }

  void verify_directory(InodeId directory_id, const path& expected_directory) {
    std::multiset<std::string> names;
    const std::unique_ptr<DirectoryStream> stream = get_client().open_directory(directory_id);
    for (std::vector<DirectoryEntry> page; !(page = await_value(stream->read_page())).empty();) {
      for (const DirectoryEntry& entry : page) names.insert(entry.name);
    }
    std::multiset<std::string> expected_names;
    for (const path& expected_path : directory_iterator(expected_directory)) {
      expected_names.insert(expected_path.filename());
      verify_inode(await_value(get_client().lookup({directory_id, expected_path.filename()})), expected_path);
    }
    EXPECT_EQ(names, expected_names);
  }

  void verify_inode(const Attributes& inode, const path& expected_path) {
    SCOPED_TRACE(expected_path);
    const struct stat actual = to_stat(inode);
    struct stat expected = {};
    ASSERT_EQ(::lstat(expected_path.c_str(), &expected), 0);
    ASSERT_EQ(actual.st_mode, expected.st_mode);
    if (S_ISDIR(inode.mode)) return verify_directory(inode.inode_id, expected_path);
    EXPECT_EQ(actual.st_nlink, expected.st_nlink);
    EXPECT_EQ(actual.st_size, expected.st_size);
    EXPECT_EQ(actual.st_mtim.tv_sec, expected.st_mtim.tv_sec);
    EXPECT_EQ(actual.st_mtim.tv_nsec, expected.st_mtim.tv_nsec);
    if (S_ISLNK(inode.mode)) {
      EXPECT_EQ(await_value(get_client().read_symlink(inode.inode_id)), read_symlink(expected_path));
    } else if (S_ISREG(inode.mode)) {
      std::ifstream expected_file(expected_path, std::ios::binary);
      const std::string expected_content(std::istreambuf_iterator<char>(expected_file), {});
      const std::unique_ptr<OpenFile> file = get_client().open_file(inode.inode_id);
      EXPECT_TRUE(await_value(file->read(0, inode.size + 1)).view() == expected_content);
    }
  }

  auto get_extended_attributes(const std::string& volume_path) {
    const Attributes inode = await_value(get_client().lookup_path(volume_path));
    return await_value(get_client().get_extended_attributes(inode.inode_id));
  }

  FixtureAddressLock address_lock_;
  LocalCluster cluster_;
  std::optional<TestClient> client_;
};

TEST_P(StoredFormatTest, OpensWithEveryFileAndAcceptsWrites) {
  verify_directory(kRootInodeId, cluster_.get_path().parent_path() / "expected");
  EXPECT_THAT(get_extended_attributes("wide/hard-link"), ElementsAre(Pair("user.sample", "NA12878")));
  EXPECT_THAT(get_extended_attributes("wide"), ElementsAre(Pair("user.project", "genomes")));

  const FileSizes new_files = make_file_sizes("new", 10);
  for (const char* directory_name : {"narrow", "wide"}) {
    EXPECT_THAT(client_->publish_files(directory_name, new_files), IsOk());
    EXPECT_THAT(client_->verify_files(directory_name, new_files), IsOk());
  }
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
}

using ChecksumMigrationTest = StoredFormatTest;

TEST_P(ChecksumMigrationTest, KeepsEveryFileAfterAddingRecordChecksums) {
  const std::vector<std::string> names{"server-1", "server-2", "server-3",
                                       "config-1", "config-2", "config-3"};
  for (const std::string& name : names) {
    const auto is_migrated = [&] {
      std::ifstream log(cluster_.get_node_path(name) / "log");
      const std::string text(std::istreambuf_iterator<char>(log), {});
      return text.find("every record has a checksum") != std::string::npos;
    };
    ASSERT_TRUE(wait_until(client_->get_loop(), is_migrated)) << name;
  }
  cluster_.kill_nodes(names);
  ASSERT_THAT(cluster_.start(), Succeeds());
  ASSERT_TRUE(cluster_.wait_until_healthy());
  verify_directory(kRootInodeId, cluster_.get_path().parent_path() / "expected");
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
}

TEST_P(StoredFormatTest, FindsTheHolesOfAFileWithoutABlockMap) {
  const Attributes sparse = await_value(get_client().lookup_path("narrow/sparse"));
  EXPECT_EQ(await_value(get_client().seek_file(sparse.inode_id, 0, SeekTarget::kHole)), 0);
  EXPECT_EQ(await_value(get_client().seek_file(sparse.inode_id, 0, SeekTarget::kData)), 3 * kMiB);
  EXPECT_EQ(await_value(get_client().seek_file(sparse.inode_id, 3 * kMiB, SeekTarget::kHole)), sparse.size);
  const Attributes dense = await_value(get_client().lookup_path("narrow/striped"));
  EXPECT_EQ(await_value(get_client().seek_file(dense.inode_id, kMiB + 1, SeekTarget::kData)), kMiB + 1);
  EXPECT_EQ(await_value(get_client().seek_file(dense.inode_id, 0, SeekTarget::kHole)), dense.size);
}

TEST_P(StoredFormatTest, CountsTheExistingFiles) {
  std::set<ino_t> inode_numbers;
  for (const path& expected_path :
       std::filesystem::recursive_directory_iterator(cluster_.get_path().parent_path() / "expected")) {
    struct stat expected = {};
    ASSERT_EQ(::lstat(expected_path.c_str(), &expected), 0);
    inode_numbers.insert(expected.st_ino);
  }
  const std::uint64_t expected_count = inode_numbers.size() + 1;  // With the root.
  std::uint64_t inode_count = 0;
  EXPECT_TRUE(wait_until(client_->get_loop(),
                         [&] {
                           inode_count = await_value(get_client().get_usage()).inode_count();
                           return inode_count == expected_count;
                         }))
      << "inode_count=" << inode_count << " expected_count=" << expected_count;
}

std::vector<path> list_fixtures_without_checksums() {
  std::vector<path> fixtures = list_fixtures();
  std::erase_if(fixtures,
                [](const path& fixture) { return ::strverscmp(fixture.filename().c_str(), "0.4.0") >= 0; });
  return fixtures;
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredFormatTest, testing::ValuesIn(list_fixtures()));
INSTANTIATE_TEST_SUITE_P(Releases, ChecksumMigrationTest,
                         testing::ValuesIn(list_fixtures_without_checksums()));

}  // namespace
}  // namespace shoal
