// Promise P3: once a call has returned on one mount, every later call on another sees its effect.
#include <dirent.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using testing::ElementsAre;
using VisibilityTest = MountTest;

TEST_F(VisibilityTest, MissingNameAppearsAndDisappears) {
  for (int iteration = 0; iteration < 20; ++iteration) {
    ASSERT_EQ(try_open(second_ / "file", O_RDONLY), ENOENT);
    write_file(first_ / "file", std::to_string(iteration));
    ASSERT_EQ(read_file(second_ / "file"), std::to_string(iteration));
    ASSERT_THAT(list_names(second_), ElementsAre("file"));
    std::filesystem::remove(first_ / "file");
  }
}

TEST_F(VisibilityTest, ReplacedFileHasItsNewSizeAndContent) {
  for (unsigned iteration = 1; iteration < 10; ++iteration) {
    const std::string content = generate_content(iteration * 7919 % 20'000, iteration);
    write_file(first_ / "temporary", content);
    std::filesystem::rename(first_ / "temporary", first_ / "file");
    ASSERT_EQ(get_status(second_ / "file").st_size, content.size());
    ASSERT_EQ(read_file(second_ / "file"), content);
    ASSERT_FALSE(std::filesystem::exists(second_ / "temporary"));
  }
}

void check_open_file_sees_writes(const path& writer_directory, const path& reader_directory) {
  const FileDescriptor writer = open_file(writer_directory / "file", O_WRONLY | O_CREAT);
  const FileDescriptor reader = open_file(reader_directory / "file", O_RDONLY);
  const std::array<timespec, 2> fixed_times = {{{1, 0}, {1, 0}}};
  for (unsigned iteration = 0; iteration < 30; ++iteration) {
    const std::string content = generate_content(5000 + iteration / 3 * 1000, iteration);
    write_at(writer, 0, content);
    // Two of three writes change neither the size nor the modification time.
    ASSERT_EQ(::futimens(writer.get(), fixed_times.data()), 0);
    ASSERT_EQ(read_content(reader), content);
    ASSERT_EQ(read_content(reader), content);
  }
  ASSERT_EQ(::ftruncate(writer.get(), 10), 0);
  EXPECT_EQ(::lseek(reader.get(), 0, SEEK_END), 10);
}

TEST_F(VisibilityTest, OpenFileSeesWritesThatAreNotSynced) { check_open_file_sees_writes(first_, second_); }

TEST_F(VisibilityTest, OpenFileSeesWritesThroughThePageCache) {
  check_open_file_sees_writes(first_, add_mount({"-o", "page_cache"}));
}

TEST_F(VisibilityTest, PathDescriptorSeesALaterChange) {
  write_file(first_ / "file", "a");
  const FileDescriptor writer = open_file(first_ / "file", O_WRONLY);
  const FileDescriptor observer = open_file(second_ / "file", O_PATH);
  write_at(writer, 1, "b");
  EXPECT_EQ(get_status(observer).st_size, 2);
}

TEST_F(VisibilityTest, AppendsFromTwoMountsDoNotOverwriteEachOther) {
  const FileDescriptor first_log = open_file(first_ / "log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor second_log = open_file(second_ / "log", O_WRONLY | O_APPEND);
  std::string expected;
  for (unsigned index = 0; index < 40; ++index) {
    const std::string record = generate_content(60'001, index);
    ASSERT_EQ(::write((index % 2 == 0 ? first_log : second_log).get(), record.data(), record.size()),
              record.size());
    expected += record;
  }
  EXPECT_TRUE(read_file(first_ / "log") == expected);
}

TEST_F(VisibilityTest, RemovedFileStaysUsableWhileOpen) {
  write_file(first_ / "file", "old");
  const FileDescriptor file = open_file(second_ / "file", O_RDWR);
  std::filesystem::remove(first_ / "file");
  write_at(file, 3, " and new");
  EXPECT_EQ(::fsync(file.get()), 0);
  EXPECT_EQ(read_content(file), "old and new");
  EXPECT_EQ(get_status(file).st_nlink, 0);
}

void check_shared_mapping(const path& writer_directory, const path& reader_directory) {
  constexpr std::size_t kSize = 3 * 1024 * 1024;
  const FileDescriptor file = open_file(writer_directory / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(::ftruncate(file.get(), kSize), 0);
  void* mapping = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  std::string content = generate_content(kSize, 1);
  std::ranges::copy(content, static_cast<char*>(mapping));
  write_at(file, 5, "written");
  content.replace(5, 7, "written");
  EXPECT_TRUE(std::string_view(static_cast<char*>(mapping), kSize) == content);
  EXPECT_TRUE(read_content(file) == content);
  EXPECT_EQ(::msync(mapping, kSize, MS_SYNC), 0);
  EXPECT_TRUE(read_file(reader_directory / "file") == content);
  ::munmap(mapping, kSize);
}

TEST_F(VisibilityTest, SharedMappingIsVisibleAfterMsync) {
  enable_shared_mappings();
  check_shared_mapping(first_, second_);
}

TEST_F(VisibilityTest, SharedMappingWorksThroughThePageCache) {
  check_shared_mapping(add_mount({"-o", "page_cache"}), second_);
}

TEST_F(VisibilityTest, RewoundDirectoryShowsNewNames) {
  DIR* directory = ::opendir(second_.c_str());
  ASSERT_NE(directory, nullptr);
  const auto count_entries = [directory] {
    int entry_count = 0;
    while (::readdir(directory) != nullptr) ++entry_count;
    return entry_count;
  };
  EXPECT_EQ(count_entries(), 2);
  write_file(first_ / "file", "");
  ::rewinddir(directory);
  EXPECT_EQ(count_entries(), 3);
  ::closedir(directory);
}

TEST_F(VisibilityTest, RenamedDirectoryIsFoundOnlyAtItsNewPath) {
  std::filesystem::create_directories(first_ / "a/b");
  write_file(first_ / "a/b/file", "content");
  EXPECT_EQ(read_file(second_ / "a/b/file"), "content");
  std::filesystem::rename(first_ / "a", first_ / "c");
  EXPECT_EQ(try_open(second_ / "a/b/file", O_RDONLY), ENOENT);
  EXPECT_EQ(read_file(second_ / "c/b/file"), "content");
}

TEST_F(VisibilityTest, CopyFileRangeSeesAnOverwriteThroughAnOpenDescriptor) {
  constexpr std::size_t kSize = 2'500'000;
  const FileDescriptor writer = open_file(first_ / "source", O_CREAT | O_WRONLY);
  ASSERT_EQ(::ftruncate(writer.get(), kSize), 0);
  const FileDescriptor source = open_file(second_ / "source", O_RDONLY);
  const FileDescriptor destination = open_file(second_ / "destination", O_CREAT | O_WRONLY);
  for (const unsigned seed : {1, 2}) {
    const std::string content = generate_content(kSize, seed);
    write_at(writer, 0, content);
    off_t source_offset = 7;
    off_t destination_offset = 3;
    ASSERT_EQ(
        ::copy_file_range(source.get(), &source_offset, destination.get(), &destination_offset, 2 * kSize, 0),
        kSize - 7);
    EXPECT_TRUE(read_file(first_ / "destination") == std::string(3, '\0') + content.substr(7)) << seed;
  }
}

}  // namespace
}  // namespace shoal::mount_test
