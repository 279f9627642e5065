#include "base/runtime/machine_load.h"

#include <gtest/gtest.h>

#include "base/runtime/whole_file.h"

namespace shoal {
namespace {

TEST(MachineLoadTest, ParsesTheRunnableThreadCount) {
  EXPECT_EQ(parse_runnable_thread_count("0.52 0.58 0.59 37/467 12345\n"), 37);
  EXPECT_EQ(parse_runnable_thread_count("0.52 0.58 0.59 /467"), std::nullopt);
  EXPECT_EQ(parse_runnable_thread_count(""), std::nullopt);
}

TEST(MachineLoadTest, KernelCountsTheCallingThread) {
  EXPECT_GE(parse_runnable_thread_count(*read_whole_file("/proc/loadavg", kKiB)), 1);
}

}  // namespace
}  // namespace shoal
