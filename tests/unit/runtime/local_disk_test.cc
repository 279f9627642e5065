#include "base/runtime/local_disk.h"

#include <array>
#include <latch>

#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace shoal {
namespace {

std::string read_text(File& file, std::uint64_t offset, std::size_t length) {
  std::string text(length, '?');
  text.resize(*file.read(offset, text));
  return text;
}

class LocalDiskTest : public ::testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "server" / "data";
  EpollEventLoop loop_;
  std::unique_ptr<LocalDisk> disk_ = *LocalDisk::open(loop_, path_);
};

TEST_F(LocalDiskTest, DirectoryIsPrivateAndLockedUntilDestruction) {
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms::owner_all);
  EXPECT_THAT(LocalDisk::open(loop_, path_), IsError(ErrorCode::kWouldBlock, path_.string() + " is in use"));
  disk_.reset();
  EXPECT_THAT(LocalDisk::open(loop_, path_), IsOk());
}

TEST_F(LocalDiskTest, ReadsWritesAndResizesAFile) {
  const std::shared_ptr<File> file = *disk_->open_file("file", {.create = true});
  ASSERT_THAT(file->write(2, "abcdef"), IsOk());
  ASSERT_THAT(file->punch_hole(3, 2), IsOk());
  ASSERT_THAT(file->truncate(7), IsOk());
  ASSERT_THAT(file->sync(), IsOk());
  EXPECT_EQ(read_text(*file, 0, 100), std::string("\0\0a\0\0de", 7));
  EXPECT_EQ(read_text(*file, 100, 1), "");
  ASSERT_THAT(file->allocate(kMiB), IsOk());
  EXPECT_EQ(*(*disk_->open_file("file", {.create = true}))->get_size(), kMiB);
}

TEST_F(LocalDiskTest, DirectReadIsShortAtAnUnalignedEnd) {
  const std::shared_ptr<File> file = *disk_->open_file("file", {.create = true, .direct = true});
  alignas(kDiskBlockSize) std::array<char, 2 * kDiskBlockSize> buffer{'a'};
  ASSERT_THAT(file->write(0, {buffer.data(), buffer.size()}), IsOk());
  ASSERT_THAT(file->truncate(100), IsOk());
  buffer = {};
  EXPECT_EQ(*file->read(0, buffer), 100);
  EXPECT_EQ(buffer[0], 'a');
}

TEST_F(LocalDiskTest, IdentitySurvivesRenameButNotCopy) {
  const std::uint64_t identity = *(*disk_->open_file("first", {.create = true}))->get_identity();
  ASSERT_THAT(disk_->rename_file("first", "second"), IsOk());
  std::filesystem::copy_file(path_ / "second", path_ / "copy");
  EXPECT_EQ(*(*disk_->open_file("second", {}))->get_identity(), identity);
  EXPECT_NE(*(*disk_->open_file("copy", {}))->get_identity(), identity);
}

TEST_F(LocalDiskTest, ManagesDirectories) {
  ASSERT_THAT(disk_->create_directory("log"), IsOk());
  ASSERT_THAT(disk_->create_directory("log"), IsOk());
  for (const char* name : {"log/c", "log/a", "log/b"})
    ASSERT_THAT(disk_->open_file(name, {.create = true}), IsOk());
  ASSERT_THAT(disk_->remove_file("log/b"), IsOk());
  EXPECT_THAT(disk_->sync_directory("log"), IsOk());
  EXPECT_THAT(*disk_->list_directory("log"), ::testing::ElementsAre("a", "c"));
  EXPECT_THAT(*disk_->list_directory(""), ::testing::ElementsAre("log"));
  EXPECT_GT(disk_->get_space()->total_bytes, disk_->get_space()->available_bytes);
}

TEST_F(LocalDiskTest, ErrorsNameThePath) {
  ASSERT_THAT(disk_->open_file("file", {.create = true}), IsOk());
  EXPECT_THAT(disk_->open_file("missing", {}), IsError(ErrorCode::kNotFound, "data/missing"));
  EXPECT_THAT(disk_->remove_file("missing"), IsError(ErrorCode::kNotFound, "data/missing"));
  EXPECT_THAT(disk_->list_directory("missing"), IsError(ErrorCode::kNotFound, "data/missing"));
  EXPECT_THAT(disk_->create_directory("file"), IsError(ErrorCode::kExists, "data/file"));
  EXPECT_THAT(LocalDisk::open(loop_, path_ / "file"), IsError(ErrorCode::kNotDirectory, "data/file"));
}

TEST_F(LocalDiskTest, BlockedBackgroundAndReadQueuesDoNotDelayTheLog) {
  std::latch log_work_finished(1);
  int completed_count = 0;
  for (const DiskQueue queue : {DiskQueue::kBackground, DiskQueue::kRead}) {
    disk_->submit(queue, [&] { log_work_finished.wait(); }, [&] { ++completed_count; });
  }
  disk_->submit(DiskQueue::kLog, [&] { log_work_finished.count_down(); }, [&] { ++completed_count; });
  EXPECT_TRUE(wait_until(loop_, [&] { return completed_count == 3; }));
}

class SyncedWriteTest : public LocalDiskTest {
 protected:
  SyncedWrite make_write(std::uint64_t offset, char value) {
    struct alignas(kDiskBlockSize) Block : std::array<char, kDiskBlockSize> {};
    const auto block = std::make_shared<Block>();
    block->fill(value);
    return {file_, offset, Bytes(block, {block->data(), block->size()})};
  }

  Status run_write(SyncedWrite write) {
    std::optional<Status> result;
    disk_->submit_synced_write(std::move(write), [&](Status status) { result = std::move(status); });
    EXPECT_FALSE(result) << "the callback ran inside submit_synced_write";
    EXPECT_TRUE(wait_until(loop_, [&] { return result.has_value(); }));
    return result.value_or(ErrorCode::kUnavailable);
  }

  void SetUp() override { ASSERT_THAT(file_->allocate(kMiB), IsOk()); }

  std::shared_ptr<File> file_ = *disk_->open_file("file", {.create = true, .direct = true});
  std::shared_ptr<File> reader_ = *disk_->open_file("file", {});
};

TEST_F(SyncedWriteTest, WritesAndJobsOfTheLogQueueRunInSubmissionOrder) {
  std::string seen_values;
  std::string completions;
  for (const char value : std::string_view("abc")) {
    disk_->submit_synced_write(make_write(kDiskBlockSize, value), [&, value](const Status& status) {
      EXPECT_THAT(status, IsOk());
      completions += value;
    });
    disk_->submit(
        DiskQueue::kLog, [&] { seen_values += read_text(*reader_, kDiskBlockSize, 1); },
        [&] { completions += '.'; });
  }
  ASSERT_TRUE(wait_until(loop_, [&] { return completions.size() == 6; }));
  EXPECT_EQ(completions, "a.b.c.");
  EXPECT_EQ(seen_values, "abc");
}

TEST_F(SyncedWriteTest, FailedWriteNamesThePathAndDoesNotBlockTheQueue) {
  for (const std::uint64_t invalid_offset : {std::uint64_t{1} << 63U, UINT64_MAX}) {
    const Status status = run_write(make_write(invalid_offset, 'a'));
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, ::testing::HasSubstr("data/file"));
  }
  EXPECT_THAT(run_write(make_write(0, 'b')), IsOk());
  EXPECT_EQ(read_text(*reader_, 0, 2), "bb");
}

TEST_F(SyncedWriteTest, DestructionWaitsForTheWriteInFlightAndDiscardsQueuedOnes) {
  for (const char value : std::string_view("ab")) {
    disk_->submit_synced_write(make_write(0, value), [](const Status&) { ADD_FAILURE() << "completed"; });
  }
  disk_.reset();
  EXPECT_EQ(read_text(*reader_, 0, 1), "a");
}

}  // namespace
}  // namespace shoal
