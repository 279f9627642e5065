// Reads and appends through descriptors that stay open while another mount changes the file.
#include "mount/page_cache_test.h"

#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <future>

#include "mount/kernel_features.h"

namespace shoal::mount_test {

INSTANTIATE_TEST_SUITE_P(Mount, PageCacheTest, testing::Bool());

namespace {

using enum AsyncInterface;
using Reader = std::function<std::string(const FileDescriptor&, off_t)>;

// Returns the ways to read a file to its end that may use the kernel's pages or size.
std::vector<std::pair<std::string, Reader>> make_readers(const path& output_directory) {
  constexpr std::size_t kLength = 1 << 16;
  const auto output =
      std::make_shared<FileDescriptor>(open_file(output_directory / "output", O_CREAT | O_RDWR));
  return {
      {"sendfile", [](const auto& file, off_t offset) { return read_with_sendfile(file, offset, kLength); }},
      {"copy_file_range",
       [output](const auto& file, off_t offset) {
         return read_at(*output, 0, copy_range(file, offset, *output, 0, kLength));
       }},
      {"aio",
       [](const auto& file, off_t offset) { return read_asynchronously(kAio, file, offset, kLength); }},
      {"io_uring",
       [](const auto& file, off_t offset) { return read_asynchronously(kIoUring, file, offset, kLength); }},
      {"pread", [](const auto& file, off_t offset) { return read_at(file, offset, kLength); }}};
}

void append_with_flag(const FileDescriptor& file, std::string content) {
  const iovec part{content.data(), content.size()};
  EXPECT_EQ(::pwritev2(file.get(), &part, 1, 0, RWF_APPEND), std::ssize(content));
}

TEST_P(PageCacheTest, EveryKindOfReadSeesAnotherMountsChanges) {
  for (const auto& [name, read_to_end] : make_readers(first_)) {
    for (const int flags : {O_RDONLY, O_RDWR, O_RDWR | O_APPEND, O_RDONLY | O_DIRECT}) {
      SCOPED_TRACE(fmt::format("{} with flags {:#o}", name, flags));
      write_file(second_ / "file", "old");
      const FileDescriptor reader = open_file(first_ / "file", flags);
      const FileDescriptor writer = open_file(second_ / "file", O_WRONLY);
      write_at(writer, 3, "+1");
      EXPECT_EQ(read_to_end(reader, 3), "+1");
      write_at(writer, 0, "NEW");
      EXPECT_EQ(read_to_end(reader, 0), "NEW+1");
      write_at(writer, 5, std::string(kPageSize, 'x'));
      EXPECT_TRUE(read_to_end(reader, 5) == std::string(kPageSize, 'x'));
      ASSERT_EQ(::ftruncate(writer.get(), 2), 0);
      EXPECT_EQ(read_to_end(reader, 0), "NE");
    }
  }
}

TEST_P(PageCacheTest, TheCreatorAndALongOpenDescriptorSeeAnotherMountsAppends) {
  const FileDescriptor reader = open_file(first_ / "file", O_CREAT | O_RDWR);
  const FileDescriptor writer = open_file(second_ / "file", O_WRONLY);
  for (off_t offset = 0; offset < 12; ++offset) {
    write_at(writer, offset, "x");
    EXPECT_EQ(read_with_sendfile(reader, offset, 10), "x") << offset;
    std::this_thread::sleep_for(500ms);
  }
}

TEST_P(PageCacheTest, NoReadIsAnsweredFromTheCacheOfAStoppedMount) {
  const auto readers = make_readers(first_);
  const std::size_t case_count = 4 * readers.size();
  std::vector<FileDescriptor> files;
  for (std::size_t index = 0; index < case_count; ++index) {
    write_file(second_ / std::to_string(index), "old");
    files.push_back(open_file(first_ / std::to_string(index), index % 4 < 2 ? O_RDONLY : O_RDWR));
    // A writable page lease would delay the other mount until it is fenced.
    if (index % 4 < 2) EXPECT_EQ(readers[index / 4].second(files.back(), 0), "old");
  }
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  run_threads(case_count, [&](std::size_t index) {
    write_at(open_file(second_ / std::to_string(index), O_WRONLY), 0, "NEWNEW");
  });
  std::vector<std::future<std::string>> results;
  results.reserve(case_count);
  for (std::size_t index = 0; index < case_count; ++index)
    results.push_back(
        std::async(std::launch::async, readers[index / 4].second, std::cref(files[index]), index % 2 * 3));
  std::this_thread::sleep_for(500ms);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  for (std::size_t index = 0; index < case_count; ++index) {
    EXPECT_EQ(results[index].get(), index % 2 == 0 ? "NEWNEW" : "NEW")
        << readers[index / 4].first << index % 4;
    EXPECT_EQ(::lseek(files[index].get(), 0, SEEK_END), 6);
  }
}

TEST_P(PageCacheTest, NoReadIsAnsweredFromTheCacheOfAnEndedMount) {
  write_file(second_ / "file", "old");
  const FileDescriptor output = open_file("/dev/null", O_WRONLY);
  for (const auto& [mount, signal_number] : {std::pair(first_, SIGKILL), std::pair(second_, SIGTERM)}) {
    const FileDescriptor file = open_file(mount / "file", O_RDONLY);
    EXPECT_EQ(read_with_sendfile(file, 0, 3), "old");
    const pid_t process_id = get_mount_process(mount);
    const pid_t watchdog_id = find_child_process(process_id);
    ASSERT_NE(watchdog_id, 0);
    ASSERT_EQ(::kill(process_id, signal_number), 0);
    wait_for_process_end(watchdog_id);
    for (off_t offset : {0, 3})
      EXPECT_LT(::sendfile(output.get(), file.get(), &offset, 3), 0) << signal_number;
  }
}

TEST_P(PageCacheTest, AsynchronousAppendsKeepTheirOrder) {
  for (const AsyncInterface interface : {kAio, kIoUring}) {
    for (const int direct_flag : {0, O_DIRECT}) {
      const FileDescriptor file =
          open_file(first_ / "file", O_CREAT | O_TRUNC | O_WRONLY | O_APPEND | direct_flag);
      const std::string content = generate_content((5 << 20) + 17, direct_flag);
      write_asynchronously(interface, file, 0, content);
      EXPECT_TRUE(read_file(second_ / "file") == content);
    }
  }
}

TEST_P(PageCacheTest, AnAppendFlagFollowsAnotherMountsChanges) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  const FileDescriptor other = open_file(second_ / "file", O_RDWR);
  write_at(other, 0, "a");
  append_with_flag(file, "b");
  append_with_flag(other, "c");
  write_asynchronously(kAio, file, 0, "d", RWF_APPEND);
  write_asynchronously(kIoUring, other, 0, "e--", RWF_APPEND);
  ASSERT_EQ(::ftruncate(other.get(), 5), 0);
  write_asynchronously(kIoUring, file, 0, "f", RWF_APPEND);
  EXPECT_EQ(read_content(other), "abcdef");
}

TEST_P(PageCacheTest, ConcurrentWritesWithAnAppendFlagOverwriteNothing) {
  if (::geteuid() != 0) GTEST_SKIP() << "the mount needs permission to trace the caller";
  constexpr int kRecordCount = 200;
  write_file(get_file_path(0), "");
  run_threads(2, [&](std::size_t index) {
    const FileDescriptor file = open_file(get_file_path(index), O_RDWR);
    for (int count = 0; count < kRecordCount; ++count) append_with_flag(file, std::string(16, "ab"[index]));
  });
  const std::string content = read_file(get_file_path(0));
  EXPECT_EQ(content.size(), 2 * 16 * kRecordCount);
  for (const char letter : {'a', 'b'}) EXPECT_EQ(std::ranges::count(content, letter), 16 * kRecordCount);
}

// The kernel follows such a failure with a truncation to its own size, which could remove another mount's
// append.
TEST_P(PageCacheTest, AFailedAsynchronousWriteTruncatesNothing) {
  if (::geteuid() != 0) GTEST_SKIP() << "the mount needs permission to trace the caller";
  write_file(first_ / "file", "content");
  const timespec time = get_status(second_ / "file").st_ctim;
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY | O_DIRECT);
  EXPECT_EQ(try_write_asynchronously(kAio, file, off_t{1} << 50, "x", 0), -EFBIG);
  EXPECT_EQ(get_status(second_ / "file").st_ctim.tv_nsec, time.tv_nsec);
  EXPECT_EQ(get_errno(::pwrite(file.get(), "x", 1, off_t{1} << 50)), EFBIG);
  EXPECT_EQ(get_errno(::ftruncate(file.get(), 1)), 0);
  EXPECT_EQ(read_file(second_ / "file"), "c");
}

TEST_F(MountTest, ThePageCacheOptionCachesReadsOnlyIfDirectIoAllowsNoMapping) {
  const path file_path = add_mount({"-o", "page_cache"}) / "file";
  write_file(second_ / "file", "content");
  const FileDescriptor file = open_file(file_path, O_RDONLY);
  EXPECT_EQ(read_content(file), "content");
  const Mapping mapping(open_file(file_path, O_RDONLY), kPageSize, PROT_READ);
  unsigned char is_resident = 0;
  ASSERT_EQ(::mincore(mapping.get_data(), kPageSize, &is_resident), 0);
  EXPECT_EQ(is_resident, can_map_direct_io() ? 0 : 1);
}

TEST_P(PageCacheTest, StatAfterAnOwnWriteKeepsTheOtherMappedPages) {
  const path file_path = first_ / "database";
  write_file(file_path, std::string(2 * kPageSize, 'a'));
  const FileDescriptor file = open_file(file_path, O_RDWR);
  const Mapping mapping(file, 2 * kPageSize, PROT_READ);
  ASSERT_EQ(mapping.get_data()[0], 'a');
  const timespec old_time = get_status(file).st_mtim;
  write_at(file, kPageSize, "b");
  for (const timespec time : {get_status(file).st_mtim, get_status(file_path).st_mtim})
    EXPECT_GT(std::pair(time.tv_sec, time.tv_nsec), std::pair(old_time.tv_sec, old_time.tv_nsec));
  unsigned char is_resident = 0;
  ASSERT_EQ(::mincore(mapping.get_data(), kPageSize, &is_resident), 0);
  EXPECT_EQ(is_resident, 1);
  EXPECT_EQ(mapping.get_data()[kPageSize], 'b');
}

TEST_P(PageCacheTest, ThePositionAfterAnAppendIsItsEnd) {
  std::vector<FileDescriptor> files;
  off_t size = 0;
  for (const bool uses_lock : {false, true}) {
    for (const path& mount : uses_lock ? std::vector{add_mount(), add_mount(), add_mount(), add_mount()}
                                       : std::vector{first_, second_})
      files.push_back(open_file(mount / "log", O_CREAT | O_WRONLY | O_APPEND));
    for (std::size_t index = 0; index < 4 * files.size(); ++index) {
      const int descriptor = files[index % files.size()].get();
      if (uses_lock) ASSERT_EQ(::flock(descriptor, LOCK_EX), 0);
      size += ::write(descriptor, "record\n", 7);
      EXPECT_EQ(::lseek(descriptor, 0, SEEK_CUR), size);
      if (uses_lock) ASSERT_EQ(::flock(descriptor, LOCK_UN), 0);
    }
  }
}

// The content has no zero, so a zero is the padding of a page beyond the end of the file.
TEST_P(PageCacheTest, ReadsReturnNoPaddingWhileAnotherMountTruncatesAndAppends) {
  const FileDescriptor writer = open_file(second_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  std::atomic<bool> is_finished = false;
  run_threads(4, [&](std::size_t index) {
    if (index == 0) {
      for (std::size_t count = 0; count < 300; ++count) {
        write_at(writer, 0, std::string(1 + count * 37 % 6000, 'x'));
        if (count % 3 == 0) EXPECT_EQ(::ftruncate(writer.get(), static_cast<off_t>(count % 2)), 0);
      }
      is_finished = true;
    }
    const FileDescriptor reader = open_file(first_ / "file", O_RDONLY);
    while (!is_finished) ASSERT_EQ(read_at(reader, 0, 1 << 15).find('\0'), std::string::npos);
  });
}

TEST_P(PageCacheTest, StatNeverGoesBackwardsDuringATruncation) {
  const FileDescriptor other = open_file(second_ / "file", O_CREAT | O_WRONLY);
  std::atomic<off_t> size = 0;
  for (const bool is_open : {false, true}) {
    const FileDescriptor file = is_open ? open_file(first_ / "file", O_RDWR) : FileDescriptor();
    std::atomic<bool> is_finished = false;
    run_threads(4, [&](std::size_t index) {
      for (int count = 0; index == 0 && count < 300; ++count) {
        write_at(other, size, "x");
        EXPECT_EQ(::truncate((first_ / "file").c_str(), ++size + 1), 0);
        ++size;
      }
      if (index == 0) is_finished = true;
      while (!is_finished) {
        const off_t min_size = size;
        ASSERT_GE((is_open && index == 1 ? get_status(file) : get_status(first_ / "file")).st_size, min_size)
            << is_open;
      }
    });
  }
}

}  // namespace
}  // namespace shoal::mount_test
