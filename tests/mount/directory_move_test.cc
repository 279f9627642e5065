// The first mount uses directories that the second renames.
#include <dirent.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/mount.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using std::filesystem::create_directories;
using std::filesystem::current_path;

void pin_current_thread(int cpu_index) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu_index, &cpus);
  EXPECT_EQ(get_errno(::sched_setaffinity(0, sizeof(cpus), &cpus)), 0);
}

bool is_sleeping(pid_t thread_id) {
  std::ifstream status("/proc/self/task/" + std::to_string(thread_id) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:\tS") || line.starts_with("State:\tD")) return true;
  }
  return false;
}

class DirectoryMoveTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    for (const char* name : {"queued", "running"}) {
      create_directories(first_ / name);
      write_file(first_ / name / "settings", name);
    }
    create_directories(first_ / "queued/job/output");
  }

  void TearDown() override {
    current_path(initial_directory_);
    MountTest::TearDown();
  }

  void rename_remotely(const path& source, const path& destination) {
    ASSERT_EQ(get_errno(::rename((second_ / source).c_str(), (second_ / destination).c_str())), 0);
  }

  // Restarted servers have no watches, so the first mount gets no announcement.
  void run_unannounced(const std::function<void()>& change) {
    ::kill(get_mount_process(first_), SIGSTOP);
    EXPECT_THAT(run_shoal({"cluster", "down", cluster_.get_path()}), Succeeds());
    EXPECT_THAT(cluster_.start({}), Succeeds());
    change();
    ::kill(get_mount_process(first_), SIGCONT);
  }

  // Returns false if the process may not mount.
  [[nodiscard]] bool bind_output() const {
    const path source = mount_directory_.get_path() / "results";
    create_directories(source);
    write_file(source / "marker", "bound");
    return ::mount(source.c_str(), (first_ / "queued/job/output").c_str(), nullptr, MS_BIND, nullptr) == 0;
  }

  static std::string read_at(const FileDescriptor& directory, const char* name) {
    return read_content(FileDescriptor(::openat(directory.get(), name, O_RDONLY)));
  }

 private:
  path initial_directory_ = current_path();
};

TEST_F(DirectoryMoveTest, WorkingDirectoryFollows) {
  current_path(first_ / "queued/job");
  rename_remotely("queued/job", "running/job");
  EXPECT_EQ(current_path(), first_ / "running/job");
  EXPECT_EQ(read_file("../settings"), "running");
  rename_remotely("running/job", "running/job.done");
  rename_remotely("running", "queued/nested");
  EXPECT_EQ(current_path(), first_ / "queued/nested/job.done");
  EXPECT_EQ(read_file("../../settings"), "queued");
}

TEST_F(DirectoryMoveTest, FormerAncestorCanBeMovedIntoTheWorkingDirectory) {
  current_path(first_ / "queued/job");
  rename_remotely("queued/job", "job");
  EXPECT_EQ(get_errno(::rename((first_ / "queued").c_str(), "former")), 0);
  EXPECT_EQ(read_file(second_ / "job/former/settings"), "queued");
}

TEST_F(DirectoryMoveTest, ParentIsRightAfterTheMountWasStopped) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  run_unannounced([&] {
    create_directories(second_ / "new/parent");
    write_file(second_ / "new/parent/settings", "new");
    rename_remotely("queued/job", "new/parent/renamed");
  });
  EXPECT_EQ(read_at(job, "../settings"), "new");
  EXPECT_EQ(get_errno(::unlinkat(job.get(), "../settings", 0)), 0);
  EXPECT_EQ(read_file(second_ / "queued/settings"), "queued");
  ASSERT_EQ(::fchdir(job.get()), 0);
  EXPECT_EQ(current_path(), first_ / "new/parent/renamed");
}

TEST_F(DirectoryMoveTest, DirectoryThatWasMovedAndRemovedDoesNotLeadToItsOldParent) {
  const FileDescriptor queued = open_file(first_ / "queued", O_PATH);
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  run_unannounced([&] {
    rename_remotely("queued/job", "running/job");
    std::filesystem::remove_all(second_ / "running/job");
  });
  EXPECT_EQ(get_errno(::unlinkat(job.get(), "../settings", 0)), ESTALE);
  EXPECT_EQ(get_status(job).st_nlink, 0);
  EXPECT_EQ(get_errno(::fchdir(queued.get())), 0);
  EXPECT_EQ(get_status(job).st_nlink, 0);
  EXPECT_EQ(get_status(queued).st_nlink, 2);
  EXPECT_EQ(get_status(job).st_nlink, 0);
  EXPECT_EQ(read_at(queued, "settings"), "queued");
}

TEST_F(DirectoryMoveTest, DirectoryThatWasRemovedAfterAnAnnouncedMoveDoesNotLeadToItsOldParent) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  rename_remotely("queued/job", "running/job");
  std::filesystem::remove_all(second_ / "running/job");
  // A mount that has applied the move reaches the last parent, as a local file system does.
  const int error_number = get_errno(::unlinkat(job.get(), "../settings", 0));
  EXPECT_EQ(error_number, exists(second_ / "running/settings") ? ESTALE : 0);
  EXPECT_EQ(get_status(job).st_nlink, 0);
  EXPECT_EQ(read_file(second_ / "queued/settings"), "queued");
}

TEST_F(DirectoryMoveTest, RemovedOrReplacedWorkingDirectoryHasNoPath) {
  for (const bool is_replaced : {false, true}) {
    current_path(first_ / "queued/job/output");
    create_directories(second_ / "new");
    if (!is_replaced) std::filesystem::remove(second_ / "queued/job/output");
    rename_remotely("new", "queued/job/output");
    std::error_code error;
    EXPECT_EQ(current_path(error), path()) << is_replaced;
    EXPECT_EQ(error.value(), ENOENT);
  }
}

TEST_F(DirectoryMoveTest, FchdirFindsAnUnannouncedRenameOfAnAncestor) {
  const FileDescriptor output = open_file(first_ / "queued/job/output", O_PATH);
  run_unannounced([&] { rename_remotely("queued", "renamed"); });
  ASSERT_EQ(get_errno(::fchdir(output.get())), 0);
  EXPECT_EQ(current_path(), first_ / "renamed/job/output");
}

TEST_F(DirectoryMoveTest, LeasesOnThePathReplaceTheReadOfTheSystemCallUntilARename) {
  const path mount_point = add_mount();
  const path output_path = mount_point / "queued/job/output";
  const FileDescriptor output = open_file(output_path, O_PATH);
  const FileDescriptor events(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::string call_path = fmt::format("/proc/{0}/task/{0}/syscall", ::gettid());
  ASSERT_GE(::inotify_add_watch(events.get(), call_path.c_str(), IN_ACCESS), 0);
  const auto take_events = [&] {
    std::array<char, 4096> buffer{};
    return ::read(events.get(), buffer.data(), buffer.size()) > 0;
  };
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(45);
  do {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "each fstat made the mount read " << call_path;
    // These walks are frequent enough for leases, and too rare for entry timeouts.
    std::this_thread::sleep_for(std::chrono::milliseconds(150));
    get_status(output_path);
    take_events();
    get_status(output);
  } while (take_events());

  rename_remotely("queued", "renamed");
  ASSERT_EQ(get_errno(::fchdir(output.get())), 0);
  EXPECT_EQ(current_path(), mount_point / "renamed/job/output");
}

TEST_F(DirectoryMoveTest, DescriptorAndNewPathShareOneDentry) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  rename_remotely("queued/job", "running/job");
  current_path(first_ / "running/job");
  ASSERT_EQ(get_errno(::fchdir(job.get())), 0);
  EXPECT_EQ(current_path(), first_ / "running/job");
}

TEST_F(DirectoryMoveTest, RenameThroughASymbolicLinkUsesTheNewParent) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  write_file(first_ / "queued/job/result", "result");
  std::filesystem::create_symlink("..", first_ / "queued/job/parent");
  run_unannounced([&] { rename_remotely("queued/job", "running/job"); });
  ASSERT_EQ(get_errno(::renameat(job.get(), "result", job.get(), "parent/settings")), 0);
  EXPECT_EQ(read_file(second_ / "running/settings"), "result");
  EXPECT_EQ(read_file(second_ / "queued/settings"), "queued");
}

TEST_F(DirectoryMoveTest, DirectoryThatThisMountRemovedKeepsItsParent) {
  current_path(first_ / "queued/job");
  std::filesystem::remove_all(first_ / "queued/job");
  EXPECT_EQ(read_file("../settings"), "queued");
}

TEST_F(DirectoryMoveTest, DescriptorsFollowWhenParentAndChildChangePlaces) {
  const FileDescriptor queued = open_file(first_ / "queued", O_PATH);
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  rename_remotely("queued/job", "running/job");
  rename_remotely("queued", "running/job/queued");
  EXPECT_EQ(read_at(queued, "../../settings"), "running");
  EXPECT_EQ(read_at(job, "queued/../../settings"), "running");
}

TEST_F(DirectoryMoveTest, DescriptorFollowsWithoutDisturbingALaterWorkingDirectory) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  rename_remotely("queued/job", "running/job");
  current_path(first_ / "running/job");
  EXPECT_EQ(read_at(job, "../settings"), "running");
  EXPECT_EQ(current_path(), first_ / "running/job");
  rename_remotely("running/job", "queued/job");
  EXPECT_EQ(current_path(), first_ / "queued/job");
  EXPECT_EQ(read_at(job, "../settings"), "queued");
}

TEST_F(DirectoryMoveTest, BindMountSurvivesWhileThreadsPollBothNames) {
  if (!bind_output()) GTEST_SKIP() << "a bind mount requires root";
  current_path(first_ / "queued/job");
  std::vector<std::jthread> pollers;
  for (const char* name : {"queued/job", "running/job"}) {
    pollers.emplace_back([polled_path = first_ / name](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::ignore = ::access(polled_path.c_str(), F_OK);
    });
  }
  path source = "queued";
  path destination = "running";
  for (int round = 0; round < 20; ++round) {
    rename_remotely(source / "job", destination / "job");
    ASSERT_EQ(current_path(), first_ / destination / "job") << round;
    ASSERT_EQ(read_file("../settings"), destination) << round;
    ASSERT_EQ(read_file("output/marker"), "bound") << round;
    std::swap(source, destination);
  }
}

TEST_F(DirectoryMoveTest, OldNameAboveABindMountIsMissingOnceTheRenameHasReturned) {
  if (!bind_output()) GTEST_SKIP() << "a bind mount requires root";
  rename_remotely("queued", "renamed");
  EXPECT_EQ(try_open(first_ / "queued", O_PATH), ENOENT);
  EXPECT_EQ(read_file(first_ / "renamed/job/output/marker"), "bound");
}

TEST_F(DirectoryMoveTest, BindMountSurvivesALookupOfTheOldNameAfterTheMountWasStopped) {
  if (!bind_output()) GTEST_SKIP() << "a bind mount requires root";
  run_unannounced([&] { rename_remotely("queued/job", "running/job"); });
  EXPECT_THAT(try_open(first_ / "queued/job", O_PATH), testing::AnyOf(EINTR, ENOENT));
  EXPECT_EQ(try_open(first_ / "queued/job", O_PATH), ENOENT);
  EXPECT_EQ(read_file(first_ / "running/job/output/marker"), "bound");
}

TEST_F(DirectoryMoveTest, MountOfAProcessOutsideThePidNamespaceSurvivesALookupOfTheOldName) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  const path mount_point = mount_directory_.get_path() / "isolated";
  create_directories(mount_point);
  ChildProcess caller([&] {
    if (::unshare(CLONE_NEWPID | CLONE_NEWNS) != 0 ||
        ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0)
      std::abort();
    const ChildProcess mount_process([&] {
      if (::mount("proc", "/proc", "proc", 0, nullptr) != 0) std::abort();
      return run_mount(mount_point, {"--foreground"}).exit_code;
    });
    const path output = mount_point / "queued/job/output";
    for (int poll_index = 0; poll_index < 6000 && try_open(output, O_PATH) != 0; ++poll_index)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    if (::unshare(CLONE_NEWNS) != 0 || ::mount("results", output.c_str(), "tmpfs", 0, nullptr) != 0)
      return EPERM;
    write_file(output / "marker", "");
    rename_remotely("queued/job", "running/job");
    if (try_open(mount_point / "queued/job", O_PATH) == 0) return EEXIST;
    return try_open(mount_point / "running/job/output/marker", O_PATH);
  });
  EXPECT_EQ(caller.wait_for_exit(), 0);
}

TEST_F(DirectoryMoveTest, MoveSucceedsWhileOtherThreadsKeepRenaming) {
  std::vector<std::jthread> renamers;
  for (const char* name : {"a", "b", "c"}) {
    write_file(first_ / name, "");
    renamers.emplace_back([source = first_ / name,
                           destination = first_ / "running" / name](const std::stop_token& stop) mutable {
      while (!stop.stop_requested()) {
        ASSERT_EQ(get_errno(::rename(source.c_str(), destination.c_str())), 0);
        std::swap(source, destination);
      }
    });
  }
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  for (int round = 0; round < 10; ++round) {
    rename_remotely("queued/job", "running/job");
    ASSERT_EQ(read_at(job, "../settings"), "running");
    rename_remotely("running/job", "queued/job");
    ASSERT_EQ(read_at(job, "../settings"), "queued");
  }
}

TEST_F(DirectoryMoveTest, CallsInsideADirectorySucceedWhileItKeepsMoving) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  write_file(first_ / "queued/job/result", "");
  std::atomic<int> move_count = 0;
  const std::jthread mover([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); move_count += 2) {
      rename_remotely("queued/job", "running/job");
      rename_remotely("running/job", "queued/job");
    }
  });
  for (int round = 0; round < 20 || move_count < 100; ++round) {
    ASSERT_EQ(get_errno(::renameat(job.get(), "result", job.get(), "output/result")), 0) << round;
    ASSERT_EQ(get_errno(::renameat(job.get(), "output/result", job.get(), "result")), 0) << round;
    ASSERT_THAT(read_at(job, "../settings"), testing::AnyOf("queued", "running")) << round;
  }
}

// Each call has a new thread, as with `xargs -P mv`, so a pause after a thread's call releases no lock.
TEST_F(DirectoryMoveTest, MoveSucceedsWhileNewThreadsKeepItsLocksBusy) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  std::atomic<int> round_count = 0;
  std::vector<std::jthread> workers;
  constexpr int kWorkerCount = 24;
  workers.reserve(kWorkerCount);
  for (int index = 0; index < kWorkerCount; ++index) {
    workers.emplace_back([&, name = std::to_string(index)](const std::stop_token& stop) {
      const path source = first_ / "queued" / name;
      const path destination = first_ / "running" / name;
      for (; !stop.stop_requested(); ++round_count) {
        EXPECT_EQ(get_errno(::mkdir(source.c_str(), 0755)), 0);
        std::thread([&] { EXPECT_EQ(get_errno(::rename(source.c_str(), destination.c_str())), 0); }).join();
        EXPECT_EQ(get_errno(::rmdir(destination.c_str())), 0);
      }
    });
  }
  while (round_count < kWorkerCount) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  for (int round = 0; round < 3; ++round) {
    rename_remotely("queued/job", "running/job");
    ASSERT_EQ(read_at(job, "../settings"), "running");
    rename_remotely("running/job", "queued/job");
    ASSERT_EQ(read_at(job, "../settings"), "queued");
  }
}

// A listing holds a directory's lock while its buffer's page fault waits for the stopped second mount. A
// rename in that directory then holds the rename mutex, for longer than the kernel's two attempts of 5 s
// each.
TEST_F(DirectoryMoveTest, ParentLookupWaitsWhileTheRenameMutexIsHeld) {
  constexpr std::size_t kBufferSize = 4096;
  create_directories(first_ / "locked/entry");
  write_file(first_ / "buffer", std::string(kBufferSize, 'x'));
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  const FileDescriptor locked = open_file(first_ / "locked", O_RDONLY);
  const FileDescriptor buffer_file = open_file(second_ / "buffer", O_RDONLY);
  void* buffer = ::mmap(nullptr, kBufferSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, buffer_file.get(), 0);
  ASSERT_NE(buffer, MAP_FAILED);
  run_unannounced([&] { rename_remotely("queued/job", "running/job"); });
  ::kill(get_mount_process(second_), SIGSTOP);
  {
    const std::jthread lister([&] { EXPECT_GT(::getdents64(locked.get(), buffer, kBufferSize), 0); });
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    const std::jthread renamer(
        [&] { EXPECT_EQ(get_errno(::renameat(locked.get(), "entry", locked.get(), "../entry")), 0); });
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    const std::jthread reader([&] { EXPECT_EQ(read_at(job, "../settings"), "running"); });
    std::this_thread::sleep_for(std::chrono::seconds(15));
    ::kill(get_mount_process(second_), SIGCONT);
  }
  ::munmap(buffer, kBufferSize);
}

// The kernel refuses the first rename after its lookups, so the mount takes the next requests for its checks.
TEST_F(DirectoryMoveTest, RenameAfterARefusedRenameUsesTheNewParent) {
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  write_file(first_ / "queued/job/result", "result");
  ASSERT_EQ(get_errno(::renameat2(job.get(), "result", job.get(), "output", RENAME_NOREPLACE)), EEXIST);
  run_unannounced([&] { rename_remotely("queued/job", "running/job"); });
  ASSERT_EQ(get_errno(::renameat(job.get(), "result", job.get(), "../result")), 0);
  EXPECT_EQ(read_file(second_ / "running/result"), "result");
}

// The renaming thread moves the dentry when it resumes. While the announcement waits for the stopped second
// mount, that thread gets the lowest priority on a busy CPU.
TEST_F(DirectoryMoveTest, ParentIsNewBeforeTheRenamingThreadHasResumed) {
  const path observer = add_mount();
  const FileDescriptor job = open_file(first_ / "queued/job", O_PATH);
  const int cpu_index = ::sched_getcpu();
  path source = "queued";
  path destination = "running";
  for (int round = 0; round < 4; ++round, std::swap(source, destination)) {
    ASSERT_EQ(read_at(job, "../settings"), source);
    get_status(second_ / source / "job");
    const nlink_t old_link_count = get_status(observer / source).st_nlink;
    ::kill(get_mount_process(second_), SIGSTOP);
    std::atomic<pid_t> renamer_id = 0;
    const std::jthread renamer([&] {
      pin_current_thread(cpu_index);
      renamer_id = ::gettid();
      EXPECT_EQ(
          get_errno(::rename((first_ / source / "job").c_str(), (first_ / destination / "job").c_str())), 0);
    });
    while (get_status(observer / source).st_nlink == old_link_count && !HasFailure())
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    const std::jthread spinner([&](const std::stop_token& stop) {
      pin_current_thread(cpu_index);
      while (!stop.stop_requested()) {
      }
    });
    const sched_param parameters = {};
    std::ignore = ::sched_setscheduler(renamer_id, SCHED_IDLE, &parameters);  // The thread may have ended.
    ::kill(get_mount_process(second_), SIGCONT);
    while (is_sleeping(renamer_id)) std::this_thread::sleep_for(std::chrono::microseconds(50));
    EXPECT_EQ(read_at(job, "../settings"), destination) << round;
  }
}

TEST_F(DirectoryMoveTest, BothMountsMoveOneDirectoryBackAndForth) {
  const auto move_repeatedly = [](const path& mount_point) {
    path source = mount_point / "queued/job";
    path destination = mount_point / "running/job";
    for (int round = 0; round < 200; ++round) {
      ASSERT_THAT(get_errno(::rename(source.c_str(), destination.c_str())), testing::AnyOf(0, ENOENT));
      ASSERT_THAT(try_open(destination / "output", O_RDONLY), testing::AnyOf(0, ENOENT));
      std::swap(source, destination);
    }
  };
  const std::jthread other(move_repeatedly, second_);
  move_repeatedly(first_);
}

TEST_F(DirectoryMoveTest, LinkCountsFollowTheSubdirectories) {
  EXPECT_EQ(get_status(first_).st_nlink, 4);
  EXPECT_EQ(get_status(first_ / "queued").st_nlink, 3);
  rename_remotely("queued/job", "running/job");
  EXPECT_EQ(get_status(first_ / "queued").st_nlink, 2);
  EXPECT_EQ(get_status(first_ / "running").st_nlink, 3);
  std::filesystem::remove_all(second_ / "running/job");
  EXPECT_EQ(get_status(first_ / "running").st_nlink, 2);
}

}  // namespace
}  // namespace shoal::mount_test
