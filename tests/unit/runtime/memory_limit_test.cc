#include "base/runtime/memory_limit.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace shoal {
namespace {

TEST(MemoryLimitTest, ReturnsTheLeastLimitOfTheHostAndAllAncestors) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  std::filesystem::create_directories(root / "slice/unit");
  std::filesystem::create_directories(root / "memory/job");
  std::ofstream(root / "membership") << "4:memory:/job\n0::/slice/unit\n";
  std::ofstream(root / "slice/unit/memory.max") << "max\n";
  EXPECT_EQ(read_memory_limit(root / "membership", root),
            ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::uint64_t limit = 4000;
  for (const char* path :
       {"slice/memory.max", "slice/unit/memory.high", "memory/job/memory.limit_in_bytes"}) {
    std::ofstream(root / path) << --limit;
    EXPECT_EQ(read_memory_limit(root / "membership", root), limit) << path;
  }
}

}  // namespace
}  // namespace shoal
