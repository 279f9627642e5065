// A mount that may not read its callers' system calls.
#include <linux/capability.h>
#include <sys/prctl.h>

#include <thread>

#include "base/common/units.h"
#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

class UntraceableCallerTest : public MountTest {
 protected:
  // Afterwards the second mount has leases on all names of "old/task.tmp/output.tmp".
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    if (::geteuid() != 0) GTEST_SKIP() << "dropping a capability needs root";
    std::jthread([&] {
      ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
      second_ = add_mount();
    }).join();
    std::filesystem::create_directories(first_ / "old/task.tmp");
    write_file(first_ / "old/task.tmp/output.tmp", "content");
    for (int round = 0; round < 100; ++round) {
      get_status(second_ / "old/task.tmp/output.tmp");
      std::this_thread::sleep_for(5ms);
    }
  }
};

// The kernel repeats a system call only once after ESTALE.
TEST_F(UntraceableCallerTest, ResolvesAPathWithSeveralRenamedComponents) {
  std::filesystem::rename(first_ / "old/task.tmp/output.tmp", first_ / "old/task.tmp/output");
  std::filesystem::rename(first_ / "old/task.tmp", first_ / "old/task");
  std::filesystem::rename(first_ / "old", first_ / "new");
  EXPECT_EQ(try_open(second_ / "new/task/output", O_RDONLY), 0);
}

TEST_F(UntraceableCallerTest, PathDescriptorIsUsableRightAfterARename) {
  std::filesystem::rename(first_ / "old/task.tmp/output.tmp", first_ / "output");
  EXPECT_EQ(get_status(open_file(second_ / "output", O_PATH)).st_size, 7);
}

TEST_F(UntraceableCallerTest, LinksTheSecondNameOfAFile) {
  std::filesystem::create_hard_link(first_ / "old/task.tmp/output.tmp", first_ / "second");
  std::this_thread::sleep_for(1500ms);  // Servers do not lease an inode that has just changed.
  for (int round = 0; round < 20; ++round) read_file(second_ / "old/task.tmp/output.tmp");
  EXPECT_EQ(get_errno(::link((second_ / "second").c_str(), (second_ / "third").c_str())), 0);
  EXPECT_EQ(get_status(second_ / "third").st_nlink, 3);
}

}  // namespace
}  // namespace shoal::mount_test
