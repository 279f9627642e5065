// Shared mappings of one file, on one mount and on two.
#include <sys/file.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>

#include "mount/kernel_features.h"
#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

std::atomic_ref<std::uint64_t> get_counter(const Mapping& mapping, std::size_t offset) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(mapping.get_data() + offset));
}

// Returns the size that mappings and sendfile use, without a request to the mount.
std::uint64_t get_kernel_size(const FileDescriptor& file) {
  struct statx status = {};
  EXPECT_EQ(get_errno(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status)), 0);
  return status.stx_size;
}

TEST_P(PageCacheTest, AMappingShowsAnotherMountsWritesAndAppends) {
  enable_shared_mappings();
  for (const int flags : {MAP_SHARED, MAP_PRIVATE}) {
    write_file(second_ / "file", "old");
    const FileDescriptor writer = open_file(second_ / "file", O_WRONLY);
    const Mapping mapping(open_file(first_ / "file", O_RDONLY), 2 * kPageSize, PROT_READ, flags);
    EXPECT_EQ(mapping.load_bytes(0, 3), "old");
    write_at(writer, 0, "NEW+");
    EXPECT_EQ(mapping.load_bytes(0, 4), "NEW+");
    write_at(writer, kPageSize, "appended");
    EXPECT_EQ(mapping.load_bytes(kPageSize, 8), "appended");
  }
}

TEST_P(PageCacheTest, AStoreIsVisibleEverywhereWithoutMsync) {
  enable_shared_mappings();
  constexpr std::size_t kSize = 3 << 20;
  write_file(first_ / "file", std::string(kSize, '-'));
  const FileDescriptor reader = open_file(add_mount() / "file", O_RDONLY);
  const Mapping read_only(reader, kSize, PROT_READ);
  EXPECT_EQ(read_only.load_bytes(0, 1), "-");
  const Mapping first(open_file(first_ / "file", O_RDWR), kSize);
  const Mapping second(open_file(second_ / "file", O_RDWR), kSize);
  for (const off_t offset : {0, 2 << 20}) {
    first.store_bytes(offset, "a");
    EXPECT_EQ(read_only.load_bytes(offset, 2), "a-");
    second.store_bytes(offset + 1, "b");
    EXPECT_EQ(read_at(reader, offset, 3), "ab-");
    first.store_bytes(offset + 2, "c");
    write_at(open_file(second_ / "file", O_WRONLY), offset + 3, "d");
    EXPECT_EQ(first.load_bytes(offset, 5), "abcd-");
    EXPECT_EQ(read_with_sendfile(reader, offset, 5), "abcd-");
  }
}

TEST_P(PageCacheTest, MountsThatFillDisjointRangesKeepEveryByte) {
  enable_shared_mappings();
  constexpr std::size_t kThreadCount = 4;
  constexpr std::size_t kRangeSize = 1000;
  const std::string content = generate_content(1200 * kRangeSize, 1);
  write_file(get_file_path(0), std::string(content.size(), '\0'));
  run_threads(kThreadCount, [&](std::size_t index) {
    const Mapping mapping(open_file(get_file_path(index), O_RDWR), content.size());
    for (std::size_t offset = index * kRangeSize; offset < content.size();
         offset += kThreadCount * kRangeSize) {
      mapping.store_bytes(offset, std::string_view(content).substr(offset, kRangeSize));
      std::this_thread::sleep_for(200us);
    }
    EXPECT_EQ(mapping.sync_pages(), 0);
  });
  EXPECT_TRUE(read_file(add_mount() / "file") == content);
}

TEST_P(PageCacheTest, AtomicIncrementsOnTwoMountsAreAllKept) {
  enable_shared_mappings();
  constexpr std::size_t kIncrementCount = 1000;
  constexpr std::size_t kSize = 100 * kPageSize;
  write_file(get_file_path(0), std::string(kSize, '\0'));
  run_threads(4, [&](std::size_t index) {
    const Mapping mapping(open_file(get_file_path(index), O_RDWR), kSize);
    for (std::size_t count = 0; count < kIncrementCount; ++count) {
      ++get_counter(mapping, (count + index) % 2 * (kSize - kPageSize));
      if (count % 50 == index) EXPECT_EQ(mapping.sync_pages(), 0);
      std::this_thread::sleep_for(100us);
    }
    EXPECT_EQ(mapping.sync_pages(), 0);
  });
  const Mapping mapping(open_file(get_file_path(0), O_RDWR), kSize);
  for (const std::size_t offset : {std::size_t{0}, kSize - kPageSize})
    EXPECT_EQ(get_counter(mapping, offset).load(), 2 * kIncrementCount);
}

TEST_P(PageCacheTest, WritesAndStoresToOnePageAreAllKept) {
  enable_shared_mappings();
  constexpr std::size_t kWriteCount = 300;
  write_file(get_file_path(0), std::string(kPageSize, '\0'));
  const Mapping mapping(open_file(get_file_path(0), O_RDWR), kPageSize);
  std::uint64_t store_count = 0;
  std::jthread storing_thread([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++store_count) ++get_counter(mapping, 0);
  });
  run_threads(4, [&](std::size_t index) {
    const FileDescriptor file = open_file(get_file_path(index), index < 2 ? O_WRONLY : O_RDWR);
    for (std::size_t count = 0; count < kWriteCount; ++count)
      write_at(file, static_cast<off_t>(8 + 4 * count + index), "x");
    EXPECT_EQ(::fsync(file.get()), 0);
  });
  storing_thread = {};
  EXPECT_EQ(mapping.sync_pages(), 0);
  EXPECT_EQ(read_file(get_file_path(1)).substr(8, 4 * kWriteCount), std::string(4 * kWriteCount, 'x'));
  EXPECT_EQ(get_counter(mapping, 0).load(), store_count);
}

TEST_P(PageCacheTest, StoresAreKeptWhileTheSizeRisesAndFalls) {
  enable_shared_mappings();
  constexpr std::size_t kSize = 64 * kPageSize;
  constexpr std::size_t kRoundCount = 96;
  write_file(get_file_path(0), std::string(kSize, '\0'));
  run_threads(4, [&](std::size_t index) {
    const FileDescriptor file = open_file(get_file_path(index), O_WRONLY | O_APPEND);
    const Mapping mapping(open_file(get_file_path(index), O_RDWR), kSize);
    for (std::size_t round = 0; round < kRoundCount; ++round) {
      ++get_counter(mapping, (round + index) % 8 * 9 * kPageSize);
      if (index == 0) EXPECT_EQ(get_errno(::ftruncate(file.get(), static_cast<off_t>(kSize - round))), 0);
      if (index < 2) write_at(file, 0, std::string(500, 'x'));
    }
    EXPECT_EQ(mapping.sync_pages(), 0);
  });
  const Mapping mapping(open_file(get_file_path(0), O_RDWR), kSize);
  for (std::size_t offset = 0; offset < kSize; offset += 9 * kPageSize)
    EXPECT_EQ(get_counter(mapping, offset).load(), kRoundCount / 2);
}

// The kernel zeroes the last page beyond a lowered size. With the option page_cache it then removes every
// page in ascending order, and the writeback of the first page gives a store time to modify the last one in
// between.
void verify_writes_beside_truncations(const path& file_path, const path& other_path, int open_flags,
                                      off_t removed_length = 1000, bool allows_ebusy = false) {
  constexpr off_t kTruncatedSize = kPageSize + 100;
  const std::string record(100, 'x');
  write_file(file_path, std::string(kTruncatedSize, '\0'));
  const FileDescriptor file = open_file(file_path, open_flags);
  const FileDescriptor other = open_file(other_path, O_RDWR | O_DIRECT);
  const Mapping mapping(open_file(file_path, O_RDWR), 2 * kPageSize);
  const auto store_until_stopped = [&](const std::stop_token& stop, std::size_t offset) {
    while (!stop.stop_requested()) ++get_counter(mapping, offset);
  };
  for (int round = 0; round < 60; ++round) {
    int write_errno = 0;
    ASSERT_EQ(get_errno(::ftruncate(file.get(), kTruncatedSize + removed_length)), 0);
    {
      const std::jthread first_page_thread(store_until_stopped, 0);
      const std::jthread last_page_thread(store_until_stopped, kPageSize);
      std::this_thread::sleep_for(10ms);
      const std::jthread truncating_thread([&] {
        if (removed_length != 0) EXPECT_EQ(get_errno(::ftruncate(other.get(), kTruncatedSize)), 0);
      });
      std::this_thread::sleep_for(round % 20 * 500us);
      const ssize_t written_size = ::pwrite(file.get(), record.data(), record.size(), kTruncatedSize);
      write_errno = get_errno(written_size);
      if (!allows_ebusy || write_errno != EBUSY) ASSERT_EQ(written_size, std::ssize(record)) << write_errno;
      std::this_thread::sleep_for(10ms);
    }
    ASSERT_EQ(mapping.sync_pages(), 0);
    // The truncation has returned, so this write must succeed.
    if (write_errno == EBUSY) write_at(file, kTruncatedSize, record);
    // The result is empty if the truncation followed the write.
    const std::string content = read_at(other, kTruncatedSize, kPageSize);
    if (!content.empty()) ASSERT_EQ(content, record) << "round " << round;
  }
}

TEST_P(PageCacheTest, ADirectWriteIsKeptBesideAnotherMountsTruncation) {
  enable_shared_mappings();
  verify_writes_beside_truncations(get_file_path(0), get_file_path(1), O_WRONLY);
}

TEST_P(PageCacheTest, AnExtendingDirectWriteIsKeptBesideStoresToItsPage) {
  enable_shared_mappings();
  verify_writes_beside_truncations(get_file_path(0), get_file_path(1), O_WRONLY, /*removed_length=*/0);
}

// Before Linux 6.6 this write goes through the page cache, and fails if it may have been zeroed.
TEST_P(PageCacheTest, ACachedWriteIsKeptBesideAnotherMountsTruncation) {
  enable_shared_mappings();
  verify_writes_beside_truncations(get_file_path(0), get_file_path(1), O_RDWR, /*removed_length=*/1000,
                                   /*allows_ebusy=*/!can_map_direct_io());
}

// The faults lock the last page, for which the lowering of the size waits, until the writer releases that
// page.
TEST_P(PageCacheTest, AnExtensionAfterATruncationReachesAMountThatFaultsOnTheLastPage) {
  enable_shared_mappings();
  constexpr off_t kTruncatedSize = kPageSize + 100;
  write_file(get_file_path(0), std::string(kTruncatedSize, '\0'));
  const FileDescriptor file = open_file(get_file_path(0), O_RDWR);
  const FileDescriptor other = open_file(get_file_path(1), O_WRONLY);
  const Mapping mapping(file, 2 * kPageSize);
  std::uint64_t store_count = 0;
  std::jthread storing_thread([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++store_count) {
      ++get_counter(mapping, kPageSize);
      std::this_thread::sleep_for(store_count % 16 * 200us);
    }
  });
  for (int round = 0; round < 150; ++round) {
    const std::string record(100, static_cast<char>('a' + round % 26));
    ASSERT_EQ(get_errno(::ftruncate((round % 3 == 0 ? file : other).get(), kTruncatedSize)), 0);
    ASSERT_EQ(get_kernel_size(file), kTruncatedSize) << "round " << round;
    write_at(other, kTruncatedSize, record);
    ASSERT_EQ(get_kernel_size(file), kTruncatedSize + record.size()) << "round " << round;
    ASSERT_EQ(mapping.load_bytes(kTruncatedSize, record.size()), record) << "round " << round;
  }
  storing_thread = {};
  EXPECT_EQ(mapping.sync_pages(), 0);
  EXPECT_EQ(get_counter(mapping, kPageSize).load(), store_count);
}

// The writer keeps the last page pinned while the truncation is applied, so the other mount defers the
// growth.
TEST_P(PageCacheTest, AWriteBesideATruncationReachesAMountThatFaultsOnTheLastPage) {
  enable_shared_mappings();
  constexpr off_t kTruncatedSize = 100;
  const std::string record(100, 'x');
  write_file(get_file_path(0), std::string(kTruncatedSize, '\0'));
  const FileDescriptor file = open_file(get_file_path(0), O_RDWR);
  const FileDescriptor appended_file = open_file(get_file_path(1), O_RDWR | O_APPEND);
  const FileDescriptor truncated_file = open_file(add_mount() / "file", O_WRONLY);
  const Mapping mapping(file, kPageSize);
  const std::jthread storing_thread([&](const std::stop_token& stop) {
    for (std::uint64_t expected = 0; !stop.stop_requested(); ++expected) {
      ASSERT_EQ(get_counter(mapping, 0)++, expected);
      std::this_thread::sleep_for(100us);
    }
  });
  for (int round = 0; round < 100; ++round) {
    {
      const std::jthread truncating_thread([&] {
        EXPECT_EQ(get_errno(::ftruncate((round % 3 == 0 ? file : truncated_file).get(), kTruncatedSize)), 0);
      });
      std::this_thread::sleep_for(round % 10 * 200us);
      write_at(appended_file, 0, record);
    }
    const std::uint64_t kernel_size = get_kernel_size(file);
    const std::string content = read_at(appended_file, kTruncatedSize, kPageSize);
    if (!content.empty()) ASSERT_EQ(content, record) << "round " << round;
    ASSERT_EQ(kernel_size, kTruncatedSize + content.size()) << "round " << round;
    write_at(appended_file, 0, record);
  }
}

// Extends the file through `path`, whose first page is modified, while it shrinks through `other_path`.
void race_growing_and_shrinking_truncations(const std::filesystem::path& path,
                                            const std::filesystem::path& other_path, bool reads_last_page,
                                            int round_count) {
  write_file(path, std::string(3 * kPageSize, '\0'));
  const FileDescriptor file = open_file(path, O_RDWR);
  const FileDescriptor other = open_file(other_path, O_RDWR);
  const Mapping mapping(file, reads_last_page ? 2 * kPageSize : kPageSize);
  const std::jthread storing_thread([&](const std::stop_token& stop) {
    for (std::uint64_t expected = 0; !stop.stop_requested(); ++expected) {
      ASSERT_EQ(get_counter(mapping, 0)++, expected);
      if (reads_last_page) ASSERT_EQ(mapping.load_bytes(kPageSize, 1), std::string(1, '\0'));
      std::this_thread::sleep_for(100us);
    }
  });
  for (int round = 0; round < round_count; ++round) {
    ASSERT_EQ(get_errno(::ftruncate(file.get(), 3 * kPageSize)), 0);
    const std::jthread truncating_thread(
        [&] { EXPECT_EQ(get_errno(::ftruncate(other.get(), kPageSize + 100)), 0); });
    std::this_thread::sleep_for(round % 40 * 250us);
    ASSERT_EQ(get_errno(::ftruncate(file.get(), 4 * kPageSize)), 0) << "round " << round;
  }
}

// The growing truncation waits for the lowering, which therefore must not wait for the first page's
// writeback.
TEST_F(MountTest, AGrowingTruncationSucceedsBesideAnotherMountsShrinkingOne) {
  if (!can_map_direct_io()) GTEST_SKIP() << "with the option page_cache, the call may fail with EBUSY";
  race_growing_and_shrinking_truncations(first_ / "file", second_ / "file", /*reads_last_page=*/false,
                                         /*round_count=*/200);
}

TEST_F(MountTest, AGrowingTruncationSucceedsWithACachedLastPage) {
  if (!can_map_direct_io()) GTEST_SKIP() << "with the option page_cache, the call may fail with EBUSY";
  race_growing_and_shrinking_truncations(first_ / "file", second_ / "file", /*reads_last_page=*/true,
                                         /*round_count=*/20);
}

TEST_P(PageCacheTest, TheStoresOfAFencedMountAreRefusedAndReported) {
  enable_shared_mappings();
  write_file(first_ / "file", "----");
  const Mapping mapping(open_file(first_ / "file", O_RDWR), kPageSize);
  mapping.store_bytes(0, "a");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  write_at(open_file(second_ / "file", O_WRONLY), 1, "b");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  EXPECT_EQ(mapping.sync_pages(), EIO);
  EXPECT_EQ(read_file(second_ / "file"), "-b--");
  EXPECT_EQ(Mapping(open_file(second_ / "file", O_RDWR), kPageSize).load_bytes(0, 4), "-b--");
  ChildProcess loading_process([&] {
    std::ignore = std::signal(SIGBUS, SIG_DFL);
    return mapping.load_bytes(0, 4) == "-b--" ? 0 : 1;
  });
  EXPECT_EQ(loading_process.wait_for_exit(), -SIGBUS);
}

// The kill meets threads of the mount that wait in the kernel for its own replies.
TEST_P(PageCacheTest, AMountThatIsKilledDuringRecallsEnds) {
  enable_shared_mappings();
  write_file(get_file_path(0), std::string(kPageSize, '\0'));
  const Mapping is_mapped(FileDescriptor(), kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS);
  ChildProcess storing_process([&]() -> int {
    std::ignore = std::signal(SIGBUS, SIG_DFL);
    const Mapping mapping(open_file(first_ / "file", O_RDWR), kPageSize);
    get_counter(is_mapped, 0) = 1;
    while (true) ++get_counter(mapping, 0);
  });
  const ChildProcess writing_process([&] {
    const FileDescriptor file = open_file(first_ / "file", O_WRONLY);
    while (::pwrite(file.get(), "x", 1, 8) == 1) continue;
    return 0;
  });
  while (get_counter(is_mapped, 0) == 0) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(500ms);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGKILL), 0);
  wait_for_process_end(get_mount_process(first_));
  EXPECT_EQ(storing_process.wait_for_exit(), -SIGBUS);
}

}  // namespace
}  // namespace shoal::mount_test
