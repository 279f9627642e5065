#include <sys/syscall.h>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using MountLifecycleTest = MountTest;

TEST_F(MountLifecycleTest, UnmountEndsTheProcess) {
  write_file(first_ / "file", "content");
  unmount(first_);
  wait_for_process_end(get_mount_process(first_));
  EXPECT_EQ(read_file(second_ / "file"), "content");
}

TEST_F(MountLifecycleTest, SigtermSavesOpenFilesAndUnmounts) {
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY | O_CREAT);
  write_at(file, 0, "content");
  ::kill(get_mount_process(first_), SIGTERM);
  wait_for_process_end(get_mount_process(first_));
  EXPECT_FALSE(is_mounted(first_));
  EXPECT_EQ(read_file(second_ / "file"), "content");
}

TEST_F(MountLifecycleTest, SigtermEndsTheMountOfOneBusyCaller) {
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY | O_CREAT);
  const pid_t process_id = get_mount_process(first_);
  struct stat status = {};
  for (int index = 0; index < 5000; ++index) ASSERT_EQ(::fstat(file.get(), &status), 0);
  ::kill(process_id, SIGTERM);
  int error_number = 0;
  while (error_number == 0) error_number = get_errno(::fstat(file.get(), &status));
  EXPECT_TRUE(error_number == ECONNABORTED || error_number == ENOTCONN) << error_number;
  wait_for_process_end(process_id);
}

TEST_F(MountLifecycleTest, ReadOnlyMountRefusesChanges) {
  const path reader = add_mount({"-o", "defaults,ro,_netdev"});
  write_file(first_ / "file", "content");
  EXPECT_EQ(read_file(reader / "file"), "content");
  EXPECT_EQ(try_open(reader / "file", O_WRONLY), EROFS);
}

TEST_F(MountLifecycleTest, ErrorsNameTheirCause) {
  const path directory = mount_directory_.get_path() / "directory";
  EXPECT_THAT(run_mount(directory), FailsWith(1, "No such file or directory"));
  EXPECT_THAT(run_mount(first_), FailsWith(1, "is already mounted"));
  std::filesystem::create_directory(directory);
  EXPECT_THAT(run_mount(directory, {"-o", "unknown"}), FailsWith(1, "unknown mount option"));
  EXPECT_THAT(run_mount(directory, {"-o", "config=/missing.toml"}), FailsWith(1, "/missing.toml"));
  ::kill(get_mount_process(first_), SIGKILL);
  wait_for_process_end(get_mount_process(first_));
  EXPECT_THAT(run_mount(first_), FailsWith(1, "run umount"));
  ASSERT_THAT(cluster_.stop(), Succeeds());
  EXPECT_THAT(run_mount(directory, {"--connect-timeout", "200ms"}), FailsWith(1, "cannot reach the servers"));
  EXPECT_FALSE(is_mounted(directory));
}

TEST_F(MountLifecycleTest, CopyToASynchronousDescriptorSurvivesTheMountProcess) {
  const std::string content = generate_content(2'500'000, 1);
  write_file(first_ / "source", content);
  const FileDescriptor source = open_file(first_ / "source", O_RDONLY);
  const pid_t mount_process = get_mount_process(first_);
  const FileDescriptor destination = open_file(first_ / "destination", O_CREAT | O_WRONLY | O_SYNC);
  ASSERT_EQ(::copy_file_range(source.get(), nullptr, destination.get(), nullptr, content.size(), 0),
            content.size());
  ::kill(mount_process, SIGKILL);
  wait_for_process_end(mount_process);
  const std::string copy = read_file(second_ / "destination");
  EXPECT_TRUE(copy == content) << "size=" << copy.size();
}

TEST_F(MountLifecycleTest, OutageDelaysCallsAndOnlyAFatalSignalEndsThem) {
  write_file(first_ / "file", "content");
  cluster_.kill_nodes(cluster_.list_nodes());
  const auto open_with_handler = [this] {
    struct sigaction action = {};
    action.sa_handler = [](int /*signal_number*/) {};
    ::sigaction(SIGUSR1, &action, nullptr);
    return try_open(second_ / "file", O_RDONLY);
  };
  ChildProcess killed(open_with_handler);
  killed.wait_for_system_call(SYS_openat);
  killed.send_signal(SIGUSR1);
  killed.send_signal(SIGTERM);
  EXPECT_EQ(killed.wait_for_exit(), -SIGTERM);

  ChildProcess signalled(open_with_handler);
  signalled.wait_for_system_call(SYS_openat);
  signalled.send_signal(SIGUSR1);
  ASSERT_THAT(cluster_.start(), Succeeds());
  EXPECT_EQ(signalled.wait_for_exit(), 0);
}

}  // namespace
}  // namespace shoal::mount_test
