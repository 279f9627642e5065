#include "fuse/timeout_reply_guard.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/mman.h>

#include <array>

#include "runtime/file_descriptor.h"
#include "runtime/monotonic_clock.h"

namespace shoal {
namespace {

TEST(TimeoutReplyGuardTest, OnlyALateReplyLosesItsTimeout) {
  const FileDescriptor file(::memfd_create("reply", 0));
  TimeoutReplyGuard guard;
  const auto try_write = [&](auto& body, Duration delay) {
    fuse_out_header header = {};
    std::array<iovec, 2> parts{{{&header, sizeof(header)}, {&body, sizeof(body)}}};
    guard.set_deadline(read_monotonic_clock() + delay);
    return guard.try_write_reply(file.get(), parts).has_value();
  };
  fuse_entry_out entry{.entry_valid = 1, .entry_valid_nsec = 1};
  fuse_attr_out attributes{.attr_valid = 1, .attr_valid_nsec = 1};
  EXPECT_TRUE(try_write(entry, 1h));
  EXPECT_EQ(entry.entry_valid, 1);
  EXPECT_FALSE(try_write(entry, -1ms));
  EXPECT_EQ(entry.entry_valid + entry.entry_valid_nsec, 0);
  EXPECT_FALSE(try_write(attributes, -1ms));
  EXPECT_EQ(attributes.attr_valid + attributes.attr_valid_nsec, 0);
}

}  // namespace
}  // namespace shoal
