// A narrow directory's times are exact, although leases answer the kernel's permission checks of it.
#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using DirectoryTimesTest = MountTest;

TEST_F(DirectoryTimesTest, StatShowsEachChangeWhileOtherThreadsWalkThroughTheDirectory) {
  std::filesystem::create_directory(first_ / "directory");
  std::vector<std::jthread> walkers(3);
  for (std::jthread& walker : walkers) {
    walker = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) try_open(second_ / "directory/missing", O_RDONLY);
    });
  }
  for (int round = 0; round < 200; ++round) {
    // After a pause the times are leased.
    if (round % 100 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    std::filesystem::create_directory(first_ / "directory" / std::to_string(round));
    const struct stat actual = get_status(second_ / "directory");
    const struct stat expected = get_status(first_ / "directory");
    ASSERT_EQ(std::tuple(actual.st_mtim.tv_sec, actual.st_mtim.tv_nsec, actual.st_nlink),
              std::tuple(expected.st_mtim.tv_sec, expected.st_mtim.tv_nsec, round + 3));
  }
}

}  // namespace
}  // namespace shoal::mount_test
