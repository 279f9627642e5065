// Calls that use the kernel's size of a file while other mounts change it.
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <csignal>
#include <set>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

// Mount 0 appends with RWF_APPEND through io_uring, and mount 1 appends zeros until that has finished.
void verify_appends_beside_zeros(const std::array<path, 2>& file_paths, std::size_t record_size,
                                 int attempt_count) {
  write_file(file_paths[0], "");
  const FileDescriptor file = open_file(file_paths[0], O_WRONLY);
  const FileDescriptor other = open_file(file_paths[1], O_WRONLY | O_APPEND);
  std::size_t zero_count = 0;
  std::size_t letter_count = 0;
  for (int index = 0; index < attempt_count; ++index) {
    const std::string zeros(record_size + 1, '\0');
    const std::jthread appender([&] { write_at(other, 0, zeros); });
    zero_count += zeros.size();
    std::this_thread::sleep_for(index % 4 * 100us);
    const long result = try_write_asynchronously(AsyncInterface::kIoUring, file, 0,
                                                 std::string(record_size, 'a'), RWF_APPEND);
    ASSERT_TRUE(result > 0 || result == -EBUSY) << result;
    letter_count += std::max(result, 0L);
  }
  const std::string content = read_file(file_paths[0]);
  EXPECT_EQ(std::ranges::count(content, '\0'), zero_count);
  EXPECT_GE(std::ranges::count(content, 'a'), letter_count);
  // A longer write consists of several requests, and can fail after the first.
  if (record_size < kMiB) EXPECT_EQ(content.size(), zero_count + letter_count);
}

TEST_P(PageCacheTest, AnAsynchronousAppendOverwritesNoAppendedZeros) {
  verify_appends_beside_zeros({get_file_path(0), get_file_path(1)}, 16, 100);
  verify_appends_beside_zeros({get_file_path(0), get_file_path(1)}, 100'000, 30);
}

TEST_P(PageCacheTest, AnAsynchronousAppendOfSeveralRequestsOverwritesNothing) {
  verify_appends_beside_zeros({get_file_path(0), get_file_path(1)}, 3 * kMiB + 17, 8);
}

TEST_F(MountTest, ThePositionAfterAnAppendIsItsEndOnManyMounts) {
  constexpr int kRoundCount = 10;
  constexpr int kBurstSize = 5;
  std::array<FileDescriptor, 8> files;
  for (FileDescriptor& file : files) file = open_file(add_mount() / "log", O_CREAT | O_WRONLY | O_APPEND);
  std::atomic<off_t> size = 0;
  const auto append_record = [&](const FileDescriptor& file) { size += ::write(file.get(), "record\n", 7); };
  for (int round = 0; round < kRoundCount; ++round) {
    for (std::size_t index = 0; index < files.size(); ++index) {
      const FileDescriptor& file = files[(index + round) % files.size()];
      append_record(file);
      ASSERT_EQ(::lseek(file.get(), 0, SEEK_CUR), size);
    }
    // These appends share notifications.
    std::array<std::jthread, files.size()> threads;
    for (std::size_t index = 0; index < files.size(); ++index) {
      threads[index] = std::jthread([&, index] {
        for (int count = 0; count < kBurstSize; ++count) append_record(files[index]);
      });
    }
  }
  EXPECT_EQ(get_status(first_ / "log").st_size, files.size() * kRoundCount * (kBurstSize + 1) * 7);
}

TEST_P(PageCacheTest, AStoppedMountWithAppendDescriptorsUsesNoOldSize) {
  using Check = std::function<void(const FileDescriptor&)>;
  const Check check_append = [](const FileDescriptor& file) {
    EXPECT_EQ(::write(file.get(), "+", 1), 1);
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 7);
  };
  const Check check_sendfile = [](const FileDescriptor& file) {
    EXPECT_EQ(read_with_sendfile(file, 3, 10), "new");
  };
  const Check check_asynchronous_read = [](const FileDescriptor& file) {
    EXPECT_EQ(read_asynchronously(AsyncInterface::kAio, file, 3, 10), "new");
  };
  const std::vector<std::pair<int, Check>> cases{{O_WRONLY, check_append},
                                                 {O_RDWR, check_append},
                                                 {O_RDWR, check_sendfile},
                                                 {O_RDWR | O_DIRECT, check_asynchronous_read}};
  std::vector<FileDescriptor> files;
  for (std::size_t index = 0; index < cases.size(); ++index) {
    write_file(second_ / std::to_string(index), "old");
    files.push_back(open_file(first_ / std::to_string(index), cases[index].first | O_APPEND));
  }
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  run_threads(cases.size(), [&](std::size_t index) {
    write_at(open_file(second_ / std::to_string(index), O_WRONLY), 3, "new");
  });
  std::vector<std::jthread> threads;
  threads.reserve(cases.size());
  for (std::size_t index = 0; index < cases.size(); ++index)
    threads.emplace_back(cases[index].second, std::cref(files[index]));
  std::this_thread::sleep_for(500ms);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
}

// The appends that wait for the inode's lock when the mount stops get it before the watchdog.
// If it stops between its check of the size and a reply, the next append fails.
TEST_P(PageCacheTest, QueuedAppendsKeepTheirPositionsWhileTheMountIsStopped) {
  std::array<std::vector<off_t>, 4> positions;
  std::atomic<bool> is_finished = false;
  std::atomic<int> failure_count = 0;
  run_threads(positions.size() + 1, [&](std::size_t index) {
    if (index == positions.size()) {
      for (int count = 0; count < 2; ++count) {
        std::this_thread::sleep_for(700ms);
        EXPECT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
        std::this_thread::sleep_for(3s);
        EXPECT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
      }
      is_finished = true;
    }
    const FileDescriptor watched = open_file(get_file_path(1), O_CREAT | O_RDONLY);
    const FileDescriptor file = open_file(get_file_path(0), O_RDWR | O_APPEND);
    while (!is_finished) {
      if (const int error_number = get_errno(::write(file.get(), "x", 1)); error_number != 0) {
        ASSERT_EQ(error_number, EBUSY);
        ASSERT_EQ(++failure_count, 1);
        continue;
      }
      positions[index].push_back(::lseek(file.get(), 0, SEEK_CUR));
      if (index % 2 == 0) ASSERT_EQ(get_errno(::fsync(file.get())), 0);
    }
  });
  std::set<off_t> distinct_positions;
  for (const std::vector<off_t>& values : positions) distinct_positions.insert(values.begin(), values.end());
  const off_t size = get_status(get_file_path(1)).st_size;
  ASSERT_EQ(std::ssize(distinct_positions), size);
  EXPECT_EQ(distinct_positions.upper_bound(size), distinct_positions.end());
}

// These truncations fail, so the size only rises. They wait for each other after their permission checks.
TEST_F(MountTest, StatShowsAnotherMountsAppendsDuringTruncationsByUntraceableCallers) {
  if (::geteuid() != 0) GTEST_SKIP() << "dropping a capability needs root";
  path file_path;
  std::jthread([&] {
    ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
    file_path = add_mount() / "file";
  }).join();
  const FileDescriptor other = open_file(second_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  std::atomic<off_t> size = 0;
  std::array<std::jthread, 6> threads;
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& token) {
      while (!token.stop_requested()) {
        const off_t min_size = size;
        if (index < 2) {
          ASSERT_EQ(get_errno(::truncate(file_path.c_str(), off_t{1} << 51)), EFBIG);
        } else {
          ASSERT_GE(get_status(file_path).st_size, min_size);
        }
      }
    });
  }
  for (; size < 1000; ++size) write_at(other, 0, "x");
}

// A stat reports the kernel's size if a truncation begins before it resumes. The kernel discards a reply that
// another one has overtaken.
TEST_F(MountTest, TheKernelHasTheSizeOfAClosedFileAfterEachStat) {
  const FileDescriptor other = open_file(second_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(first_ / "file", O_PATH);
  std::array<std::jthread, 6> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        const auto min_size = static_cast<std::uint64_t>(get_status(file).st_size);
        struct statx cached = {};
        ASSERT_EQ(::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached), 0);
        ASSERT_GE(cached.stx_size, min_size);
      }
    });
  }
  for (int count = 0; count < 1000; ++count) write_at(other, 0, "x");
}

// Without a path to the mount, the caller of fstat lowers the size. While that thread runs, the mount cannot
// tell whether it still zeroes the page.
TEST_F(MountTest, ContentBeyondALoweredSizeIsReadableAfterALazyUnmount) {
  write_file(second_ / "file", "old content");
  const FileDescriptor other = open_file(second_ / "file", O_WRONLY);
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  ASSERT_EQ(read_with_sendfile(file, 0, 100), "old content");
  unmount(first_);
  ASSERT_EQ(::ftruncate(other.get(), 3), 0);
  std::atomic<bool> has_grown = false;
  const std::jthread caller([&] {
    EXPECT_EQ(get_status(file).st_size, 3);
    write_at(other, 3, " and new");
    has_grown = true;
    const auto deadline = std::chrono::steady_clock::now() + 200ms;
    while (std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
  });
  while (!has_grown) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(read_with_sendfile(file, 0, 100), "old and new");
}

// The kernel applies the size in these replies unconditionally.
TEST_F(MountTest, ChangesOfAttributesNeverLowerTheSizeOfAGrowingFile) {
  const FileDescriptor other = open_file(second_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  const std::jthread changer([&](const std::stop_token& token) {
    while (!token.stop_requested()) ASSERT_EQ(get_errno(::futimens(file.get(), nullptr)), 0);
  });
  for (off_t offset = 0; offset < 500; ++offset) {
    write_at(other, 0, "x");
    ASSERT_EQ(read_with_sendfile(file, offset, 10), "x") << offset;
  }
}

}  // namespace
}  // namespace shoal::mount_test
