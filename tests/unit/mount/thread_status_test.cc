#include "mount/procfs/thread_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include "mount/procfs/system_call.h"

namespace shoal {
namespace {

constexpr int kFlags = O_CREAT | O_TRUNC | O_WRONLY;

CreatingCall parse_openat(std::uint64_t stack_pointer) {
  return to_creating_call(parse_system_call(fmt::format(
      "{} 0xffffff9c 0x55b392123007 {:#x} 0x1a4 0x0 0x0 {:#x} 0x0", SYS_openat, kFlags, stack_pointer)));
}

TEST(ThreadStatusTest, ReadsTheFlagsOfOpenat) { EXPECT_EQ(parse_openat(0x7ffc72a50428).open_flags, kFlags); }

TEST(ThreadStatusTest, IgnoresTheCallThatAnIoUringWorkerInherited) {
  EXPECT_EQ(parse_openat(0).open_flags, std::nullopt);
}

}  // namespace
}  // namespace shoal
