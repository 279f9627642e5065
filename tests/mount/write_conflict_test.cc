// Calls whose data the kernel could lose without telling the mount. Each must be right or fail.
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <barrier>
#include <csignal>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

using enum AsyncInterface;
// Returns the number of written bytes, or a negated errno.
using Appender = std::function<long(const FileDescriptor&, std::string)>;

Appender make_appender(AsyncInterface interface) {
  return [interface](const FileDescriptor& file, std::string content) {
    return try_write_asynchronously(interface, file, 0, std::move(content), RWF_APPEND);
  };
}

long append_synchronously(const FileDescriptor& file, std::string content) {
  const iovec part{content.data(), content.size()};
  const long size = ::pwritev2(file.get(), &part, 1, 0, RWF_APPEND);
  return size < 0 ? -errno : size;
}

void verify_concurrent_appends(const std::array<path, 2>& file_paths, int flags,
                               const Appender& append_record, std::size_t record_size,
                               std::size_t record_count) {
  write_file(file_paths[0], "");
  const std::size_t expected_count = record_size * record_count;
  const auto append_records = [&](std::size_t index) {
    const FileDescriptor file = open_file(file_paths[index], flags);
    for (std::size_t byte_count = 0; byte_count < expected_count;) {
      const long result =
          append_record(file, std::string(std::min(record_size, expected_count - byte_count), "ab"[index]));
      ASSERT_TRUE(result > 0 || result == -EBUSY) << result;
      byte_count += std::max(result, 0L);
    }
  };
  {
    const std::jthread other_thread(append_records, 1);
    append_records(0);
  }
  const std::string content = read_file(file_paths[0]);
  EXPECT_EQ(content.size(), 2 * expected_count);
  for (const char letter : {'a', 'b'}) EXPECT_EQ(std::ranges::count(content, letter), expected_count);
}

TEST_P(PageCacheTest, AsynchronousWritesWithAnAppendFlagOverwriteNothing) {
  const std::array file_paths{get_file_path(0), get_file_path(1)};
  for (const AsyncInterface interface : {kAio, kIoUring}) {
    for (const int flags : {O_WRONLY, O_RDWR, O_WRONLY | O_DIRECT}) {
      SCOPED_TRACE(flags);
      verify_concurrent_appends(file_paths, flags, make_appender(interface), 16,
                                interface == kAio ? 20 : 100);
    }
  }
  verify_concurrent_appends(file_paths, O_WRONLY, make_appender(kIoUring), 100'000, 30);
}

TEST_P(PageCacheTest, AnAppendFlagOverwritesNothingAfterALazyUnmount) {
  const path mount_point = add_mount({"-o", GetParam() ? "page_cache" : "defaults"});
  const FileDescriptor file = open_file(mount_point / "appended", O_CREAT | O_WRONLY);
  unmount(mount_point);
  verify_concurrent_appends({fmt::format("/proc/self/fd/{}", file.get()), second_ / "appended"}, O_WRONLY,
                            make_appender(kIoUring), 16, 100);
}

TEST_P(PageCacheTest, AnAppendFlagOverwritesNothingOnMountsThatMayNotTraceTheCaller) {
  if (::geteuid() != 0) GTEST_SKIP() << "dropping a capability needs root";
  std::array<path, 2> file_paths;
  std::jthread([&] {
    ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
    for (path& file_path : file_paths)
      file_path = add_mount({"-o", GetParam() ? "page_cache" : "defaults"}) / "file";
  }).join();
  verify_concurrent_appends(file_paths, O_RDWR, append_synchronously, 16, 100);
  verify_concurrent_appends(file_paths, O_WRONLY | O_DIRECT, make_appender(kIoUring), 16, 100);
}

TEST_P(PageCacheTest, AnAsynchronousWriteOverwritesAnAppendThatHasReturned) {
  const FileDescriptor file = open_file(get_file_path(0), O_CREAT | O_WRONLY);
  const FileDescriptor other = open_file(get_file_path(1), O_WRONLY | O_APPEND);
  for (off_t offset = 0; offset < 100; ++offset) {
    write_at(other, 0, "a");
    write_asynchronously(kIoUring, file, offset, "b");
  }
  EXPECT_EQ(read_file(get_file_path(1)), std::string(100, 'b'));
}

TEST_P(PageCacheTest, AsynchronousWritersOfDisjointRangesAllSucceed) {
  constexpr std::size_t kRecordSize = 10'001;
  const std::string content = generate_content(200 * kRecordSize, 1);
  write_file(get_file_path(0), "");
  std::barrier round_start(2);
  run_threads(2, [&](std::size_t index) {
    const FileDescriptor file = open_file(get_file_path(index), O_WRONLY);
    for (std::size_t offset = index * kRecordSize; offset < content.size(); offset += 2 * kRecordSize) {
      round_start.arrive_and_wait();
      write_asynchronously(kIoUring, file, static_cast<off_t>(offset), content.substr(offset, kRecordSize));
    }
  });
  EXPECT_TRUE(read_file(get_file_path(0)) == content);
}

TEST_P(PageCacheTest, StoresBesideTheDestinationOfACopyAreKept) {
  enable_shared_mappings();
  write_file(first_ / "source", "content");
  write_file(get_file_path(0), std::string(kPageSize, '\0'));
  const FileDescriptor source = open_file(first_ / "source", O_RDONLY);
  const FileDescriptor file = open_file(get_file_path(0), O_RDWR);
  const Mapping mapping(file, kPageSize);
  const std::atomic_ref counter(*reinterpret_cast<std::uint64_t*>(mapping.get_data()));
  const std::jthread incrementer([&](const std::stop_token& token) {
    for (std::uint64_t expected = 0; !token.stop_requested(); ++expected) ASSERT_EQ(counter++, expected);
  });
  for (int count = 0; count < 200; ++count) ASSERT_EQ(copy_range(source, 0, file, 100, 7), 7);
  EXPECT_EQ(mapping.load_bytes(100, 7), "content");
}

class MappedBufferTest : public PageCacheTest {
 protected:
  using Reader = std::function<long(int descriptor, char* buffer)>;

  static long read_contiguous(int descriptor, char* buffer) { return ::read(descriptor, buffer, 7); }
  void move_page() const { EXPECT_EQ(read_file(get_file_path(1)), "+------"); }

  // The source's lease holder is stopped, so the read waits while `disturb_buffer` runs.
  void verify_read(const Reader& read_source, const std::function<void(const Mapping&)>& disturb_buffer) {
    if (::geteuid() != 0) GTEST_SKIP() << "the mount needs permission to trace the caller";
    const path third = add_mount();
    write_file(get_file_path(0), "-------");
    write_file(third / "source", "content");
    const Mapping buffer(open_file(get_file_path(0), O_RDWR), kPageSize);
    const FileDescriptor source = open_file(first_ / "source", O_RDONLY | O_DIRECT);
    const Mapping source_mapping(open_file(third / "source", O_RDWR), kPageSize);
    source_mapping.store_bytes(0, "C");
    buffer.store_bytes(0, "+");
    ASSERT_EQ(::kill(get_mount_process(third), SIGSTOP), 0);
    std::jthread reader([&] { EXPECT_EQ(read_source(source.get(), buffer.get_data()), 7); });
    std::this_thread::sleep_for(1s);
    disturb_buffer(buffer);
    ASSERT_EQ(::kill(get_mount_process(third), SIGCONT), 0);
    reader.join();
    EXPECT_EQ(buffer.load_bytes(0, 7), "Content");
    EXPECT_EQ(read_file(get_file_path(1)), "Content");
  }
};

INSTANTIATE_TEST_SUITE_P(PageCacheOption, MappedBufferTest, testing::Bool());

TEST_P(MappedBufferTest, ADirectReadIsKeptIfItsMappedBufferIsRemoved) {
  enable_shared_mappings();
  verify_read(read_contiguous, [&](const Mapping&) { move_page(); });
}

TEST_P(MappedBufferTest, AVectoredReadIsKeptIfItsMappedBufferIsRemoved) {
  enable_shared_mappings();
  const auto read_vectored = [](int descriptor, void* buffer) {
    const std::array<iovec, 2> parts{{{buffer, 3}, {static_cast<char*>(buffer) + 3, 4}}};
    return ::readv(descriptor, parts.data(), parts.size());
  };
  verify_read(read_vectored, [&](const Mapping&) { move_page(); });
}

TEST_P(MappedBufferTest, ADirectReadIsKeptIfItsBufferIsMappedAgain) {
  enable_shared_mappings();
  verify_read(read_contiguous, [&](const Mapping& buffer) {
    move_page();
    EXPECT_EQ(buffer.load_bytes(0, 1), "+");
  });
}

TEST_P(MappedBufferTest, ADirectReadIsKeptIfMmapRemovesItsBuffer) {
  enable_shared_mappings();
  verify_read(read_contiguous, [&](const Mapping&) {
    const Mapping other(open_file(get_file_path(0), O_RDWR | O_APPEND), kPageSize, PROT_READ, MAP_PRIVATE);
  });
}

TEST_P(MappedBufferTest, ADirectReadSucceedsIfAnotherPageIsMappedAgain) {
  enable_shared_mappings();
  write_file(first_ / "other", "-");
  const Mapping other(open_file(first_ / "other", O_RDWR), kPageSize);
  other.store_bytes(0, "+");
  const auto move_other_page = [&](const Mapping&) {
    EXPECT_EQ(read_file(second_ / "other"), "+");
    EXPECT_EQ(other.load_bytes(0, 1), "+");
  };
  verify_read(read_contiguous, move_other_page);
}

// The pages are removed at any point between their pin and the reply, and another thread maps them again.
TEST_P(MappedBufferTest, DirectReadsAreKeptWhileTheirBufferIsReplacedContinuously) {
  if (::geteuid() != 0) GTEST_SKIP() << "the mount needs permission to trace the caller";
  enable_shared_mappings();
  constexpr int kReadCount = 1000;
  constexpr off_t kLength = 8;
  constexpr std::size_t kBufferOffset = kPageSize - 3;
  std::string content;
  for (int index = 0; index < kReadCount; ++index) content += fmt::format("{0:<4}{0:>4}", index);
  write_file(first_ / "source", content);
  write_file(get_file_path(0), std::string(2 * kPageSize, '-'));
  const FileDescriptor source = open_file(first_ / "source", O_RDONLY | O_DIRECT);
  const FileDescriptor direct_file = open_file(get_file_path(0), O_RDWR | O_APPEND);
  const Mapping buffer(open_file(get_file_path(0), O_RDWR), 2 * kPageSize);
  const std::jthread remover([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      const Mapping other(direct_file, kPageSize, PROT_READ, MAP_PRIVATE);
      ASSERT_EQ(buffer.load_bytes(0, 1) + buffer.load_bytes(2 * kPageSize - 1, 1), "--");
    }
  });
  int success_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    const long result = ::pread(source.get(), buffer.get_data() + kBufferOffset, kLength, index * kLength);
    if (get_errno(result) == EBUSY) continue;
    ASSERT_EQ(result, kLength);
    ASSERT_EQ(buffer.load_bytes(kBufferOffset - 1, kLength + 2),
              "-" + content.substr(index * kLength, kLength) + "-");
    ++success_count;
  }
  EXPECT_GT(success_count, 0) << "every read failed with EBUSY";
}

// These truncations fail, so the size only rises.
TEST_F(MountTest, StatShowsAnotherMountsAppendsDuringTruncationsByPath) {
  if (::geteuid() != 0) GTEST_SKIP() << "the mount needs permission to trace the caller";
  const FileDescriptor other = open_file(second_ / "file", O_CREAT | O_WRONLY | O_APPEND);
  std::atomic<off_t> size = 0;
  std::array<std::jthread, 4> threads;
  threads[0] = std::jthread([&](const std::stop_token& token) {
    while (!token.stop_requested())
      ASSERT_EQ(get_errno(::truncate((first_ / "file").c_str(), off_t{1} << 51)), EFBIG);
  });
  for (std::jthread& thread : std::span(threads).subspan(1)) {
    thread = std::jthread([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        const off_t min_size = size;
        ASSERT_GE(get_status(first_ / "file").st_size, min_size);
      }
    });
  }
  for (; size < 1000; ++size) write_at(other, 0, "x");
}

}  // namespace
}  // namespace shoal::mount_test
