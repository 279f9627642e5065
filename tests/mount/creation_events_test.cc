// A file exists once the kernel has reported its creation.
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

constexpr int kEventTimeoutSeconds = 30;
constexpr int kQuietPeriodSeconds = 3;

class CreationEventsTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    directory_ = first_ / "watched";
    std::filesystem::create_directory(directory_);
    for (int index = 0; index < 10; ++index) write_file(directory_ / std::to_string(index), "");
    const FileDescriptor open_creation = open_file(directory_ / "open", O_CREAT | O_WRONLY);
    std::thread([&] { write_file(directory_ / "concurrent", ""); }).join();
    open_gate_ = FileDescriptor(::fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC, O_RDONLY));
    if (!open_gate_) GTEST_SKIP() << "fanotify permission events need CAP_SYS_ADMIN";
    ASSERT_EQ(get_errno(::fanotify_mark(open_gate_.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_OPEN_PERM,
                                        AT_FDCWD, directory_.parent_path().c_str())),
              0);
    ::sigaddset(&signals_, SIGRTMIN);
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    creation_watch_ = add_watch(DN_CREATE);
    removal_watch_ = add_watch(DN_DELETE);
  }

  void TearDown() override {
    open_gate_ = {};
    creation_watch_ = {};
    removal_watch_ = {};
    while (read_event(0) != "none") ADD_FAILURE() << "unexpected event";
    ::pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr);
    MountTest::TearDown();
  }

  FileDescriptor add_watch(unsigned event_mask) {
    FileDescriptor watch = open_file(directory_, O_DIRECTORY | O_CLOEXEC);
    const f_owner_ex owner{F_OWNER_TID, ::gettid()};
    EXPECT_EQ(get_errno(::fcntl(watch.get(), F_SETSIG, SIGRTMIN)), 0);
    EXPECT_EQ(get_errno(::fcntl(watch.get(), F_NOTIFY, event_mask | DN_MULTISHOT)), 0);
    EXPECT_EQ(get_errno(::fcntl(watch.get(), F_SETOWN_EX, &owner)), 0);
    return watch;
  }

  std::string read_event(int timeout_seconds = kEventTimeoutSeconds) {
    siginfo_t event{};
    const timespec timeout{timeout_seconds, 0};
    if (TEMP_FAILURE_RETRY(::sigtimedwait(&signals_, &event, &timeout)) < 0) return "none";
    return event.si_fd == creation_watch_.get() ? "creation" : "removal";
  }

  // The creator is then blocked in its open, until `open_gate_` is closed.
  void wait_for_blocked_creator() {
    pollfd gate{open_gate_.get(), POLLIN, 0};
    EXPECT_EQ(::poll(&gate, 1, kEventTimeoutSeconds * 1000), 1);
  }

  void kill_blocked_creator() {
    const path file_path = directory_ / "file";
    const pid_t process_id = ::fork();
    ASSERT_GE(process_id, 0);
    if (process_id == 0) ::_exit(::open(file_path.c_str(), O_CREAT | O_WRONLY, 0644));
    wait_for_blocked_creator();
    ::kill(process_id, SIGKILL);
    ::waitpid(process_id, nullptr, 0);
    open_gate_ = {};
  }

  path directory_;
  sigset_t signals_{};
  FileDescriptor open_gate_;
  FileDescriptor creation_watch_;
  FileDescriptor removal_watch_;
};

TEST_F(CreationEventsTest, FileOfAKilledCreatorExists) {
  kill_blocked_creator();
  EXPECT_EQ(read_event(), "creation");
  EXPECT_TRUE(std::filesystem::exists(second_ / "watched/file"));
  EXPECT_EQ(read_event(kQuietPeriodSeconds), "none");
}

TEST_F(CreationEventsTest, AnotherMountCannotTakeTheNameOfABlockedCreator) {
  auto creator = std::async(std::launch::async, try_open, directory_ / "file", O_CREAT | O_EXCL);
  wait_for_blocked_creator();
  EXPECT_EQ(try_open(second_ / "watched/file", O_CREAT | O_EXCL), EEXIST);
  open_gate_ = {};
  EXPECT_EQ(creator.get(), 0);
  EXPECT_EQ(read_event(), "creation");
  EXPECT_EQ(read_event(kQuietPeriodSeconds), "none");
}

}  // namespace
}  // namespace shoal::mount_test
