#include "mount/kernel/request_flags.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

namespace shoal {
namespace {

TEST(RequestFlagsTest, ConvertsSyncfsToAnFsyncOfAllHandles) {
  struct {
    fuse_in_header header{.len = sizeof(fuse_in_header) + sizeof(fuse_syncfs_in), .opcode = FUSE_SYNCFS};
    fuse_fsync_in body{.fh = 7, .fsync_flags = 1};
  } request;
  fuse_buf buffer{.size = request.header.len, .mem = &request};
  extract_request_flags(buffer);
  EXPECT_EQ(request.header.opcode, FUSE_FSYNC);
  EXPECT_EQ(request.header.len, sizeof(request));
  EXPECT_EQ(buffer.size, sizeof(request));
  EXPECT_EQ(request.body.fh, kAllHandlesId);
  EXPECT_EQ(request.body.fsync_flags, 0);
}

}  // namespace
}  // namespace shoal
