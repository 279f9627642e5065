// Cached reads of files that have not changed for some seconds. Their pages outlast their descriptors.
#include <linux/capability.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <csignal>
#include <future>
#include <latch>

#include "cluster/metrics_client.h"
#include "mount/kernel_features.h"
#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

constexpr std::size_t kFileSize = 16 * kPageSize + 100;
constexpr Duration kQuietPeriod = 3200ms;

struct Change {
  std::string name;
  // Changes the file, and makes the same change to `content`.
  std::function<void(const path& file_path, std::string& content)> apply;
};

void overwrite_file(const path& file_path, std::string& content) {
  write_at(open_file(file_path, O_WRONLY), 1, "new");
  content.replace(1, 3, "new");
}

void truncate_file(const path& file_path, std::string& content, std::size_t size) {
  std::filesystem::resize_file(file_path, size);
  content.resize(size);
}

std::vector<Change> list_changes() {
  return {
      {"overwrite", overwrite_file},
      {"overwrite_with_the_same_times",
       [](const path& file_path, std::string& content) {
         const auto time = std::filesystem::last_write_time(file_path);
         overwrite_file(file_path, content);
         std::filesystem::last_write_time(file_path, time);
       }},
      {"append",
       [](const path& file_path, std::string& content) {
         write_at(open_file(file_path, O_WRONLY | O_APPEND), 0, "new");
         content += "new";
       }},
      {"truncate", [](const path& file_path, std::string& content) { truncate_file(file_path, content, 5); }},
      {"truncate_and_extend", [](const path& file_path, std::string& content) {
         truncate_file(file_path, content, 5);
         truncate_file(file_path, content, kFileSize);
       }}};
}

// False for a handle with direct I/O, whose mmap removes the file's pages.
bool is_first_page_cached(const FileDescriptor& file) {
  const Mapping mapping(file, kPageSize, PROT_READ, MAP_PRIVATE);
  unsigned char residency = 0;
  EXPECT_EQ(::mincore(mapping.get_data(), kPageSize, &residency), 0);
  return (residency & 1U) != 0;
}

// Retries, because the mount's estimate of the servers' time can lag, and an expired watch removes the page.
FileDescriptor open_cached_file(const path& file_path) {
  for (int attempt_index = 0; attempt_index < 1000; ++attempt_index) {
    FileDescriptor file = open_file(file_path, O_RDONLY);
    if (!read_at(file, 0, 1).empty() && is_first_page_cached(file)) return file;
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

class CachedReadTest : public MountTest {
 protected:
  void SetUp() override {
    if (can_map_direct_io() && (!is_kernel_at_least("6.13") || ::geteuid() != 0))
      GTEST_SKIP() << "cached reads require Linux before 6.6, or root and Linux after 6.12";
    MountTest::SetUp();
  }

  // The mount may not trace this process, and so gives it cached handles of quiet files.
  path add_caching_mount(const std::vector<std::string>& options = {}) {
    // Each thread has its own bounding set.
    const auto add_restricted_mount = [&] {
      if (can_map_direct_io()) EXPECT_EQ(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE), 0);
      return add_mount(options);
    };
    return std::async(std::launch::async, add_restricted_mount).get();
  }
};

// With the parameter true, so many mounts use each file that proxies lease it.
class QuietFileTest : public CachedReadTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    CachedReadTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    metrics_address_ = get_metrics_address(cluster_, 0);
    while (GetParam() && readers_.size() < 4) readers_.push_back(add_caching_mount());
    first_ = readers_.emplace_back(add_caching_mount({"--metrics-address", metrics_address_}));
  }

  // Afterwards the kernel of each reader has their pages.
  void create_quiet_files(const std::vector<std::string>& names) {
    for (const std::string& name : names) write_file(second_ / name, content_);
    std::this_thread::sleep_for(kQuietPeriod);
    for (int round = 0; round < 8; ++round) {
      for (const path& mount_point : readers_) {
        for (const std::string& name : names) ASSERT_TRUE(read_file(mount_point / name) == content_);
      }
    }
    for (const std::string& name : names) ASSERT_TRUE(open_cached_file(first_ / name)) << name;
  }

  void create_file_for_each_change() {
    std::vector<std::string> names;
    for (const Change& change : list_changes()) names.push_back(change.name);
    create_quiet_files(names);
  }

  [[nodiscard]] double count_requests(const std::string& operation) const {
    return scrape_metrics(
        metrics_address_)["shoal_mount_request_duration_seconds_count{operation=\"" + operation + "\"}"];
  }

  const std::string content_ = generate_content(kFileSize, 1);
  std::vector<path> readers_;
  std::string metrics_address_;
};

INSTANTIATE_TEST_SUITE_P(Popular, QuietFileTest, testing::Bool());

TEST_P(QuietFileTest, PagesOutlastTheirDescriptors) {
  create_quiet_files({"file"});
  std::this_thread::sleep_for(2s);
  const double initial_count = count_requests("read");
  constexpr int kRoundCount = 50;
  for (int round = 0; round < kRoundCount; ++round) {
    EXPECT_TRUE(read_file(first_ / "file") == content_);
    const Mapping mapping(open_file(first_ / "file", O_RDONLY), kFileSize, PROT_READ);
    EXPECT_TRUE(mapping.load_bytes(0, kFileSize) == content_);
  }
  // A watch can expire on a busy machine.
  EXPECT_LT(count_requests("read") - initial_count, kRoundCount / 2);
}

TEST_P(QuietFileTest, DirectDescriptorsBypassThePageCache) {
  create_quiet_files({"file"});
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY | O_DIRECT);
  const double initial_count = count_requests("read");
  for (int index = 0; index < 10; ++index) EXPECT_EQ(read_at(file, 10, 10), content_.substr(10, 10));
  EXPECT_GE(count_requests("read") - initial_count, 10);
}

TEST_P(QuietFileTest, OpenDescriptorsAndMappingsSeeEveryChange) {
  for (const path& writer : {second_, first_}) {
    create_file_for_each_change();
    for (const Change& change : list_changes()) {
      SCOPED_TRACE(change.name + " through " + writer.string());
      const FileDescriptor file = open_file(first_ / change.name, O_RDONLY);
      const Mapping mapping(file, kPageSize, PROT_READ);
      std::string expected = read_content(file);
      EXPECT_EQ(mapping.load_bytes(0, 5), content_.substr(0, 5));
      change.apply(writer / change.name, expected);
      EXPECT_EQ(mapping.load_bytes(0, 5), expected.substr(0, 5));
      EXPECT_TRUE(read_with_sendfile(file, 0, 2 * kFileSize) == expected);
      EXPECT_TRUE(read_at(file, 0, 2 * kFileSize) == expected);
    }
  }
}

TEST_P(QuietFileTest, NoPageOutlastsAChangeOfTheClosedFile) {
  for (const path& writer : {second_, first_}) {
    create_file_for_each_change();
    std::map<std::string, std::string> expected_contents;
    for (const Change& change : list_changes())
      change.apply(writer / change.name, expected_contents[change.name] = content_);
    std::this_thread::sleep_for(kQuietPeriod);
    for (const auto& [name, expected] : expected_contents)
      EXPECT_TRUE(read_file(first_ / name) == expected) << name << " through " << writer;
  }
}

TEST_P(QuietFileTest, AReplacedFileStaysReadableThroughItsDescriptor) {
  create_quiet_files({"file"});
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  write_file(second_ / "temporary", "new");
  std::filesystem::rename(second_ / "temporary", second_ / "file");
  EXPECT_EQ(read_file(first_ / "file"), "new");
  EXPECT_EQ(get_status(file).st_nlink, 0);
  ASSERT_EQ(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_TRUE(read_content(file) == content_);
}

TEST_P(QuietFileTest, AStoppedMountGivesNoOldContent) {
  const std::vector<Change> changes = list_changes();
  // A read does not depend on the watchdog.
  for (const bool stops_watchdog : {false, true}) {
    create_file_for_each_change();
    const auto read_range = stops_watchdog ? read_at : read_with_sendfile;
    const std::size_t length = stops_watchdog ? 10 : 2 * kFileSize;
    std::vector<FileDescriptor> files;
    for (const Change& change : changes)
      EXPECT_TRUE(read_content(files.emplace_back(open_file(first_ / change.name, O_RDONLY))) == content_);
    std::vector<pid_t> process_ids{get_mount_process(first_)};
    if (stops_watchdog) ASSERT_NE(process_ids.emplace_back(find_child_process(process_ids.front())), 0);
    for (const pid_t process_id : process_ids) ASSERT_EQ(::kill(process_id, SIGSTOP), 0);
    std::latch changed(std::ssize(changes));
    std::vector<std::jthread> threads;
    threads.reserve(changes.size());
    for (std::size_t index = 0; index < changes.size(); ++index) {
      threads.emplace_back([&, index] {
        std::string expected = content_;
        changes[index].apply(second_ / changes[index].name, expected);
        changed.count_down();
        EXPECT_TRUE(read_range(files[index], 0, length) == expected.substr(0, length))
            << changes[index].name << " with stops_watchdog=" << stops_watchdog;
      });
    }
    changed.wait();
    std::this_thread::sleep_for(200ms);
    for (const pid_t process_id : process_ids) ASSERT_EQ(::kill(process_id, SIGCONT), 0);
  }
}

TEST_P(QuietFileTest, ACutOffMountAnswersNoRead) {
  create_quiet_files({"file"});
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  EXPECT_TRUE(read_content(file) == content_);
  cluster_.signal_nodes(cluster_.list_nodes(), SIGSTOP);
  std::this_thread::sleep_for(3s);
  std::vector<std::future<std::string>> results;
  for (const auto read_range : {read_at, read_with_sendfile})
    results.push_back(std::async(std::launch::async, read_range, std::cref(file), 0, 10));
  for (const auto& result : results) EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
  cluster_.signal_nodes(cluster_.list_nodes(), SIGCONT);
  for (auto& result : results) EXPECT_EQ(result.get(), content_.substr(0, 10));
}

TEST_F(CachedReadTest, ACachedReadFailsAfterItsLockHasExpired) {
  first_ = add_caching_mount();
  write_file(second_ / "file", "old");
  std::this_thread::sleep_for(kQuietPeriod);
  const FileDescriptor file = open_cached_file(first_ / "file");
  ASSERT_TRUE(file);
  ASSERT_EQ(::flock(file.get(), LOCK_SH), 0);
  EXPECT_EQ(read_content(file), "old");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGSTOP), 0);
  const FileDescriptor writer = open_file(second_ / "file", O_WRONLY);
  EXPECT_EQ(::flock(writer.get(), LOCK_EX), 0);
  write_at(writer, 0, "new");
  ASSERT_EQ(::kill(get_mount_process(first_), SIGCONT), 0);
  // So many calls of stat acquire a lease, under which the kernel could keep the attributes.
  for (int round = 0; round < 500; ++round) {
    EXPECT_EQ(get_status(first_ / "file").st_size, 3);
    char byte = 0;
    ASSERT_EQ(get_errno(::pread(file.get(), &byte, 1, 0)), EIO) << "round " << round;
    std::this_thread::sleep_for(5ms);
  }
}

TEST_F(MountTest, OnlyAnEmptyFileHasALargeBlockSize) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  EXPECT_EQ(get_status(file).st_blksize, kMiB);
  write_at(file, 0, "content");
  EXPECT_EQ(get_status(second_ / "file").st_blksize, 16 * kKiB);
}

}  // namespace
}  // namespace shoal::mount_test
