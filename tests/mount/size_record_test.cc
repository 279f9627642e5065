// Requests whose meaning depends on the size that the kernel had when the call began.
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <csignal>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

using enum AsyncInterface;

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

// Returns the errno of pwritev2, or 0.
int write_with_flags(const FileDescriptor& file, off_t offset, std::string content, int flags) {
  const iovec part{content.data(), content.size()};
  return get_errno(::pwritev2(file.get(), &part, 1, offset, flags));
}

class SizeRecordTest : public MountTest {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "tracing the caller and dropping a capability need root";
    MountTest::SetUp();
  }

  path add_mount_without_tracing() {
    path mount_point;
    std::jthread([&] {
      ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
      mount_point = add_mount();
    }).join();
    return mount_point;
  }
};

// The kernel sends no WRITE for an unreadable buffer, and then truncates the file to its own size.
TEST_F(SizeRecordTest, AFailedAsynchronousAppendRemovesNoAppendOfAnotherMount) {
  constexpr std::size_t kRecordCount = 200;
  const FileDescriptor other = open_file(second_ / "log", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(first_ / "log", O_WRONLY | O_APPEND | O_DIRECT);
  {
    const std::jthread writer([&](const std::stop_token& token) {
      while (!token.stop_requested()) ASSERT_EQ(try_write_unreadable_buffer(kIoUring, file), -EFAULT);
    });
    for (std::size_t count = 0; count < kRecordCount; ++count) write_at(other, 0, "x");
  }
  EXPECT_EQ(read_file(second_ / "log"), std::string(kRecordCount, 'x'));
}

TEST_F(SizeRecordTest, AWriteWithTheNoAppendFlagIsNeverAppended) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  write_at(file, 0, "count=0;");
  if (write_with_flags(FileDescriptor(::memfd_create("probe", MFD_CLOEXEC)), 0, "1", kNoAppendFlag) != 0)
    GTEST_SKIP() << "the kernel lacks RWF_NOAPPEND";
  EXPECT_EQ(write_with_flags(file, 6, "1", kNoAppendFlag), 0);
  EXPECT_EQ(try_write_asynchronously(kIoUring, file, 6, "2", kNoAppendFlag), -EOPNOTSUPP);
  write_at(file, 0, "record;");
  EXPECT_EQ(read_file(second_ / "file"), "count=1;record;");
}

TEST_F(SizeRecordTest, AnAsynchronousWriteOverwritesAnAppendOfAnotherDescriptor) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  write_at(file, 0, "first;");
  write_at(open_file(first_ / "file", O_WRONLY | O_APPEND), 0, "other;");
  write_asynchronously(kIoUring, file, 6, "OTHER;");
  EXPECT_EQ(read_file(second_ / "file"), "first;OTHER;");
}

TEST_F(SizeRecordTest, SerialCallsOfAnUntraceableCallerAllSucceed) {
  const path file_path = add_mount_without_tracing() / "file";
  const FileDescriptor file = open_file(file_path, O_CREAT | O_RDWR);
  const FileDescriptor log = open_file(file_path, O_WRONLY | O_APPEND);
  std::string expected;
  for (const unsigned char byte : generate_content(600, 1)) {
    const std::size_t offset = byte / 4 % 8;
    const std::string record(1, static_cast<char>('a' + byte % 26));
    if (byte % 4 == 0) {
      ASSERT_EQ(get_errno(::ftruncate(file.get(), static_cast<off_t>(offset))), 0);
      expected.resize(offset);
    } else if (byte % 4 == 1) {
      ASSERT_EQ(write_with_flags(log, 0, record, 0), 0);
      expected += record;
    } else {
      ASSERT_EQ(write_with_flags(file, static_cast<off_t>(offset), record, 0), 0);
      expected.resize(std::max(expected.size(), offset + 1));
      expected[offset] = record[0];
    }
    ASSERT_EQ(read_at(file, 0, kPageSize), expected);
  }
}

// Such an append fails with EOPNOTSUPP if its offset is missing from the mount's record of the kernel's
// sizes.
TEST_F(SizeRecordTest, EveryAppendOfAnUntraceableCallerHasARecordedOffset) {
  const path mount_point = add_mount_without_tracing();
  const FileDescriptor other = open_file(second_ / "log", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(mount_point / "log", O_WRONLY | O_APPEND);
  const std::array<std::function<long(std::size_t)>, 3> calls{
      [&](std::size_t length) { return -write_with_flags(file, 0, std::string(length, 'a'), 0); },
      [&](std::size_t length) {
        return try_write_asynchronously(kIoUring, file, 0, std::string(length, 'b'), 0);
      },
      [&](std::size_t) { return -get_errno(::futimens(file.get(), nullptr)); }};
  std::array<std::jthread, calls.size()> threads;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    threads[index] = std::jthread([&, index](const std::stop_token& token) {
      for (std::size_t count = 1; !token.stop_requested(); ++count) {
        const long result = calls[index](count % 32 == 0 ? 3 * kMiB / 2 : count % 32);
        // A slow machine can let the watch expire.
        ASSERT_TRUE(result >= 0 || result == -EBUSY || result == -ETIMEDOUT) << index << ": " << result;
      }
    });
  }
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(get_errno(::ftruncate(other.get(), count % 3)), 0);
    EXPECT_THAT(write_with_flags(other, 0, "other", 0), testing::AnyOf(0, EBUSY));
  }
}

TEST_F(SizeRecordTest, AnEmptyChangeOfAttributesNeverLowersTheSizeOfAGrowingFile) {
  const FileDescriptor other = open_file(second_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  const std::jthread changer([&](const std::stop_token& token) {
    while (!token.stop_requested()) ASSERT_EQ(get_errno(::fchown(file.get(), -1, -1)), 0);
  });
  for (off_t offset = 0; offset < 1000; ++offset) {
    write_at(other, 0, "x");
    ASSERT_EQ(read_with_sendfile(file, offset, 10), "x") << offset;
  }
}

TEST_F(SizeRecordTest, TheKernelsSizeIsLoweredWhileACallHoldsTheLockOfTheRoot) {
  const path third = add_mount();
  write_file(second_ / "log", "old content");
  const FileDescriptor other = open_file(second_ / "log", O_WRONLY);
  const FileDescriptor file = open_file(first_ / "log", O_WRONLY | O_APPEND);
  // The listing waits for its buffer under the root's lock. Lookups then queue behind the mkdir.
  write_file(third / "buffer", std::string(kPageSize, '\0'));
  const Mapping buffer(open_file(third / "buffer", O_RDONLY), kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE);
  const FileDescriptor root = open_file(first_, O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(::kill(get_mount_process(third), SIGSTOP), 0);
  const std::jthread lister(
      [&] { EXPECT_GT(::syscall(SYS_getdents64, root.get(), buffer.get_data(), kPageSize), 0); });
  std::this_thread::sleep_for(200ms);
  const std::jthread creator([&] { EXPECT_EQ(get_errno(::mkdir((first_ / "directory").c_str(), 0755)), 0); });
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(get_errno(::ftruncate(other.get(), 0)), 0);
  EXPECT_EQ(::write(file.get(), "new", 3), 3);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 3);
  ASSERT_EQ(::kill(get_mount_process(third), SIGCONT), 0);
}

TEST_F(SizeRecordTest, IoUringAtTheFilePositionNeverRepeatsARange) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  if (!is_io_uring_available()) GTEST_SKIP() << "io_uring is disabled";
  std::string expected;
  for (const char* record : {"a", "b", "c"}) {
    const long result = try_write_asynchronously(kIoUring, file, -1, record, 0);
    ASSERT_THAT(result, testing::AnyOf(1, -EIO));
    if (result == 1) expected += record;
  }
  EXPECT_THAT(expected, testing::AnyOf("a", "abc"));
  EXPECT_EQ(read_file(second_ / "file"), expected);
  for (const char* content : {"123", "abc"}) write_asynchronously(kIoUring, file, 0, content);

  const FileDescriptor reader = open_file(first_ / "file", O_RDONLY);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(read_asynchronously(kIoUring, reader, 1, 1), "b");
  EXPECT_EQ(read_asynchronously(kIoUring, reader, -1, 1), "a");
  char byte = 'b';
  EXPECT_THAT(try_read_asynchronously(kIoUring, reader, -1, {&byte, 1}), testing::AnyOf(1, -EIO));
  EXPECT_EQ(byte, 'b');
}

}  // namespace
}  // namespace shoal::mount_test
