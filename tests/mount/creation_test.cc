// Calls that create a regular file, alone and in races with other mounts.
#include <linux/capability.h>
#include <linux/io_uring.h>
#include <linux/openat2.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <future>
#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

constexpr int kIterationCount = 100;

using CreationTest = MountTest;

int call_openat2(const path& file_path, int flags, mode_t mode) {
  const open_how how{.flags = static_cast<std::uint64_t>(flags), .mode = mode};
  const long descriptor = ::syscall(SYS_openat2, AT_FDCWD, file_path.c_str(), &how, sizeof(how));
  return descriptor < 0 ? errno : ::close(static_cast<int>(descriptor));
}

// A kernel thread opens the file. Returns the errno, or 0.
int open_with_io_uring(const path& file_path, int flags, mode_t mode) {
  constexpr std::size_t kMappingSize = 4096;
  io_uring_params parameters{};
  const FileDescriptor ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters)));
  if (ring.get() < 0) return errno;
  const auto map_region = [&](off_t offset) {
    void* address = ::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(), offset);
    return std::shared_ptr<char>(static_cast<char*>(address),
                                 [](char* data) { ::munmap(data, kMappingSize); });
  };
  const std::shared_ptr<char> queues = map_region(IORING_OFF_SQ_RING);
  const std::shared_ptr<char> submissions = map_region(IORING_OFF_SQES);
  auto& submission = *reinterpret_cast<io_uring_sqe*>(submissions.get());
  submission.opcode = IORING_OP_OPENAT;
  submission.fd = AT_FDCWD;
  submission.addr = reinterpret_cast<std::uintptr_t>(file_path.c_str());
  submission.len = mode;
  submission.open_flags = flags;
  *reinterpret_cast<std::uint32_t*>(queues.get() + parameters.sq_off.tail) = 1;
  if (::syscall(SYS_io_uring_enter, ring.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) < 0) return errno;
  const int descriptor = reinterpret_cast<io_uring_cqe*>(queues.get() + parameters.cq_off.cqes)->res;
  return descriptor < 0 ? -descriptor : ::close(descriptor);
}

TEST_F(CreationTest, RegularFileOfMknodExistsWhenTheCallReturns) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const std::string name = std::to_string(iteration);
    ASSERT_EQ(get_errno(::mknod((first_ / name).c_str(), S_IFREG | 0640, 0)), 0);
    ASSERT_EQ(get_status(second_ / name).st_mode, S_IFREG | 0640);
    ASSERT_EQ(get_errno(::mknod((second_ / name).c_str(), S_IFREG | 0640, 0)), EEXIST);
  }
}

TEST_F(CreationTest, DescriptorKeepsItsInodeNumberAndPathThroughLookupsAndRenames) {
  const FileDescriptor file = open_file(first_ / "temporary", O_CREAT | O_EXCL | O_RDWR);
  EXPECT_EQ(get_status(file).st_ino, get_status(second_ / "temporary").st_ino);
  std::filesystem::create_hard_link(first_ / "temporary", first_ / "link");
  std::filesystem::rename(first_ / "temporary", first_ / "final");
  EXPECT_EQ(get_status(first_ / "final").st_ino, get_status(file).st_ino);
  EXPECT_EQ(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file.get())), first_ / "final");
  write_at(file, 0, "content");
  EXPECT_EQ(read_file(first_ / "link"), "content");
}

TEST_F(CreationTest, FirstFstatOfTheCreatorShowsAnotherMountsChange) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_RDONLY);
  ASSERT_EQ(get_errno(::chmod((second_ / "file").c_str(), 0604)), 0);
  EXPECT_EQ(get_status(file).st_mode, S_IFREG | 0604);
}

TEST_F(CreationTest, WatcherFindsTheFileThatInotifyReports) {
  const FileDescriptor watcher(::inotify_init());
  ASSERT_GE(::inotify_add_watch(watcher.get(), first_.c_str(), IN_CREATE), 0);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const std::string name = std::to_string(iteration);
    const std::jthread creator([&] { write_file(first_ / name, ""); });
    std::array<char, sizeof(inotify_event) + NAME_MAX + 1> event{};
    ASSERT_GT(::read(watcher.get(), event.data(), event.size()), 0);
    ASSERT_TRUE(iteration % 2 == 0 ? std::filesystem::exists(first_ / name)
                                   : list_names(first_).contains(name));
  }
}

TEST_F(CreationTest, WatcherIsNotLeftWithAFileWhoseCreationFailed) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const std::string name = std::to_string(iteration);
    std::filesystem::create_directory(first_ / name);
    const FileDescriptor watcher(::inotify_init1(IN_NONBLOCK));
    ASSERT_GE(::inotify_add_watch(watcher.get(), (first_ / name).c_str(), IN_CREATE | IN_DELETE), 0);
    const std::jthread remover([&] { ::rmdir((second_ / name).c_str()); });
    const int expected_count = try_open(first_ / name / "file", O_CREAT) == 0 ? 1 : 0;
    int file_count = 0;
    // A short name takes the space of one event, so each read returns at most one event with a name.
    for (std::array<std::uint32_t, 2 * sizeof(inotify_event) / sizeof(std::uint32_t)> event{};
         ::read(watcher.get(), event.data(), sizeof(event)) > 0;) {
      const std::uint32_t mask = reinterpret_cast<const inotify_event*>(event.data())->mask;
      file_count += static_cast<int>(mask == IN_CREATE) - static_cast<int>(mask == IN_DELETE);
    }
    ASSERT_EQ(file_count, expected_count);
  }
}

TEST_F(CreationTest, InotifyReportsOnlyACreateThatSucceeds) {
  std::filesystem::create_directory(first_ / "watched");
  const FileDescriptor watcher(::inotify_init1(IN_NONBLOCK));
  ASSERT_GE(::inotify_add_watch(watcher.get(), (first_ / "watched").c_str(), IN_CREATE), 0);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const std::string name = "watched/" + std::to_string(iteration);
    const std::jthread other_creator([&] { try_open(second_ / name, O_CREAT | O_EXCL); });
    const int error_number = std::async(std::launch::async, try_open, first_ / name, O_CREAT | O_EXCL).get();
    std::array<char, sizeof(inotify_event) + NAME_MAX + 1> event{};
    ASSERT_EQ(::read(watcher.get(), event.data(), event.size()) > 0, error_number == 0) << error_number;
  }
}

TEST_F(CreationTest, ExactlyOneExclusiveCreateOnOneMountSucceeds) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const path file_path = first_ / std::to_string(iteration);
    auto competitor = std::async(std::launch::async, try_open, file_path, O_CREAT | O_EXCL);
    const int result = try_open(file_path, O_CREAT | O_EXCL);
    ASSERT_EQ(std::multiset({result, competitor.get()}), std::multiset({0, EEXIST}));
  }
}

TEST_F(CreationTest, Openat2RacesLikeOpen) {
  if (call_openat2(first_, O_RDONLY, 0) != 0) GTEST_SKIP() << "openat2 is not available";
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const std::string name = std::to_string(iteration);
    const bool is_exclusive = iteration % 2 == 0;
    const int flags = O_CREAT | O_WRONLY | (is_exclusive ? O_EXCL : 0);
    auto competitor = std::async(std::launch::async, call_openat2, first_ / name, flags, 0644);
    const int result = call_openat2(second_ / name, flags, 0644);
    ASSERT_EQ(std::multiset({result, competitor.get()}), std::multiset({0, is_exclusive ? EEXIST : 0}));
  }
}

// Returns the errors of `create_file`, which several threads call for one name that they also remove.
std::set<int> collect_race_errors(const std::vector<path>& mount_points, int (*create_file)(const path&)) {
  constexpr int kThreadsPerMount = 3;
  constexpr int kCallsPerThread = 500;
  const auto create_and_remove = [create_file](const path& file_path) {
    std::set<int> errors;
    for (int iteration = 0; iteration < kCallsPerThread; ++iteration) {
      errors.insert(create_file(file_path));
      ::unlink(file_path.c_str());
    }
    return errors;
  };
  std::vector<std::future<std::set<int>>> threads;
  for (const path& mount_point : mount_points) {
    for (int index = 0; index < kThreadsPerMount; ++index)
      threads.push_back(std::async(std::launch::async, create_and_remove, mount_point / "contended"));
  }
  std::set<int> errors;
  for (auto& thread : threads) errors.merge(thread.get());
  errors.erase(0);
  return errors;
}

TEST_F(CreationTest, CreatSucceedsWhileOtherMountsCreateAndRemoveTheName) {
  const auto call_creat = [](const path& file_path) {
    const int descriptor = ::creat(file_path.c_str(), 0644);
    return descriptor < 0 ? errno : ::close(descriptor);
  };
  const path third = add_mount({});
  EXPECT_EQ(collect_race_errors({first_, second_, third}, call_creat), std::set<int>());
}

TEST_F(CreationTest, Openat2SucceedsWhileOtherMountsCreateAndRemoveTheName) {
  if (call_openat2(first_, O_RDONLY, 0) != 0) GTEST_SKIP() << "openat2 is not available";
  const auto create_file = [](const path& file_path) {
    return call_openat2(file_path, O_CREAT | O_WRONLY | O_TRUNC, 0644);
  };
  const path third = add_mount({});
  EXPECT_EQ(collect_race_errors({first_, second_, third}, create_file), std::set<int>());
}

TEST_F(CreationTest, IoUringOpenSucceedsWhileOtherMountsCreateAndRemoveTheName) {
  if (open_with_io_uring(first_, O_RDONLY, 0) != 0) GTEST_SKIP() << "io_uring is not available";
  const auto create_file = [](const path& file_path) {
    return open_with_io_uring(file_path, O_CREAT | O_WRONLY, 0644);
  };
  const path third = add_mount({});
  EXPECT_EQ(collect_race_errors({first_, second_, third}, create_file), std::set<int>());
}

TEST_F(CreationTest, OpenSucceedsWhileOtherMountsCreateAndRemoveASymbolicLinkOfThatName) {
  const auto create_file_or_link = [](const path& file_path) {
    thread_local int call_count = 0;
    if (++call_count % 2 == 0) return try_open(file_path, O_CREAT | O_WRONLY);
    return ::symlink("target", file_path.c_str()) == 0 || errno == EEXIST ? 0 : errno;
  };
  const path third = add_mount({"-o", "default_permissions"});
  EXPECT_EQ(collect_race_errors({first_, second_, third}, create_file_or_link), std::set<int>());
}

#ifdef SYS_mknod
// musl makes this system call, and glibc makes mknodat.
TEST_F(CreationTest, MknodFailsOnlyWithEexistWhileOtherMountsCreateAndRemoveTheName) {
  const auto call_mknod = [](const path& file_path) {
    return get_errno(::syscall(SYS_mknod, file_path.c_str(), S_IFREG | 0644, 0));
  };
  const path third = add_mount({});
  EXPECT_EQ(collect_race_errors({first_, second_, third}, call_mknod), std::set({EEXIST}));
}
#endif

TEST_F(CreationTest, MknodFailsOnlyWithEexistOnMountsThatMayNotTraceTheCaller) {
  if (::geteuid() != 0) GTEST_SKIP() << "dropping a capability needs root";
  std::vector<path> mount_points;
  // The bounding set belongs to this thread, and limits the processes that it starts.
  std::jthread([&] {
    ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
    for (int index = 0; index < 3; ++index) mount_points.push_back(add_mount({}));
  }).join();
  const auto call_mknod = [](const path& file_path) {
    return get_errno(::mknod(file_path.c_str(), S_IFREG | 0644, 0));
  };
  EXPECT_EQ(collect_race_errors(mount_points, call_mknod), std::set({EEXIST}));
}

TEST_F(CreationTest, OnlyTheCreatingCallMayWriteToAReadOnlyFile) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing users needs root";
  if (call_openat2(first_, O_RDONLY, 0) != 0) GTEST_SKIP() << "openat2 is not available";
  const path mount_point = add_mount({"--allow-other"});
  std::filesystem::permissions(mount_point, std::filesystem::perms::all);
  const FileDescriptor directory = open_file(mount_point, O_DIRECTORY);
  const auto create_twice = [&] {
    if (::fchdir(directory.get()) != 0 || ::open("a", O_CREAT | O_WRONLY, 0444) < 0 ||
        call_openat2("b", O_CREAT | O_WRONLY, 0444) != 0 || ::mknod("c", S_IFREG | 0444, 0) != 0) {
      return -1;
    }
    for (const char* name : {"a", "b", "c"}) {
      if (try_open(name, O_CREAT | O_WRONLY) == EACCES) continue;
      errno = EPROTO;
      return -1;
    }
    return 0;
  };
  EXPECT_EQ(call_as_user({.uid = 1000, .gid = 1000}, create_twice), 0);
}

}  // namespace
}  // namespace shoal::mount_test
