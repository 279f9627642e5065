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
  const FileDescriptor root = open_file(first_, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const auto look_up_missing_name = [&] {
    struct stat status = {};
    for (int index = 0; index < 200; ++index) ::fstatat(root.get(), "missing", &status, 0);
    return ::fstatat(root.get(), "missing", &status, 0);
  };
  ASSERT_EQ(call_as_user({.uid = 4321, .gid = 4321}, look_up_missing_name), ENOENT);
  EXPECT_EQ(cluster_.query_admin({"top"}).at("users").at(0).at("uid"), 4321);
}

}  // namespace
}  // namespace shoal::mount_test
