#include <sys/inotify.h>
#include <sys/mount.h>

#include <array>
#include <atomic>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

constexpr std::size_t kRecordSize = 100;

void write_records(const FileDescriptor& file, std::string_view content) {
  for (std::size_t offset = 0; offset < content.size(); offset += kRecordSize)
    write_at(file, static_cast<off_t>(offset), content.substr(offset, kRecordSize));
}

// The parameter is the list of mount options.
class SyncfsTest : public MountTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    first_ = add_mount({"-o", GetParam()});
    second_ = add_mount({"-o", GetParam()});
  }

  // The stores' page lease expires while first_ is stopped.
  void lose_stores() {
    const pid_t process_id = get_mount_process(first_);
    write_file(second_ / "file", content_);
    const FileDescriptor file = open_file(first_ / "file", O_RDWR);
    const Mapping mapping(file, content_.size());
    mapping.store_bytes(0, "lost");
    ::kill(process_id, SIGSTOP);
    write_at(open_file(second_ / "file", O_WRONLY), 0, "written after the page lease has expired");
    ::kill(process_id, SIGCONT);
  }

  static void kill_mount(pid_t process_id) {
    ::kill(process_id, SIGKILL);
    wait_for_process_end(process_id);
  }

  // syncfs must not return while the mount process is stopped.
  void expect_syncfs_to_save_stores(const std::function<void()>& change_mount) {
    const pid_t process_id = get_mount_process(first_);
    write_file(second_ / "file", std::string(content_.size(), '\0'));
    const FileDescriptor file = open_file(first_ / "file", O_RDWR);
    const Mapping mapping(file, content_.size());
    mapping.store_bytes(0, "first");
    change_mount();
    ASSERT_EQ(get_errno(::syncfs(file.get())), 0);
    mapping.store_bytes(0, content_);
    std::atomic<bool> is_stopped = true;
    ::kill(process_id, SIGSTOP);
    std::jthread resumer([&] {
      std::this_thread::sleep_for(100ms);
      is_stopped = false;
      ::kill(process_id, SIGCONT);
    });
    EXPECT_EQ(get_errno(::syncfs(file.get())), 0);
    EXPECT_FALSE(is_stopped);
    resumer.join();
    kill_mount(process_id);
    EXPECT_TRUE(read_file(second_ / "file") == content_);
  }

  const std::string content_ = generate_content(20 * kRecordSize, 0);
};

TEST_P(SyncfsTest, SavesEveryOpenFile) {
  const pid_t process_id = get_mount_process(first_);
  const FileDescriptor root = open_file(first_, O_RDONLY);
  const std::array files{open_file(first_ / "0", O_CREAT | O_WRONLY),
                         open_file(first_ / "1", O_CREAT | O_WRONLY),
                         open_file(first_ / "2", O_CREAT | O_RDWR)};
  for (const std::string& content : {generate_content(content_.size(), 1), content_}) {
    ASSERT_EQ(get_errno(::syncfs(root.get())), 0);
    for (const FileDescriptor& file : files) write_records(file, content);
  }
  const FileDescriptor log = open_file(first_ / "log", O_CREAT | O_WRONLY | O_APPEND);
  write_records(log, content_);
  const FileDescriptor empty = open_file(first_ / "empty", O_CREAT | O_WRONLY);
  ASSERT_EQ(get_errno(::syncfs(root.get())), 0);
  kill_mount(process_id);
  for (const char* name : {"0", "1", "2", "log"}) EXPECT_TRUE(read_file(second_ / name) == content_) << name;
  EXPECT_EQ(read_file(second_ / "empty"), "");
}

TEST_P(SyncfsTest, ConcurrentCallsEachSaveTheEarlierWrites) {
  constexpr std::size_t kThreadCount = 4;
  const pid_t process_id = get_mount_process(first_);
  std::vector<FileDescriptor> files(kThreadCount);
  for (std::size_t index = 0; index < kThreadCount; ++index)
    files[index] = open_file(first_ / std::to_string(index), O_CREAT | O_WRONLY);
  std::array<off_t, kThreadCount> synced_sizes{};
  std::atomic<int> remaining_call_count = 200;
  run_threads(kThreadCount, [&](std::size_t index) {
    while (::write(files[index].get(), "x", 1) == 1 && ::syncfs(files[index].get()) == 0) {
      const int call_count = --remaining_call_count;
      if (call_count == 0) ::kill(process_id, SIGKILL);
      if (call_count < 0) break;
      ++synced_sizes[index];
    }
  });
  ASSERT_LE(remaining_call_count, 0);
  for (std::size_t index = 0; index < kThreadCount; ++index)
    EXPECT_GE(get_status(second_ / std::to_string(index)).st_size, synced_sizes[index]) << index;
}

TEST_P(SyncfsTest, SavesRepeatedStoresToAMapping) {
  enable_shared_mappings();
  const pid_t process_id = get_mount_process(first_);
  write_file(second_ / "file", std::string(content_.size(), '\0'));
  const FileDescriptor file = open_file(first_ / "file", O_RDWR);
  const Mapping mapping(file, content_.size());
  for (const unsigned seed : {2, 1, 0}) {
    mapping.store_bytes(0, generate_content(content_.size(), seed));
    ASSERT_EQ(get_errno(::syncfs(file.get())), 0);
  }
  kill_mount(process_id);
  EXPECT_TRUE(read_file(second_ / "file") == content_);
}

TEST_P(SyncfsTest, SavesWritesAfterALazyUnmount) {
  const pid_t process_id = get_mount_process(first_);
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  unmount(first_);
  write_records(file, content_);
  ASSERT_EQ(get_errno(::syncfs(file.get())), 0);
  kill_mount(process_id);
  EXPECT_TRUE(read_file(second_ / "file") == content_);
}

TEST_P(SyncfsTest, SavesStoresWithTheOptionSync) {
  enable_shared_mappings();
  first_ = add_mount({"-o", GetParam() + ",sync"});
  expect_syncfs_to_save_stores([] {});
}

TEST_P(SyncfsTest, SavesStoresAfterALazyUnmount) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  enable_shared_mappings();
  expect_syncfs_to_save_stores([&] { unmount(first_); });
}

TEST_P(SyncfsTest, NewMappingAfterALazyUnmountNeedsAnOpenDirectory) {
  enable_shared_mappings();
  write_file(second_ / "file", content_);
  for (const bool has_directory : {true, false}) {
    const path mount_point = add_mount({"-o", GetParam() + ",sync_barrier"});
    const FileDescriptor directory = has_directory ? open_file(mount_point, O_PATH) : FileDescriptor();
    const FileDescriptor reader = open_file(mount_point / "file", O_RDONLY);
    // This disarms the barrier, whose descriptor would lead to the mount.
    ASSERT_EQ(get_errno(::syncfs(reader.get())), 0);
    unmount(mount_point);
    const FileDescriptor file = open_file(fmt::format("/proc/self/fd/{}", reader.get()), O_RDWR);
    ASSERT_EQ(get_errno(::syncfs(file.get())), 0);
    const Mapping mapping(file, content_.size());
    EXPECT_EQ(get_errno(::madvise(mapping.get_data(), kPageSize, MADV_POPULATE_WRITE)),
              has_directory ? 0 : EFAULT);
  }
}

TEST_P(SyncfsTest, WritesWithTheSyncFlagSurviveAKill) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY | O_DSYNC);
  write_records(file, content_);
  kill_mount(get_mount_process(first_));
  EXPECT_TRUE(read_file(second_ / "file") == content_);
}

TEST_P(SyncfsTest, WritesSurviveAKillWithoutAnySync) {
  if (GetParam().starts_with("write_behind")) first_ = add_mount({"-o", GetParam() + ",write_through"});
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  write_records(file, content_);
  kill_mount(get_mount_process(first_));
  EXPECT_TRUE(read_file(second_ / "file") == content_);
}

// A remount, like sync(2), discards the result of its SYNCFS.
TEST_P(SyncfsTest, ReportsLostStoresOnEveryDescriptorAfterARemount) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  enable_shared_mappings();
  const std::array roots{open_file(first_, O_RDONLY), open_file(first_, O_RDONLY)};
  lose_stores();
  ASSERT_EQ(get_errno(::mount(nullptr, first_.c_str(), nullptr, MS_REMOUNT, nullptr)), 0);
  for (const FileDescriptor& root : roots) EXPECT_EQ(get_errno(::syncfs(root.get())), EIO);
}

TEST_P(SyncfsTest, ReportsLostStoresAfterTheLastClose) {
  enable_shared_mappings();
  const FileDescriptor root = open_file(first_, O_RDONLY);
  lose_stores();
  EXPECT_EQ(get_errno(::syncfs(root.get())), EIO);
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  EXPECT_EQ(get_errno(::fsync(file.get())), EIO);
  EXPECT_EQ(get_errno(::fsync(file.get())), 0);
  EXPECT_EQ(get_errno(::syncfs(root.get())), 0);
}

TEST_P(SyncfsTest, UnmountSucceedsJustAfterTheLastClose) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  // Only the write-only file is buffered.
  write_records(open_file(first_ / "file", O_CREAT | O_RDWR), content_);
  write_records(open_file(first_ / "output", O_CREAT | O_WRONLY), content_);
  ASSERT_EQ(get_errno(::umount(first_.c_str())), 0);
  wait_for_process_end(get_mount_process(first_));
}

TEST_P(SyncfsTest, SentinelCausesNoEventInTheRoot) {
  create_directory(first_ / "directory");
  const FileDescriptor events(::inotify_init1(IN_NONBLOCK));
  ASSERT_GE(
      ::inotify_add_watch(events.get(), first_.c_str(), IN_CREATE | IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE),
      0);
  const FileDescriptor file = open_file(first_ / "directory/file", O_CREAT | O_RDWR);
  write_records(file, content_);
  // Only the write-only file is buffered.
  const FileDescriptor output = open_file(first_ / "directory/output", O_CREAT | O_WRONLY);
  write_records(output, content_);
  ASSERT_EQ(get_errno(::syncfs(file.get())), 0);
  std::array<char, kPageSize> buffer{};
  EXPECT_EQ(get_errno(::read(events.get(), buffer.data(), buffer.size())), EAGAIN);
}

INSTANTIATE_TEST_SUITE_P(Mounts, SyncfsTest,
                         testing::Values("rw", "page_cache", "sync_barrier", "sync_barrier,page_cache",
                                         "write_behind", "write_behind,page_cache"));

}  // namespace
}  // namespace shoal::mount_test
