// Calls that use the kernel's pages and size of a file after its watch has expired.
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <regex>
#include <sstream>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

using Check = std::function<void(const FileDescriptor&)>;

// The file has 6 bytes. The first call of `append` may fail, but must then write nothing.
void verify_append(const FileDescriptor& file, const std::function<long()>& append) {
  if (const int error_number = get_errno(append()); error_number != 0) {
    EXPECT_EQ(error_number, EBUSY);
    EXPECT_EQ(append(), 1);
  }
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 7);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), 7);
}

void check_append(const FileDescriptor& file) {
  verify_append(file, [&] { return ::write(file.get(), "+", 1); });
}

void check_append_after_fcntl(const FileDescriptor& file) {
  ASSERT_EQ(::fcntl(file.get(), F_SETFL, O_APPEND), 0);
  check_append(file);
}

void check_append_flag(const FileDescriptor& file) {
  char content = '+';
  const iovec part{&content, 1};
  verify_append(file, [&] { return ::pwritev2(file.get(), &part, 1, -1, RWF_APPEND); });
}

void check_sendfile(const FileDescriptor& file) { EXPECT_EQ(read_with_sendfile(file, 3, 10), "new"); }

// Runs the traced and stopped mount until it has armed the timer for a reply, its last step before the write.
void run_until_reply(pid_t process_id) {
  const auto deadline = std::chrono::steady_clock::now() + 20s;
  for (__ptrace_syscall_info call = {};
       call.op != PTRACE_SYSCALL_INFO_ENTRY || call.entry.nr != SYS_timer_settime;) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    ASSERT_EQ(::ptrace(PTRACE_SYSCALL, process_id, 0L, 0L), 0);
    ASSERT_EQ(::waitpid(process_id, nullptr, __WALL), process_id);
    ASSERT_GT(::ptrace(PTRACE_GET_SYSCALL_INFO, process_id, sizeof(call), &call), 0);
  }
}

// Returns the mount's watchdog other than `former_id` once it has started a thread, or 0 after a timeout.
pid_t wait_for_watchdog(pid_t mount_process_id, pid_t former_id = 0) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(10ms)) {
    const pid_t child_id = find_child_process(mount_process_id);
    std::ostringstream status;
    status << std::ifstream(path("/proc") / std::to_string(child_id) / "status").rdbuf();
    if (child_id != former_id && status.view().starts_with("Name:\tfuse-watchdog") &&
        status.view().find("Threads:\t1\n") == std::string_view::npos)
      return child_id;
  }
  return 0;
}

class WatchExpiryTest : public PageCacheTest {
 protected:
  // Opens a file with the flags of each case. Its check begins after another mount has extended that file.
  void verify_stopped_mount(const path& mount_point, const std::vector<std::pair<int, Check>>& cases) {
    std::vector<FileDescriptor> files;
    for (std::size_t index = 0; index < cases.size(); ++index) {
      write_file(second_ / std::to_string(index), "old");
      files.push_back(open_file(mount_point / std::to_string(index), cases[index].first));
    }
    ASSERT_EQ(::kill(get_mount_process(mount_point), SIGSTOP), 0);
    run_threads(cases.size(), [&](std::size_t index) {
      write_at(open_file(second_ / std::to_string(index), O_WRONLY), 3, "new");
    });
    std::vector<std::jthread> threads;
    threads.reserve(cases.size());
    for (std::size_t index = 0; index < cases.size(); ++index)
      threads.emplace_back(cases[index].second, std::cref(files[index]));
    std::this_thread::sleep_for(500ms);
    ASSERT_EQ(::kill(get_mount_process(mount_point), SIGCONT), 0);
  }

  // Stops the mount just before its reply to `call`, while another mount extends the file.
  void verify_late_reply(const Check& call) {
    if (::geteuid() != 0) GTEST_SKIP() << "tracing the mount needs root";
    write_file(second_ / "file", "old");
    const FileDescriptor file = open_file(first_ / "file", O_RDWR);
    const pid_t process_id = get_mount_process(first_);
    ASSERT_EQ(::ptrace(PTRACE_SEIZE, process_id, 0L, long{PTRACE_O_TRACESYSGOOD}), 0);
    ASSERT_EQ(::ptrace(PTRACE_INTERRUPT, process_id, 0L, 0L), 0);
    ASSERT_EQ(::waitpid(process_id, nullptr, __WALL), process_id);
    const std::jthread caller([&] {
      call(file);
      check_sendfile(file);
    });
    run_until_reply(process_id);
    write_at(open_file(second_ / "file", O_WRONLY), 3, "new");
    ASSERT_EQ(::ptrace(PTRACE_DETACH, process_id, 0L, 0L), 0);
  }

  // Locks about 4,000 pages between cached ones, with READs of `read_size` bytes.
  void verify_locked_pages(off_t read_size) {
    const off_t stride = read_size + off_t{kPageSize};
    const off_t size = off_t{16 * kMiB} / read_size * stride;
    write_file(second_ / "file", std::string(size, 'o'));
    const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
    ASSERT_EQ(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM), 0);
    const Mapping mapping(file, size, PROT_READ, MAP_PRIVATE);
    ASSERT_EQ(::madvise(mapping.get_data(), size, MADV_RANDOM), 0);
    const off_t last_offset = size - stride;
    for (const off_t offset : {off_t{0}, last_offset}) EXPECT_EQ(mapping.load_bytes(offset, 3), "ooo");
    ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
    std::this_thread::sleep_for(20ms);
    const std::jthread forwarded_caller([&] { write_file(first_ / "other", "content"); });
    for (off_t offset = kPageSize; offset < size; offset += stride)
      EXPECT_EQ(::posix_fadvise(file.get(), offset, read_size, POSIX_FADV_WILLNEED), 0);
    write_at(open_file(second_ / "file", O_WRONLY), last_offset, "new");
    const std::jthread reader([&] { EXPECT_EQ(read_with_sendfile(file, last_offset, 3), "new"); });
    std::this_thread::sleep_for(500ms);
    ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  }

  path add_mount_with_short_timeout() {
    const path settings_path = cluster_.get_path() / "client.toml";
    const std::string settings =
        std::regex_replace(read_file(settings_path), std::regex("request_timeout.*"), "");
    write_file(settings_path, "request_timeout = \"2s\"\n" + settings);
    return add_mount(GetParam() ? std::vector<std::string>{"-o", "page_cache"} : std::vector<std::string>());
  }
};

INSTANTIATE_TEST_SUITE_P(PageCacheOption, WatchExpiryTest, testing::Bool());

TEST_P(WatchExpiryTest, AnAppendWithoutAnOpenFlagHasTheRightPositionOrFails) {
  verify_stopped_mount(first_, {{O_WRONLY, check_append_after_fcntl},
                                {O_RDWR, check_append_after_fcntl},
                                {O_WRONLY, check_append_flag},
                                {O_RDWR, check_append_flag}});
}

TEST_P(WatchExpiryTest, AnAppendDescriptorThatTheWatchdogCannotFindUsesNoOldSize) {
  if (::geteuid() != 0) GTEST_SKIP() << "dropping a capability needs root";
  path mount_point;
  std::jthread([&] {
    ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
    mount_point = GetParam() ? add_mount({"-o", "page_cache"}) : add_mount();
  }).join();
  verify_stopped_mount(mount_point, {{O_WRONLY | O_APPEND, check_append},
                                     {O_RDWR | O_APPEND, check_append},
                                     {O_RDWR | O_APPEND, check_sendfile}});
}

TEST_P(WatchExpiryTest, AnUnblockedAppendSucceedsIfTheSizeIsUnchanged) {
  write_file(second_ / "file", "old");
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY);
  ASSERT_EQ(::fcntl(file.get(), F_SETFL, O_APPEND), 0);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  write_at(open_file(second_ / "file", O_WRONLY), 0, "new");
  std::jthread appender([&] { EXPECT_EQ(::write(file.get(), "+", 1), 1); });
  std::this_thread::sleep_for(200ms);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  appender.join();
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_CUR), 4);
}

TEST_P(WatchExpiryTest, AnAppendThatWasQueuedBeforeTheExpirySucceeds) {
  write_file(second_ / "file", "old");
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY | O_APPEND);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  std::this_thread::sleep_for(20ms);
  std::jthread appender([&] { EXPECT_EQ(get_errno(::write(file.get(), "+", 1)), 0); });
  write_at(open_file(second_ / "file", O_WRONLY | O_APPEND), 0, "new");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  appender.join();
  EXPECT_EQ(get_status(second_ / "file").st_size, 7);
}

// The kernel's invalidation waits at the first locked page.
TEST_P(WatchExpiryTest, AnUnansweredReadKeepsNoOtherPageAndNoOldSize) {
  constexpr off_t kOffset = 512 * kKiB;
  write_file(second_ / "file", std::string(kOffset, '-') + "old");
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  EXPECT_EQ(read_with_sendfile(file, kOffset, 3), "old");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  const std::jthread first_reader([&] { EXPECT_EQ(read_with_sendfile(file, 0, 1), "-"); });
  write_at(open_file(second_ / "file", O_WRONLY), kOffset, "newend");
  const std::jthread page_reader([&] { EXPECT_EQ(read_with_sendfile(file, kOffset, 3), "new"); });
  const std::jthread end_reader([&] { EXPECT_EQ(read_with_sendfile(file, kOffset + 3, 10), "end"); });
  std::this_thread::sleep_for(500ms);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
}

TEST_P(WatchExpiryTest, AnUnansweredReadBlocksFewThreadsOfTheWatchdog) {
  write_file(second_ / "file", std::string(kMiB, '-'));
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  for (const off_t offset : {off_t{0}, off_t{kMiB} - 1}) EXPECT_EQ(read_with_sendfile(file, offset, 1), "-");
  const path threads = path("/proc") / std::to_string(wait_for_watchdog(get_mount_process(first_))) / "task";
  const auto count_threads = [&] { return std::distance(std::filesystem::directory_iterator(threads), {}); };
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  EXPECT_EQ(::posix_fadvise(file.get(), 512 * kKiB, 128 * kKiB, POSIX_FADV_WILLNEED), 0);
  write_at(open_file(second_ / "file", O_WRONLY), 0, "new");
  std::this_thread::sleep_for(500ms);
  EXPECT_LE(count_threads(), 30);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  EXPECT_EQ(read_with_sendfile(file, 0, 3), "new");
}

TEST_P(WatchExpiryTest, ALateTruncationReplyIsRepeatedWithTheNewSize) {
  verify_late_reply([](const FileDescriptor& file) { EXPECT_EQ(get_errno(::ftruncate(file.get(), 3)), 0); });
}

TEST_P(WatchExpiryTest, ALateChmodReplyIsRepeatedWithTheNewSize) {
  verify_late_reply([](const FileDescriptor& file) { EXPECT_EQ(get_errno(::fchmod(file.get(), 0600)), 0); });
  EXPECT_EQ(get_status(second_ / "file").st_mode & ALLPERMS, 0600);
}

TEST_P(WatchExpiryTest, ALateLinkReplyIsRepeatedWithTheNewSize) {
  verify_late_reply([this](const FileDescriptor& /*file*/) {
    EXPECT_EQ(get_errno(::link((first_ / "file").c_str(), (first_ / "link").c_str())), 0);
  });
  EXPECT_EQ(get_status(second_ / "link").st_nlink, 2);
}

TEST_P(WatchExpiryTest, ALateReplyToLseekIsRepeated) {
  verify_late_reply([](const FileDescriptor& file) { EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), 6); });
}

TEST_P(WatchExpiryTest, ThousandsOfPagesOfReadAheadKeepNoOldPage) { verify_locked_pages(128 * kKiB); }

TEST_P(WatchExpiryTest, ThousandsOfReadsOfOnePageKeepNoOldPage) { verify_locked_pages(kPageSize); }

TEST_P(WatchExpiryTest, AnUnansweredWritebackKeepsNoOldSizeOnAFencedMount) {
  constexpr off_t kSize = 2 * kPageSize + 3;
  enable_shared_mappings();
  write_file(second_ / "file", std::string(kSize, '-'));
  const FileDescriptor file = open_file(first_ / "file", O_RDWR);
  const FileDescriptor output = open_file("/dev/null", O_WRONLY);
  const Mapping mapping(file, kPageSize);
  mapping.store_bytes(0, "lost");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  write_at(open_file(second_ / "file", O_WRONLY), 0, std::string(kSize + 3, '+'));
  const std::jthread reader([&] {
    off_t offset = kSize;
    const long size = ::sendfile(output.get(), file.get(), &offset, 10);
    EXPECT_TRUE(size == 3 || size == -1) << size;
  });
  std::this_thread::sleep_for(500ms);
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
}

// The mount cannot tell stopped servers from a partition, during which other clients extend the files.
TEST_P(WatchExpiryTest, NeitherRepliesNorTimeoutsKeepTheSizeOfACutOffMount) {
  const path mount_point = add_mount_with_short_timeout();
  std::vector<FileDescriptor> files;
  for (const char* name : {"synced", "idle"}) {
    write_file(second_ / name, "old");
    files.push_back(open_file(mount_point / name, O_RDWR | O_APPEND));
  }
  const FileDescriptor output = open_file("/dev/null", O_WRONLY);
  cluster_.signal_nodes(cluster_.list_nodes(), SIGSTOP);
  std::vector<std::jthread> threads;
  threads.emplace_back([&](const std::stop_token& token) {
    for (; !token.stop_requested(); std::this_thread::sleep_for(20ms)) ::fsync(files[0].get());
  });
  std::this_thread::sleep_for(3s);
  std::atomic<bool> is_cut_off = true;
  for (const FileDescriptor& file : files) {
    threads.emplace_back([&] {
      for (off_t offset = 3; is_cut_off;) {
        const long result = ::sendfile(output.get(), file.get(), &offset, 1);
        ASSERT_TRUE(result < 0 || !is_cut_off) << "descriptor " << file.get() << " returned " << result;
      }
    });
  }
  for (int count = 0; count < 2; ++count) EXPECT_LT(::write(files[1].get(), "+", 1), 0);
  is_cut_off = false;
  cluster_.signal_nodes(cluster_.list_nodes(), SIGCONT);
  threads.clear();
}

TEST_P(WatchExpiryTest, AKilledWatchdogIsReplaced) {
  const pid_t process_id = get_mount_process(first_);
  const pid_t watchdog_id = wait_for_watchdog(process_id);
  ASSERT_NE(watchdog_id, 0);
  ASSERT_EQ(::kill(watchdog_id, SIGKILL), 0);
  wait_for_process_end(watchdog_id);
  ASSERT_NE(wait_for_watchdog(process_id, watchdog_id), 0);
  verify_stopped_mount(first_, {{O_RDONLY, check_sendfile}});
}

}  // namespace
}  // namespace shoal::mount_test
