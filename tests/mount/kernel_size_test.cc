// Calls that use the kernel's size of a file while other mounts change it.
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include <array>
#include <atomic>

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

}  // namespace
}  // namespace shoal::mount_test
