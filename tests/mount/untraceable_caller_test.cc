// A mount that may not read its callers' system calls cannot tell a rename's lookups from others.
#include <linux/capability.h>
#include <sys/prctl.h>

#include <thread>

#include "common/units.h"
#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

class UntraceableCallerTest : public MountTest {
 protected:
  // Afterwards the second mount's kernel has cached all names of "old/task.tmp/output.tmp".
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
    for (int round = 0; round < 500; ++round) {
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

TEST_F(UntraceableCallerTest, PathDescriptorIsUsableOnceTheFormerNameHasExpired) {
  std::filesystem::rename(first_ / "old/task.tmp/output.tmp", first_ / "output");
  std::this_thread::sleep_for(8s);
  EXPECT_EQ(get_status(open_file(second_ / "output", O_PATH)).st_size, 7);
}

}  // namespace
}  // namespace shoal::mount_test
