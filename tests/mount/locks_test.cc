#include <sys/file.h>
#include <sys/syscall.h>

#include <list>
#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

struct flock make_range(short type, off_t start, off_t length) {
  struct flock range = {};
  range.l_type = type;
  range.l_start = start;
  range.l_len = length;
  return range;
}

// Returns the errno, or 0.
int set_lock(const FileDescriptor& file, int command, short type, off_t start = 0, off_t length = 0) {
  struct flock range = make_range(type, start, length);
  return get_errno(::fcntl(file.get(), command, &range));
}

int set_flock(const FileDescriptor& file, int operation) { return get_errno(::flock(file.get(), operation)); }

class LocksTest : public MountTest {
 protected:
  static FileDescriptor open_shared_file(const path& mount_point) {
    return open_file(mount_point / "file", O_RDWR | O_CREAT);
  }
};

TEST_F(LocksTest, RangesConflictAcrossMounts) {
  const FileDescriptor holder = open_shared_file(first_);
  const FileDescriptor contender = open_shared_file(second_);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK, 0, 100), 0);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_UNLCK, 40, 20), 0);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_RDLCK, 0, 10), 0);
  EXPECT_EQ(set_lock(contender, F_SETLK, F_WRLCK, 40, 20), 0);
  EXPECT_EQ(set_lock(contender, F_SETLK, F_RDLCK, 0, 10), 0);
  EXPECT_EQ(set_lock(contender, F_SETLK, F_RDLCK, 0, 11), EAGAIN);
  EXPECT_EQ(set_flock(contender, LOCK_EX | LOCK_NB), 0);

  struct flock conflict = make_range(F_RDLCK, 50, 0);
  ASSERT_EQ(::fcntl(contender.get(), F_GETLK, &conflict), 0);
  EXPECT_EQ(std::tuple(conflict.l_type, conflict.l_start, conflict.l_len), std::tuple(F_WRLCK, 60, 40));
}

TEST_F(LocksTest, UnlockQueryReturnsTheDescriptionsOwnLock) {
  const FileDescriptor holder = open_shared_file(first_);
  const FileDescriptor other_holder = open_shared_file(first_);
  ASSERT_EQ(set_lock(other_holder, F_OFD_SETLK, F_WRLCK, 0, 10), 0);
  ASSERT_EQ(set_lock(holder, F_OFD_SETLK, F_RDLCK, 20, 5), 0);
  struct flock range = make_range(F_UNLCK, 0, 0);
  const int error_number = get_errno(::fcntl(holder.get(), F_OFD_GETLK, &range));
  if (error_number == EINVAL) GTEST_SKIP() << "the kernel refuses F_OFD_GETLK with F_UNLCK";
  ASSERT_EQ(error_number, 0);
  EXPECT_EQ(std::tuple(range.l_type, range.l_start, range.l_len), std::tuple(F_RDLCK, 20, 5));
  range = make_range(F_UNLCK, 0, 20);
  ASSERT_EQ(::fcntl(holder.get(), F_OFD_GETLK, &range), 0);
  EXPECT_EQ(range.l_type, F_UNLCK);
}

TEST_F(LocksTest, ClosingAnyDescriptorReleasesTheLocksOfTheProcess) {
  const FileDescriptor holder = open_shared_file(first_);
  const FileDescriptor contender = open_shared_file(second_);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  EXPECT_EQ(ChildProcess([&] { return set_lock(holder, F_SETLK, F_RDLCK); }).wait_for_exit(), EAGAIN);
  EXPECT_EQ(set_lock(contender, F_SETLK, F_WRLCK), EAGAIN);
  ASSERT_EQ(try_open(first_ / "file", O_RDONLY), 0);
  EXPECT_EQ(set_lock(contender, F_SETLK, F_WRLCK), 0);
}

TEST_F(LocksTest, LockThatIsGrantedAfterTheCloseOfItsDescriptorIsReleased) {
  const FileDescriptor holder = open_shared_file(first_);
  const FileDescriptor other_handle = open_shared_file(second_);
  ASSERT_EQ(set_lock(holder, F_SETLK, F_WRLCK), 0);
  FileDescriptor closed = open_shared_file(second_);
  std::jthread waiter([descriptor = closed.get()] {
    struct flock range = make_range(F_WRLCK, 0, 0);
    EXPECT_EQ(get_errno(::fcntl(descriptor, F_SETLKW, &range)), EBADF);
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  closed = FileDescriptor();
  ASSERT_EQ(set_lock(holder, F_SETLK, F_UNLCK), 0);
  waiter.join();
  ChildProcess contender([&] {
    ::alarm(10);
    return set_lock(holder, F_SETLKW, F_WRLCK);
  });
  EXPECT_EQ(contender.wait_for_exit(), 0);
}

TEST_F(LocksTest, DescriptionLocksLastUntilTheLastClose) {
  FileDescriptor holder = open_shared_file(first_);
  const FileDescriptor contender = open_shared_file(second_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  ASSERT_EQ(set_lock(holder, F_OFD_SETLK, F_WRLCK), 0);
  holder = FileDescriptor(::dup(holder.get()));
  EXPECT_EQ(set_flock(contender, LOCK_SH | LOCK_NB), EAGAIN);
  EXPECT_EQ(set_lock(contender, F_SETLK, F_RDLCK), EAGAIN);
  holder = FileDescriptor();
  EXPECT_EQ(set_flock(contender, LOCK_EX), 0);
  EXPECT_EQ(set_lock(contender, F_SETLKW, F_WRLCK), 0);
}

TEST_F(LocksTest, DescriptionLocksAreFreeOnceTheLastCloseReturns) {
  const FileDescriptor contender = open_shared_file(second_);
  for (int iteration = 0; iteration < 200; ++iteration) {
    FileDescriptor holder = open_shared_file(first_);
    ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
    ASSERT_EQ(set_lock(holder, F_OFD_SETLK, F_WRLCK), 0);
    holder = FileDescriptor();
    if (iteration % 2 == 0) {
      struct flock conflict = make_range(F_WRLCK, 0, 0);
      ASSERT_EQ(::fcntl(contender.get(), F_GETLK, &conflict), 0);
      ASSERT_EQ(conflict.l_type, F_UNLCK);
    }
    ASSERT_EQ(set_flock(contender, LOCK_EX | LOCK_NB), 0);
    ASSERT_EQ(set_flock(contender, LOCK_UN), 0);
  }
}

TEST_F(LocksTest, LockedIncrementsAreNotLost) {
  constexpr int kIncrementCount = 50;
  write_file(first_ / "file", "0");
  const auto increment_counter = [](const path& mount_point) {
    for (int iteration = 0; iteration < kIncrementCount; ++iteration) {
      const FileDescriptor file = open_shared_file(mount_point);
      // Two readers that upgrade must not deadlock.
      EXPECT_EQ(set_flock(file, LOCK_SH), 0);
      EXPECT_EQ(set_flock(file, LOCK_EX), 0);
      write_at(file, 0, std::to_string(std::stoi(read_content(file)) + 1));
    }
  };
  std::vector<std::jthread> threads;
  for (const path& mount_point : {first_, first_, second_, second_}) {
    threads.emplace_back(increment_counter, mount_point);
  }
  threads.clear();
  EXPECT_EQ(read_file(second_ / "file"), std::to_string(4 * kIncrementCount));
}

TEST_F(LocksTest, WaitersGetTheLockInTheOrderOfTheirCalls) {
  constexpr int kWaiterCount = 8;
  const FileDescriptor holder = open_shared_file(first_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  std::list<ChildProcess> waiters;
  for (int index = 0; index < kWaiterCount; ++index) {
    waiters.emplace_back([&] {
      const FileDescriptor file = open_shared_file(index % 2 == 0 ? second_ : first_);
      const int result = set_flock(file, LOCK_EX);
      write_at(file, get_status(file).st_size, std::to_string(index));
      return result;
    });
    waiters.back().wait_for_system_call(SYS_flock);
    // The mount sends this query after the waiter's first poll, to the same server.
    set_lock(open_shared_file(index % 2 == 0 ? second_ : first_), F_GETLK, F_WRLCK);
  }
  ASSERT_EQ(set_flock(holder, LOCK_UN), 0);
  for (ChildProcess& waiter : waiters) EXPECT_EQ(waiter.wait_for_exit(), 0);
  EXPECT_EQ(read_content(holder), "01234567");
}

TEST_F(LocksTest, SignalInterruptsAWait) {
  const FileDescriptor holder = open_shared_file(first_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  ChildProcess waiter([this] {
    struct sigaction action = {};
    action.sa_handler = [](int /*signal_number*/) {};
    ::sigaction(SIGUSR1, &action, nullptr);
    return set_flock(open_shared_file(second_), LOCK_EX);
  });
  waiter.wait_for_system_call(SYS_flock);
  waiter.send_signal(SIGUSR1);
  EXPECT_EQ(waiter.wait_for_exit(), EINTR);
}

TEST_F(LocksTest, EndOfTheMountEndsAWait) {
  const FileDescriptor holder = open_shared_file(first_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  ChildProcess waiter([this] { return set_flock(open_shared_file(second_), LOCK_EX); });
  waiter.wait_for_system_call(SYS_flock);
  ::kill(get_mount_process(second_), SIGTERM);
  // The kernel aborts a request that the mount has not read yet.
  EXPECT_THAT(waiter.wait_for_exit(), testing::AnyOf(ENOTCONN, ECONNABORTED));
}

TEST_F(LocksTest, LocksSurviveARestartOfEveryServerAndMigration) {
  std::vector<FileDescriptor> holders;
  for (int index = 0; index < 32; ++index) {
    std::filesystem::create_directory(first_ / std::to_string(index));
    holders.push_back(open_shared_file(first_ / std::to_string(index)));
    ASSERT_EQ(set_flock(holders.back(), LOCK_EX), 0);
  }
  cluster_.kill_nodes(cluster_.list_nodes());
  ASSERT_THAT(cluster_.start(), Succeeds());
  ASSERT_THAT(cluster_.grow(3), Succeeds());
  ASSERT_THAT(cluster_.run_admin({"rebalance", "wait"}), Succeeds());
  for (int index = 0; index < 32; ++index) {
    const FileDescriptor contender = open_shared_file(second_ / std::to_string(index));
    EXPECT_EQ(set_flock(contender, LOCK_EX | LOCK_NB), EAGAIN);
    EXPECT_EQ(set_flock(holders[index], LOCK_UN), 0);
    EXPECT_EQ(set_flock(contender, LOCK_EX | LOCK_NB), 0);
  }
}

TEST_F(LocksTest, PausedMountLosesItsLocksAndGetsAnError) {
  const FileDescriptor holder = open_shared_file(first_);
  const FileDescriptor contender = open_shared_file(second_);
  ASSERT_EQ(set_flock(holder, LOCK_EX), 0);
  ::kill(get_mount_process(first_), SIGSTOP);
  EXPECT_EQ(set_flock(contender, LOCK_EX), 0);
  write_at(contender, 0, "new");
  ::kill(get_mount_process(first_), SIGCONT);

  EXPECT_EQ(get_errno(::pwrite(holder.get(), "old", 3, 0)), EIO);
  EXPECT_EQ(set_flock(holder, LOCK_UN), EIO);
  EXPECT_EQ(read_content(holder), "new");
}

}  // namespace
}  // namespace shoal::mount_test
