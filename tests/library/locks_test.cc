#include <future>

#include "library/library_test.h"

namespace shoal {
namespace {

class LibraryLocksTest : public LibraryTest {
 protected:
  void TearDown() override {
    for (shoal_file* file : files_) EXPECT_EQ(shoal_close(file), 0) << shoal_get_last_error();
    LibraryTest::TearDown();
  }

  shoal_file* open_file(shoal_client* client, int access_mode = O_RDWR) {
    shoal_file* file = nullptr;
    EXPECT_EQ(shoal_open(client, "file", access_mode | O_CREAT, 0666, &file), 0) << shoal_get_last_error();
    files_.insert(file);
    return file;
  }

  int close_file(shoal_file* file) {
    files_.erase(file);
    return shoal_close(file);
  }

 private:
  std::set<shoal_file*> files_;
};

TEST_F(LibraryLocksTest, AFileLockExcludesOtherHandlesAndClientsUntilItIsClosed) {
  shoal_file* holder = open_file(client_);
  shoal_file* local_file = open_file(client_);
  shoal_file* remote_file = open_file(observer_);
  ASSERT_EQ(shoal_lock_file(holder, F_WRLCK, 0), 0);
  EXPECT_EQ(shoal_lock_file(local_file, F_RDLCK, 0), -EAGAIN);
  EXPECT_EQ(shoal_lock_file(remote_file, F_RDLCK, 20), -EAGAIN);
  EXPECT_EQ(shoal_lock_range(remote_file, F_WRLCK, 0, 0, 0), 0);
  EXPECT_EQ(close_file(local_file), 0);
  EXPECT_EQ(shoal_lock_file(remote_file, F_RDLCK, 0), -EAGAIN);

  ASSERT_EQ(shoal_lock_file(holder, F_RDLCK, 0), 0);
  EXPECT_EQ(shoal_lock_file(remote_file, F_RDLCK, 0), 0);
  EXPECT_EQ(shoal_lock_file(remote_file, F_WRLCK, 0), -EAGAIN);
  EXPECT_EQ(close_file(holder), 0);
  EXPECT_EQ(shoal_lock_file(remote_file, F_WRLCK, 0), 0);
}

TEST_F(LibraryLocksTest, RangeLocksConflictOnlyWhereTheyOverlap) {
  shoal_file* holder = open_file(client_);
  shoal_file* other = open_file(observer_);
  ASSERT_EQ(shoal_lock_range(holder, F_WRLCK, 10, 20, 0), 0);
  ASSERT_EQ(shoal_lock_range(holder, F_UNLCK, 10, 5, 0), 0);
  EXPECT_EQ(shoal_lock_range(other, F_WRLCK, 0, 15, 0), 0);
  EXPECT_EQ(shoal_lock_range(other, F_RDLCK, 29, 0, 0), -EAGAIN);
  struct flock conflict = {};
  ASSERT_EQ(shoal_find_range_lock(other, F_RDLCK, 0, 0, &conflict), 1);
  EXPECT_EQ(std::tuple(conflict.l_type, conflict.l_start, conflict.l_len), std::tuple(F_WRLCK, 15, 15));
  EXPECT_EQ(close_file(holder), 0);
  EXPECT_EQ(shoal_find_range_lock(other, F_WRLCK, 0, 0, &conflict), 0);
}

TEST_F(LibraryLocksTest, ACounterUnderALockLosesNoIncrement) {
  constexpr int kIncrementCount = 10;
  const auto increment_counter = [](shoal_file* file) {
    for (int index = 0; index < kIncrementCount; ++index) {
      char counter = 0;
      ASSERT_EQ(shoal_lock_file(file, F_WRLCK, -1), 0) << shoal_get_last_error();
      EXPECT_GE(shoal_pread(file, &counter, 1, 0), 0);
      ++counter;
      EXPECT_EQ(shoal_pwrite(file, &counter, 1, 0), 1);
      ASSERT_EQ(shoal_lock_file(file, F_UNLCK, 0), 0);
    }
  };
  std::vector<std::future<void>> workers;
  for (shoal_client* client : {client_, client_, observer_, observer_}) {
    workers.push_back(std::async(std::launch::async, increment_counter, open_file(client)));
  }
  for (std::future<void>& worker : workers) worker.get();
  EXPECT_EQ(read_file("file"), std::string(1, 4 * kIncrementCount));
}

TEST_F(LibraryLocksTest, InvalidArgumentsAreRefused) {
  shoal_file* reader = open_file(client_, O_RDONLY);
  EXPECT_EQ(shoal_lock_range(reader, F_WRLCK, 0, 0, 0), -EBADF);
  EXPECT_EQ(shoal_lock_range(open_file(client_, O_WRONLY), F_RDLCK, 0, 0, 0), -EBADF);
  EXPECT_EQ(shoal_lock_range(reader, F_RDLCK, -1, 0, 0), -EINVAL);
  EXPECT_EQ(shoal_lock_range(reader, F_RDLCK, INT64_MAX, 2, 0), -EINVAL);
  EXPECT_EQ(shoal_lock_file(reader, 99, 0), -EINVAL);
  EXPECT_EQ(shoal_lock_file(nullptr, F_RDLCK, 0), -EINVAL);
  EXPECT_EQ(shoal_find_range_lock(reader, F_RDLCK, 0, 0, nullptr), -EINVAL);
}

}  // namespace
}  // namespace shoal
