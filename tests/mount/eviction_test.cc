// `shoal clients`, its eviction and `shoal top`, with mounts.
#include <sys/file.h>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

class EvictionTest : public MountTest {
 protected:
  // Returns null if the mount is not listed.
  nlohmann::json find_client(const path& mount_point) {
    const nlohmann::json listing = cluster_.query_admin({"clients"});
    for (const nlohmann::json& client : listing.at("clients")) {
      if (client.at("mount_point") == mount_point.string()) return client;
    }
    return nullptr;
  }
};

TEST_F(EvictionTest, EvictedMountLosesItsLockAndFailsEveryCall) {
  write_file(first_ / "file", "old");
  const FileDescriptor holder = open_file(first_ / "file", O_RDWR | O_CLOEXEC);
  const FileDescriptor contender = open_file(second_ / "file", O_RDWR | O_CLOEXEC);
  ASSERT_EQ(::flock(holder.get(), LOCK_EX), 0);
  for (int index = 0; index < 20; ++index) ASSERT_EQ(read_content(holder), "old");
  ASSERT_EQ(get_errno(::flock(contender.get(), LOCK_EX | LOCK_NB)), EAGAIN);
  const nlohmann::json client = find_client(first_);
  EXPECT_EQ(client.at("process_id"), get_mount_process(first_));
  EXPECT_EQ(client.at("lock_count"), 1);
  EXPECT_EQ(find_client(second_).at("lock_count"), 0);

  ASSERT_THAT(cluster_.run_admin({"clients", "evict", client.at("id")}), Succeeds());
  EXPECT_EQ(::flock(contender.get(), LOCK_EX | LOCK_NB), 0);
  write_at(contender, 0, "new");
  char byte = 'x';
  EXPECT_EQ(get_errno(::pread(holder.get(), &byte, 1, 0)), ESHUTDOWN);
  EXPECT_EQ(get_errno(::pwrite(holder.get(), &byte, 1, 0)), ESHUTDOWN);
  EXPECT_EQ(try_open(first_ / "late", O_WRONLY | O_CREAT), ESHUTDOWN);
  EXPECT_THAT(read_file(first_.string() + ".log"), testing::HasSubstr("an administrator has evicted client"));
  EXPECT_EQ(find_client(first_), nullptr);

  const path new_mount = add_mount();
  EXPECT_EQ(read_file(new_mount / "file"), "new");
  EXPECT_EQ(try_open(new_mount / "late", O_RDONLY), ENOENT);
  EXPECT_THAT(cluster_.check_volume(), Prints("Clean"));
}

TEST_F(EvictionTest, UnusedMountIsListed) {
  EXPECT_TRUE(
      cluster_.wait_for_status([this](const nlohmann::json&) { return find_client(second_) != nullptr; }));
}

TEST_F(EvictionTest, TopCountsRequestsTowardsTheCallingUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "acting as another user requires root";
  ASSERT_EQ(::chmod(first_.c_str(), 0777), 0);
  const FileDescriptor first_root = open_file(first_, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const FileDescriptor second_root = open_file(second_, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  // No cache can answer a change, or another mount's first lookup of its result.
  const auto create_directories = [&] {
    for (int index = 0; index < 50; ++index) ::mkdirat(first_root.get(), std::to_string(index).c_str(), 0755);
    return ::mkdirat(first_root.get(), "last", 0755);
  };
  const auto look_up_directory = [&] {
    struct stat status = {};
    return ::fstatat(second_root.get(), "last", &status, 0);
  };
  ASSERT_EQ(call_as_user({.uid = 4321, .gid = 4321}, create_directories), 0);
  ASSERT_EQ(call_as_user({.uid = 4322, .gid = 4322}, look_up_directory), 0);
  const nlohmann::json users = cluster_.query_admin({"top"}).at("users");
  std::vector<uid_t> uids;
  for (const nlohmann::json& user : users) uids.push_back(user.at("uid"));
  EXPECT_EQ(uids.at(0), 4321U) << users;
  EXPECT_THAT(uids, testing::Contains(4322U)) << users;
}

}  // namespace
}  // namespace shoal::mount_test
