#include <sys/wait.h>

#include <algorithm>
#include <random>
#include <thread>

#include "library/library_test.h"

namespace shoal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string generate_content(std::size_t size) {
  std::string content(size, '\0');
  std::ranges::generate(content, std::minstd_rand(size));
  return content;
}

TEST_F(LibraryTest, WritesReadsAndTruncatesAStripedFile) {
  const std::string content = generate_content(19 * kMiB + 5);
  shoal_file* file = nullptr;
  ASSERT_EQ(shoal_open(client_, "file", O_RDWR | O_CREAT, 0666, &file), 0);
  EXPECT_EQ(shoal_pwrite(file, content.data(), content.size(), 3), content.size());
  EXPECT_EQ(shoal_fsync(file), 0);
  EXPECT_TRUE(read_file("file", 32 * kMiB) == std::string(3, '\0') + content);

  EXPECT_EQ(shoal_ftruncate(file, 5), 0);
  off_t offset = 0;
  EXPECT_EQ(shoal_append(file, "end", 3, &offset), 3);
  EXPECT_EQ(offset, 5);
  EXPECT_EQ(read_file("file"), std::string(3, '\0') + content.substr(0, 2) + "end");

  EXPECT_EQ(shoal_unlink(observer_, "file"), 0);
  struct stat status = {};
  EXPECT_EQ(shoal_fstat(file, &status), 0);
  EXPECT_EQ(status.st_nlink, 0);
  EXPECT_EQ(status.st_mode, S_IFREG | 0644);
  std::string tail(8, '\0');
  EXPECT_EQ(shoal_pread(file, tail.data(), tail.size(), 5), 3);
  EXPECT_EQ(shoal_pread(file, tail.data(), tail.size(), INT64_MAX), 0);
  EXPECT_EQ(shoal_pwrite(file, "x", 1, INT64_MAX), -EFBIG);
  EXPECT_EQ(shoal_close(file), 0);
}

TEST_F(LibraryTest, OpenAppliesItsFlags) {
  ASSERT_EQ(publish_file("file", "content"), 0);
  EXPECT_EQ(try_open(client_, "missing", O_RDONLY), -ENOENT);
  EXPECT_EQ(try_open(client_, "file", O_WRONLY | O_CREAT | O_EXCL), -EEXIST);
  EXPECT_EQ(try_open(client_, "/", O_RDONLY), -EISDIR);
  EXPECT_EQ(try_open(client_, "file", O_WRONLY | O_APPEND), -EINVAL);
  EXPECT_EQ(try_open(client_, "file", O_WRONLY | O_CREAT | O_DSYNC), 0);
  EXPECT_EQ(read_file("file"), "content");
  EXPECT_EQ(try_open(client_, "file", O_WRONLY | O_TRUNC), 0);
  EXPECT_EQ(read_file("file"), "");
}

TEST_F(LibraryTest, PublishCreatesOrReplacesAndLeavesNoTemporaryFile) {
  const std::string large_content = generate_content(3 * kMiB);
  ASSERT_EQ(shoal_mkdir(client_, "directory", 0777), 0);
  ASSERT_EQ(publish_file("file", "first"), 0);
  for (const std::string& content : {std::string("second"), large_content, std::string()}) {
    EXPECT_EQ(publish_file("file", content, 0666, SHOAL_NOREPLACE), -EEXIST);
    EXPECT_EQ(publish_file("directory", content), -EISDIR);
    EXPECT_EQ(publish_file("file", content, 0444), 0);
    EXPECT_TRUE(read_file("file", 4 * kMiB) == content);
  }
  EXPECT_THAT(list_names("/"), ElementsAre("directory", "file"));
}

TEST_F(LibraryTest, ThreadsShareAClientAndAFileThroughAFailover) {
  constexpr int kThreadCount = 8;
  constexpr int kFileCount = 50;
  ASSERT_EQ(shoal_mkdir(client_, "results", 0777), 0);
  shoal_file* log = nullptr;
  ASSERT_EQ(shoal_open(client_, "log", O_WRONLY | O_CREAT, 0666, &log), 0);
  const std::string leader = cluster_.get_status()["replica_sets"][0]["leader"];
  const auto publish_files = [&](int thread_index) {
    for (int file_index = 0; file_index < kFileCount; ++file_index) {
      if (thread_index == 0 && file_index == kFileCount / 2) cluster_.kill_nodes({leader});
      const std::string path = "results/" + std::to_string(thread_index * kFileCount + file_index);
      EXPECT_EQ(publish_file(path, path, 0666, SHOAL_NOREPLACE), 0);
      EXPECT_EQ(read_file(path), path);
      EXPECT_EQ(shoal_append(log, std::to_string(thread_index).c_str(), 1, nullptr), 1);
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) threads[index] = std::jthread(publish_files, index);
  threads.clear();
  EXPECT_EQ(shoal_close(log), 0);
  EXPECT_EQ(list_names("results").size(), kThreadCount * kFileCount);
  const std::string records = read_file("log");
  for (int index = 0; index < kThreadCount; ++index)
    EXPECT_EQ(std::ranges::count(records, '0' + index), kFileCount);
}

TEST_F(LibraryTest, InvalidArgumentsAreNamed) {
  shoal_client* client = nullptr;
  EXPECT_EQ(shoal_connect((cluster_.get_path() / "missing.toml").c_str(), 1000, &client), -ENOENT);
  EXPECT_THAT(shoal_get_last_error(), HasSubstr("missing.toml"));
  EXPECT_EQ(shoal_mkdir(client_, nullptr, 0777), -EINVAL);
  EXPECT_STREQ(shoal_get_last_error(), "path is NULL");
  EXPECT_EQ(shoal_rename(client_, "a", "b", 2), -EINVAL);

  shoal_file* file = nullptr;
  ASSERT_EQ(shoal_open(client_, "file", O_RDONLY | O_CREAT, 0666, &file), 0);
  char byte = 0;
  EXPECT_EQ(shoal_pwrite(file, &byte, 1, 0), -EBADF);
  EXPECT_EQ(shoal_pread(file, &byte, 1, -1), -EINVAL);
  EXPECT_EQ(shoal_pread(file, &byte, SIZE_MAX, 0), -EINVAL);
  EXPECT_EQ(shoal_disconnect(client_), -EBUSY);
  EXPECT_EQ(shoal_close(file), 0);
}

TEST_F(LibraryTest, ConnectTimesOutWithoutServers) {
  ASSERT_THAT(cluster_.stop(), Succeeds());
  shoal_client* client = nullptr;
  EXPECT_EQ(shoal_connect((cluster_.get_path() / "client.toml").c_str(), 200, &client), -ETIMEDOUT);
  EXPECT_EQ(client, nullptr);
}

TEST_F(LibraryTest, AForkedChildGetsAnErrorFromAnInheritedClient) {
  const pid_t child = ::fork();
  if (child == 0) std::_Exit(-shoal_unlink(client_, "file"));
  int wait_status = 0;
  ASSERT_EQ(::waitpid(child, &wait_status, 0), child);
  EXPECT_EQ(WEXITSTATUS(wait_status), EBADF);
}

}  // namespace
}  // namespace shoal
