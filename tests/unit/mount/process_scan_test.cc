#include "mount/procfs/process_scan.h"

#include <gmock/gmock.h>
#include <sys/sysmacros.h>

#include <sstream>

namespace shoal {
namespace {

TEST(ProcessScan, MountPointsAreRelativeToTheRootOfTheVolume) {
  std::istringstream text(R"(1 1 8:1 / / rw - ext4 /dev/sda1 rw
20 1 0:50 / /mnt/shoal rw - fuse.shoal client.toml rw
21 20 0:60 / /mnt/shoal/job\040a/scratch rw - tmpfs tmpfs rw
22 1 0:50 /projects/x /work rw - fuse.shoal client.toml rw
23 22 8:1 /data /work/input ro - ext4 /dev/sda1 rw
24 21 0:61 / /mnt/shoal/job\040a/scratch/nested rw - tmpfs tmpfs rw
)");
  EXPECT_THAT(parse_mount_points(text, makedev(0, 50)),
              testing::ElementsAre("job a/scratch", "projects/x/input"));
}

}  // namespace
}  // namespace shoal
