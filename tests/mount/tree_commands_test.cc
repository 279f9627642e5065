// shoal cp, rm and du. Their results are read through a mount.
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <map>
#include <regex>

#include "base/common/escape.h"
#include "mount/permissions_test.h"
#include "posix/acl.h"
#include "tools/tree/copy_endpoint.h"

namespace shoal::mount_test {
namespace {

namespace filesystem = std::filesystem;
using testing::ElementsAre;

constexpr std::array<timespec, 2> kOldTimes{{{1000000000, 1}, {1200000000, 999999999}}};

std::string read_attribute(const path& file_path, const char* name) {
  std::string value(4096, '\0');
  value.resize(std::max<ssize_t>(0, ::lgetxattr(file_path.c_str(), name, value.data(), value.size())));
  return escape_name(value);
}

std::string describe_inode(const path& file_path) {
  struct stat status = {};
  EXPECT_EQ(::lstat(file_path.c_str(), &status), 0) << file_path;
  std::string text =
      fmt::format("mode={:o} owner={}:{} device={} time={}.{}", status.st_mode, status.st_uid, status.st_gid,
                  status.st_rdev, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  for (const char* name : {"user.sample", "system.posix_acl_access", "system.posix_acl_default"})
    text += fmt::format(" {}={}", name, read_attribute(file_path, name));
  if (!S_ISDIR(status.st_mode)) text += fmt::format(" size={} links={}", status.st_size, status.st_nlink);
  if (S_ISLNK(status.st_mode)) text += " target=" + filesystem::read_symlink(file_path).string();
  if (S_ISREG(status.st_mode))
    text += fmt::format(" hash={}", std::hash<std::string>()(read_file(file_path)));
  return text;
}

std::map<std::string, std::string> describe_tree(const path& root) {
  std::map<std::string, std::string> descriptions{{".", describe_inode(root)}};
  for (const auto& entry : filesystem::recursive_directory_iterator(root))
    descriptions[entry.path().lexically_relative(root)] = describe_inode(entry.path());
  return descriptions;
}

void set_attribute(const path& file_path, const char* name, const std::string& value) {
  ASSERT_EQ(get_errno(::setxattr(file_path.c_str(), name, value.data(), value.size(), 0)), 0) << name;
}

void create_files(const path& directory, int file_count) {
  filesystem::create_directories(directory);
  for (int index = 0; index < file_count; ++index) write_file(directory / std::to_string(index), "12345");
}

void create_varied_tree(const path& root) {
  create_files(root / "a/b/c", 3);
  filesystem::create_directory(root / "empty");
  write_file(root / "\xff\n name", "bytes");
  write_file(root / "zero", "", 0);
  write_file(root / "large", generate_content(3 * kMiB + 17, 1));
  write_file(root / std::string(255, 'n'), generate_content(kMiB + 1, 2));
  write_at(open_file(root / "sparse", O_WRONLY | O_CREAT), 5 * kMiB + 3, "data");
  filesystem::resize_file(root / "sparse", 20 * kMiB);
  filesystem::create_symlink("missing", root / "dangling");
  filesystem::create_symlink("..", root / "a/parent");
  filesystem::create_hard_link(root / "large", root / "a/b/large");
  filesystem::create_hard_link(root / "large", root / "a/large");
  filesystem::create_hard_link(root / "dangling", root / "a/dangling");
  ASSERT_EQ(::mknod((root / "fifo").c_str(), S_IFIFO | 0640, 0), 0);
  ASSERT_EQ(::mknod((root / "socket").c_str(), S_IFSOCK | 0600, 0), 0);
  ASSERT_EQ(::mknod((root / "null").c_str(), S_IFCHR | 0600, makedev(1, 3)), 0);
  const std::string acl = encode_acl(
      {{ACL_USER_OBJ, 7}, {ACL_USER, 5, kOther.uid}, {ACL_GROUP_OBJ, 4}, {ACL_MASK, 5}, {ACL_OTHER, 0}});
  for (const char* name : {"a", "large", "a/b/c/0", "a/b/c/1"}) {
    ASSERT_EQ(::chown((root / name).c_str(), kOwner.uid, kSharedGroupId), 0);
    set_attribute(root / name, "system.posix_acl_access", acl);
    ASSERT_EQ(::chmod((root / name).c_str(), 06750), 0);
  }
  for (const char* name : {"a", "large", "a/b/c/0"}) set_attribute(root / name, "user.sample", {"\0x", 2});
  set_attribute(root / "a", "system.posix_acl_default", acl);
  ASSERT_EQ(::lchown((root / "dangling").c_str(), kOwner.uid, kSharedGroupId), 0);
  for (const char* name : {".", "a", "dangling", "large", "a/b/c/1"})
    ASSERT_EQ(::utimensat(AT_FDCWD, (root / name).c_str(), kOldTimes.data(), AT_SYMLINK_NOFOLLOW), 0);
}

class TreeCommandsTest : public PermissionsTest {
 protected:
  CommandResult run_with_config(std::vector<std::string> arguments) const {
    arguments.insert(arguments.end(), {"--config", config_path_});
    return run_shoal(arguments);
  }

  static nlohmann::json query_json(std::vector<std::string> arguments) {
    arguments.emplace_back("--json");
    const CommandResult result = run_shoal(arguments);
    EXPECT_THAT(result, Succeeds());
    return nlohmann::json::parse(result.output);
  }

  // run_with_config then acts as user 65534.
  void use_root_squash_credential() {
    const path credential = host_directory_.get_path() / "squashed.pem";
    ASSERT_THAT(
        run_shoal({"credentials", "issue", "--authority", cluster_.get_path() / "credentials/authority.pem",
                   "--role", "root-squash-client", credential}),
        Succeeds());
    const std::string settings = read_file(config_path_);
    config_path_ = host_directory_.get_path() / "squashed.toml";
    write_file(config_path_, std::regex_replace(settings, std::regex("credential = .*"),
                                                fmt::format("credential = '{}'", credential.string())));
  }

  TemporaryDirectory host_directory_;
  path source_ = host_directory_.get_path() / "source";
  path exported_ = host_directory_.get_path() / "exported";
  path config_path_ = cluster_.get_path() / "client.toml";
};

TEST_F(TreeCommandsTest, CopyPreservesEverythingInEachDirection) {
  create_varied_tree(source_);
  // The next copy reads the tree, which advances its access times.
  const auto expect_old_access_times = [](const path& copy) {
    for (const char* name : {"large", "a/b/c/1", "a"})
      EXPECT_EQ(get_status(copy / name).st_atim.tv_sec, kOldTimes[0].tv_sec) << copy / name;
  };
  ASSERT_THAT(run_with_config({"cp", source_, "shoal:/imported"}), Succeeds());
  expect_old_access_times(first_ / "imported");
  ASSERT_THAT(run_shoal({"cp", first_ / "imported", second_ / "copy"}), Succeeds());
  expect_old_access_times(first_ / "copy");
  ASSERT_THAT(run_shoal({"cp", first_ / "copy/", exported_}), Succeeds());
  expect_old_access_times(exported_);
  for (const path& copy : {first_ / "imported", first_ / "copy", exported_}) {
    SCOPED_TRACE(copy);
    EXPECT_EQ(describe_tree(copy), describe_tree(source_));
    EXPECT_LT(get_status(copy / "sparse").st_blocks * 512, kMiB);
  }
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
}

TEST_F(TreeCommandsTest, ResumedCopyCompletesWhatIsMissing) {
  create_varied_tree(source_);
  for (const auto& [source, copy] : {std::pair(source_, first_ / "copy"), {first_ / "copy", exported_}}) {
    const int file_count = query_json({"cp", source, copy})["file_count"];
    for (const char* name : {"sparse", "large", "a/large", "a/b/c"}) filesystem::remove_all(copy / name);
    for (const char* name : {"sparse", "large", "zero"})
      write_file(copy / tree::make_partial_name(name), "partial");
    EXPECT_THAT(run_shoal({"cp", source, copy}), FailsWith(1, "--resume continues"));
    const nlohmann::json result = query_json({"cp", "--resume", source, copy});
    EXPECT_GE(result["skipped_file_count"], file_count - 7);
    EXPECT_EQ(describe_tree(copy), describe_tree(source_));
  }
}

TEST_F(TreeCommandsTest, KilledCopyLeavesOnlyCompleteFilesUnderTheirNames) {
  create_files(source_, 300);
  for (int index = 0; index < 24; ++index)
    write_file(source_ / fmt::format("large{}", index), generate_content(2 * kMiB, index));
  const path copy = first_ / "copy";
  filesystem::create_directory(copy);
  ChildProcess process(
      [&] { return ::execl(SHOAL_EXECUTABLE, "shoal", "cp", source_.c_str(), copy.c_str(), nullptr); });
  for (int attempt_count = 0; list_names(copy).size() < 30; ++attempt_count)
    ASSERT_LT(attempt_count, 1000000);
  process.send_signal(SIGKILL);
  process.wait_for_exit();
  for (const std::string& name : list_names(copy)) {
    if (!name.starts_with('.')) EXPECT_EQ(describe_inode(copy / name), describe_inode(source_ / name));
  }
  ASSERT_THAT(run_shoal({"cp", "--resume", source_, copy}), Succeeds());
  EXPECT_EQ(describe_tree(copy), describe_tree(source_));
}

TEST_F(TreeCommandsTest, CopyReplacesADifferentFileOnlyWithOverwrite) {
  create_files(source_, 2);
  for (const auto& [source, copy] : {std::pair(source_, first_ / "copy"), {first_ / "copy", exported_}}) {
    ASSERT_THAT(run_shoal({"cp", source, copy}), Succeeds());
    write_file(copy / "0", "edited");
    EXPECT_THAT(run_shoal({"cp", source / "0", copy / "0"}), FailsWith(1, "--overwrite replaces it"));
    EXPECT_THAT(run_shoal({"cp", "--resume", source, copy}), FailsWith(1, "--overwrite replaces it"));
    EXPECT_EQ(read_file(copy / "0"), "edited");
    EXPECT_EQ(query_json({"cp", "--overwrite", source, copy})["file_count"], 1);
    EXPECT_EQ(describe_tree(copy), describe_tree(source_));
  }
}

TEST_F(TreeCommandsTest, CopyDetectsDifferencesWithEqualSizeAndTime) {
  create_files(source_, 3);
  write_file(source_ / "large", generate_content(2 * kMiB, 1));
  for (const char* name : {"sparse", "zeros"})
    write_at(open_file(source_ / name, O_WRONLY | O_CREAT), 2 * kMiB, "data");
  filesystem::create_symlink("a", source_ / "link");
  const auto reset_times = [](const path& directory) {
    for (const std::string& name : list_names(directory))
      ASSERT_EQ(::utimensat(AT_FDCWD, (directory / name).c_str(), kOldTimes.data(), AT_SYMLINK_NOFOLLOW), 0);
  };
  reset_times(source_);
  for (const auto& [source, copy] : {std::pair(source_, first_ / "copy"), {first_ / "copy", exported_}}) {
    ASSERT_THAT(run_shoal({"cp", source, copy}), Succeeds());
    write_file(copy / "0", "54321");
    set_attribute(copy / "1", "user.sample", "added");
    ASSERT_EQ(::chown((copy / "2").c_str(), kOwner.uid, kSharedGroupId), 0);
    for (const char* name : {"large", "sparse"}) write_at(open_file(copy / name, O_WRONLY), kMiB, "edited");
    write_at(open_file(copy / "zeros", O_WRONLY), kMiB, std::string(100, '\0'));
    filesystem::remove(copy / "link");
    filesystem::create_symlink("b", copy / "link");
    reset_times(copy);
    EXPECT_THAT(run_shoal({"cp", "--resume", source, copy}), FailsWith(1, "error_count=6"));
    EXPECT_EQ(query_json({"cp", "--overwrite", source, copy})["skipped_file_count"], 1);
    EXPECT_EQ(describe_tree(copy), describe_tree(source_));
  }
}

TEST_F(TreeCommandsTest, CopyKeepsAFileWhoseNameResemblesAPartialName) {
  create_files(source_, 1);
  set_attribute(source_ / "0", "user.sample", "value");
  for (const auto& [source, copy] : {std::pair(source_, first_ / "copy"), {first_ / "copy", exported_}}) {
    filesystem::create_directory(copy);
    write_file(copy / ".0._shoal", "kept");
    ASSERT_THAT(run_shoal({"cp", source / "0", copy / "0"}), Succeeds());
    EXPECT_THAT(list_names(copy), ElementsAre(".0._shoal", "0"));
  }
}

TEST_F(TreeCommandsTest, CopyDoesNotEnterItsSourceFromTheDestination) {
  create_files(first_ / "data/run/run", 1);
  write_file(first_ / "data/run/0", "outer");
  EXPECT_THAT(run_shoal({"cp", "--overwrite", first_ / "data/run", first_ / "data"}),
              FailsWith(1, "into itself"));
  EXPECT_EQ(read_file(first_ / "data/run/0"), "outer");
  create_files(first_ / "tree" / first_.filename(), 1);
  EXPECT_THAT(run_shoal({"cp", "--resume", first_ / "tree", first_.parent_path()}),
              FailsWith(1, "ShoalFS mount inside the destination"));
  EXPECT_THAT(list_names(first_), ElementsAre("data", "tree"));
}

TEST_F(TreeCommandsTest, ArgumentsAreNeitherDroppedNorReinterpreted) {
  create_files(first_ / "1/2/3/4/5/6/7/8/9/10", 1);
  EXPECT_EQ(query_json({"du", "-d", "010", first_})["paths"].size(), 11);
  EXPECT_THAT(run_with_config({"drain-set", ""}), FailsWith(2, "expected a non-negative integer"));
  EXPECT_THAT(run_shoal({"du", first_, "++"}), FailsWith(2, "./++"));
  EXPECT_THAT(run_shoal({"du", "--", first_, "--"}), FailsWith(1, "--: is not on a ShoalFS mount"));
}

TEST_F(TreeCommandsTest, CopyDoesNotFollowASymbolicLinkAtTheDestination) {
  create_files(source_ / "inner", 1);
  ASSERT_THAT(run_shoal({"cp", source_, first_ / "source"}), Succeeds());
  for (const auto& [source, copy] : {std::pair(source_, first_ / "copy"), {first_ / "source", exported_}}) {
    filesystem::create_directories(copy / "other");
    filesystem::create_symlink("other", copy / "inner");
    EXPECT_THAT(run_shoal({"cp", "--overwrite", source, copy}), FailsWith(1, "Not a directory"));
    EXPECT_TRUE(filesystem::is_empty(copy / "other"));
  }
}

TEST_F(TreeCommandsTest, CopyRefusesInvalidOperands) {
  create_files(first_ / "a/b", 1);
  filesystem::create_symlink("a/b", first_ / "link");
  for (const char* destination : {"shoal:/a", "shoal:/a/b/c", "shoal:/link/c", "shoal:/a/b/.."})
    EXPECT_THAT(run_with_config({"cp", "--resume", second_ / "a", destination}), FailsWith(1, "into itself"));
  EXPECT_THAT(run_shoal({"cp", first_, second_ / "copy"}), FailsWith(1, "into itself"));
  EXPECT_THAT(run_shoal({"cp", source_, exported_}), FailsWith(1, "neither SOURCE nor DESTINATION"));
  EXPECT_THAT(run_shoal({"cp", source_, first_ / "copy"}), FailsWith(1, "No such file"));
  EXPECT_THAT(run_shoal({"cp", first_ / "a", "shoal:/copy"}), FailsWith(1, "requires --config"));
  EXPECT_THAT(list_names(first_), ElementsAre("a", "link"));
  EXPECT_THAT(run_shoal({"cp", mount_directory_.get_path(), first_ / "copy"}),
              FailsWith(1, "is a ShoalFS mount inside the source"));
}

TEST_F(TreeCommandsTest, RemovalTakesWideAndDeepTreesAndFollowsNoLink) {
  create_files(source_ / "wide", 5000);
  for (int index = 0; index < 300; ++index) create_files(source_ / "many" / std::to_string(index), 1);
  path deep = source_;
  for (int depth = 0; depth < 200; ++depth) deep /= "d";
  create_files(deep, 1);
  filesystem::create_symlink("../kept", source_ / "link");
  create_files(first_ / "kept", 1);
  filesystem::create_symlink("kept", first_ / "link");
  ASSERT_THAT(run_shoal({"cp", source_, first_ / "tree"}), Succeeds());
  EXPECT_EQ(describe_inode(second_ / "tree/wide"), describe_inode(source_ / "wide"));
  EXPECT_EQ(query_json({"du", first_ / "tree"})["paths"][0]["file_count"], 5302);

  const nlohmann::json result = query_json({"rm", "-r", first_ / "tree", first_ / "link/"});
  EXPECT_EQ(result["file_count"], 5303);
  EXPECT_EQ(result["directory_count"], 503);
  EXPECT_THAT(list_names(first_), ElementsAre("kept"));
  EXPECT_THAT(list_names(first_ / "kept"), ElementsAre("0"));
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
}

TEST_F(TreeCommandsTest, RemovalRefusesInvalidOperands) {
  create_files(first_ / "a", 1);
  for (const char* root : {"shoal:/", "shoal://", "shoal:/a/..", "shoal:/a/."})
    EXPECT_THAT(run_with_config({"rm", "-rf", root}), FailsWith(1, "cannot remove the volume's root"));
  EXPECT_THAT(run_shoal({"rm", "-rf", first_}), FailsWith(1, "cannot remove a mount point"));
  EXPECT_THAT(run_shoal({"rm", "-rf", ""}), FailsWith(1, "the path is empty"));
  EXPECT_THAT(run_shoal({"rm", first_ / "a"}), FailsWith(1, "--recursive"));
  EXPECT_THAT(run_shoal({"rm", "-r", first_ / "a", "--dry-run"}), FailsWith(2, "--dry-run"));
  EXPECT_THAT(run_shoal({"rm", "[a,b]"}), FailsWith(1, "[a,b]: is not on a ShoalFS mount"));
  EXPECT_THAT(run_with_config({"rm", "-rf", source_ / "a"}), FailsWith(1, "shoal:/PATH"));
  EXPECT_THAT(run_shoal({"rm", "-rf", "--config", source_, "shoal:/a"}), FailsWith(1, "cannot connect"));
  EXPECT_THAT(run_shoal({"rm", "-r", add_mount({"--read-only"}) / "a"}), FailsWith(1, "Read-only"));
  EXPECT_THAT(run_shoal({"rm", first_ / "\xff"}), FailsWith(1, "\\xff: No such file"));
  EXPECT_THAT(run_shoal({"rm", "-f", first_ / "missing"}), Succeeds());
  EXPECT_THAT(list_names(first_ / "a"), ElementsAre("0"));
}

TEST_F(TreeCommandsTest, MountedPathIsRefusedWithTheConfigOfAnotherVolume) {
  const LocalCluster other_cluster;
  ASSERT_THAT(other_cluster.start({"--servers", "3"}), Succeeds());
  config_path_ = other_cluster.get_path() / "client.toml";
  create_files(first_ / "a", 2);
  EXPECT_THAT(run_with_config({"rm", "-rf", first_ / "a"}), FailsWith(1, "does not show the volume"));
}

TEST_F(TreeCommandsTest, CommandsHaveTheCallersPermissions) {
  for (const auto& [name, mode] : {std::pair("tree", 0777),
                                   {"tree/open", 0777},
                                   {"tree/sticky", 01777},
                                   {"tree/private", 0700},
                                   {"tree/fixed", 0755}}) {
    create_files(first_ / name, 1);
    ASSERT_EQ(::chmod((first_ / name).c_str(), mode), 0);
  }
  ASSERT_EQ(::chmod((first_ / "tree/0").c_str(), 0600), 0);
  ASSERT_EQ(::chmod((first_ / "tree/fixed/0").c_str(), 06755), 0);
  use_root_squash_credential();

  EXPECT_THAT(run_with_config({"du", "shoal:/tree"}), FailsWith(1, "tree/private: Permission denied"));
  EXPECT_THAT(run_with_config({"cp", "shoal:/tree", exported_}), FailsWith(1, "tree/0: Permission denied"));
  EXPECT_THAT(list_names(exported_), ElementsAre("fixed", "open", "sticky"));
  EXPECT_THAT(run_with_config({"cp", "shoal:/tree/fixed/0", "shoal:/0"}), FailsWith(1, "Permission denied"));
  EXPECT_THAT(run_with_config({"cp", "--overwrite", "shoal:/tree/fixed/0", "shoal:/tree/sticky/0"}),
              FailsWith(1, "not permitted"));
  ASSERT_THAT(run_with_config({"cp", "shoal:/tree/fixed", "shoal:/tree/copy"}), Succeeds());
  EXPECT_EQ(get_status(first_ / "tree/copy/0").st_uid, 65534);
  EXPECT_EQ(get_status(first_ / "tree/copy/0").st_mode, S_IFREG | 0755);

  EXPECT_THAT(run_with_config({"rm", "-r", "shoal:/tree"}), FailsWith(1, "error_count=3"));
  EXPECT_THAT(list_names(first_ / "tree"), ElementsAre("fixed", "private", "sticky"));
  for (const char* name : {"fixed", "private", "sticky"})
    EXPECT_THAT(list_names(first_ / "tree" / name), ElementsAre("0"));
}

TEST_F(TreeCommandsTest, UsageCountsHardLinksOnceAndHolesAsApparent) {
  create_files(first_ / "tree/\xff/inner", 3);
  write_file(first_ / "tree/file", std::string(8192, 'x'));
  filesystem::resize_file(first_ / "tree/file", kGiB);
  filesystem::create_hard_link(first_ / "tree/file", first_ / "tree/link");
  const auto make_usage = [&](const std::string& name, std::uint64_t stored_bytes,
                              std::uint64_t apparent_bytes, int file_count, int directory_count) {
    return nlohmann::json{{"path", second_ / name},
                          {"stored_bytes", stored_bytes},
                          {"apparent_bytes", apparent_bytes},
                          {"file_count", file_count},
                          {"directory_count", directory_count}};
  };
  EXPECT_THAT(query_json({"du", "--max-depth", "1", second_ / "tree", second_ / "tree/file"})["paths"],
              ElementsAre(make_usage("tree", 8192 + 15, kGiB + 15, 5, 3),
                          make_usage("tree/\\xff", 15, 15, 3, 2), make_usage("tree/file", 8192, kGiB, 1, 0)));
  EXPECT_THAT(run_with_config({"du", "shoal:/"}), Prints("8.0 KiB  1.0 GiB   5      4            shoal:/"));
}

}  // namespace
}  // namespace shoal::mount_test
