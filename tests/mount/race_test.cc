// The kernel splits a system call into several requests, and another mount changes the names in between.
#include <atomic>
#include <future>
#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using RaceTest = MountTest;

constexpr int kIterationCount = 200;

// Calls `function` repeatedly until the result is destroyed.
std::jthread repeat_in_background(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) function();
  });
}

int rename_path(const path& source, const path& destination) {
  return get_errno(::rename(source.c_str(), destination.c_str()));
}

TEST_F(RaceTest, FileThatIsBeingReplacedAlwaysOpens) {
  write_file(first_ / "file", "content");
  const std::jthread publisher = repeat_in_background([this] {
    write_file(first_ / "temporary", "content");
    EXPECT_EQ(rename_path(first_ / "temporary", first_ / "file"), 0);
  });
  for (int iteration = 0; iteration < 5 * kIterationCount; ++iteration) {
    ASSERT_EQ(read_file(second_ / "file"), "content");
    ASSERT_EQ(get_status(second_ / "file").st_size, 7);
  }
}

TEST_F(RaceTest, CreateWithoutExclusionAlwaysSucceeds) {
  const std::jthread competitor = repeat_in_background([this] {
    EXPECT_EQ(try_open(first_ / "file", O_WRONLY | O_CREAT), 0);
    ::unlink((first_ / "file").c_str());
  });
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    ASSERT_EQ(try_open(second_ / "file", O_WRONLY | O_CREAT | O_TRUNC), 0);
    ::unlink((second_ / "file").c_str());
  }
}

TEST_F(RaceTest, ExactlyOneExclusiveCreateSucceeds) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const std::string name = std::to_string(iteration);
    auto competitor = std::async(std::launch::async, try_open, first_ / name, O_CREAT | O_EXCL);
    const int result = try_open(second_ / name, O_CREAT | O_EXCL);
    ASSERT_EQ(std::multiset({result, competitor.get()}), std::multiset({0, EEXIST}));
  }
}

// The delays spread the second rename's two lookups over the commit of the first.
TEST_F(RaceTest, ExactlyOneOfTwoEqualRenamesSucceeds) {
  for (int iteration = 0; iteration < 2 * kIterationCount; ++iteration) {
    const std::string claimed_name = "claimed" + std::to_string(iteration);
    if (iteration % 2 == 0) {
      write_file(first_ / "task", "");
    } else {
      std::filesystem::create_directory(first_ / "task");
    }
    auto competitor = std::async(std::launch::async, rename_path, first_ / "task", first_ / claimed_name);
    std::this_thread::sleep_for(std::chrono::microseconds(5 * iteration));
    const int result = rename_path(second_ / "task", second_ / claimed_name);
    ASSERT_EQ(std::multiset({result, competitor.get()}), std::multiset({0, ENOENT}));
  }
}

TEST_F(RaceTest, DirectoryThatIsBeingRemovedExistsOrIsMissing) {
  const std::jthread competitor = repeat_in_background([this] {
    EXPECT_TRUE(std::filesystem::create_directory(first_ / "directory"));
    EXPECT_TRUE(std::filesystem::remove(first_ / "directory"));
  });
  for (int iteration = 0; iteration < 10 * kIterationCount; ++iteration) {
    struct stat status = {};
    const int result = get_errno(::stat((second_ / "directory").c_str(), &status));
    ASSERT_TRUE(result == 0 || result == ENOENT) << result;
  }
}

// opendir calls fstat after open.
TEST_F(RaceTest, OpenDirectoryThatWasReplacedIsEmptyAndHasNoLinks) {
  for (const char* name : {"old", "new"}) std::filesystem::create_directory(first_ / name);
  const FileDescriptor directory = open_file(second_ / "old", O_DIRECTORY);
  ASSERT_EQ(rename_path(first_ / "new", first_ / "old"), 0);
  EXPECT_EQ(get_status(directory).st_nlink, 0);
  EXPECT_EQ(list_names("/proc/self/fd/" + std::to_string(directory.get())), std::set<std::string>());
  EXPECT_EQ(get_errno(::mkdirat(directory.get(), "child", 0755)), ENOENT);
}

TEST_F(RaceTest, DirectoryThatAnotherMountMovedCanBeMovedAgain) {
  for (const char* name : {"a/moved", "b", "c"}) std::filesystem::create_directories(first_ / name);
  const FileDescriptor cached = open_file(second_ / "a/moved", O_DIRECTORY);
  ASSERT_EQ(rename_path(first_ / "a/moved", first_ / "b/moved"), 0);
  EXPECT_EQ(rename_path(second_ / "b/moved", second_ / "c/moved"), 0);
  EXPECT_EQ(get_status(first_ / "c/moved").st_ino, get_status(cached).st_ino);
}

TEST_F(RaceTest, FormerAncestorCanBeFoundBelowAnOpenDirectory) {
  std::filesystem::create_directories(first_ / "outer/inner");
  const FileDescriptor inner = open_file(second_ / "outer/inner", O_DIRECTORY);
  ASSERT_EQ(rename_path(first_ / "outer/inner", first_ / "inner"), 0);
  ASSERT_EQ(rename_path(first_ / "outer", first_ / "inner/outer"), 0);
  EXPECT_EQ(get_errno(::faccessat(inner.get(), "outer", R_OK, 0)), 0);
  EXPECT_EQ(rename_path(second_ / "inner", second_ / "inner/outer/inner"), EINVAL);
}

}  // namespace
}  // namespace shoal::mount_test
