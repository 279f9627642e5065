#include "mount/kernel/deadline_writer.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "base/runtime/file_descriptor.h"
#include "base/runtime/monotonic_clock.h"

namespace shoal {
namespace {

void verify_write(DeadlineWriter& writer, Duration timeout, std::optional<ssize_t> expected_size) {
  const FileDescriptor file(::memfd_create("reply", 0));
  char content = '+';
  const std::array<iovec, 2> parts{{{&content, 1}, {&content, 1}}};
  EXPECT_EQ(writer.write_before(read_monotonic_clock() + timeout, file.get(), parts), expected_size);
  EXPECT_EQ(::lseek(file.get(), 0, SEEK_END), expected_size.value_or(0));
}

TEST(DeadlineWriterTest, WritesOnlyBeforeTheDeadline) {
  DeadlineWriter writer;
  verify_write(writer, -1ms, std::nullopt);
  verify_write(writer, 3600s, 2);
}

TEST(DeadlineWriterTest, ADelayJustBeforeTheSystemCallCancelsTheWrite) {
  DeadlineWriter writer([](int descriptor, const iovec* parts, int part_count) {
    std::this_thread::sleep_for(300ms);
    return ::writev(descriptor, parts, part_count);
  });
  verify_write(writer, 100ms, std::nullopt);
}

}  // namespace
}  // namespace shoal
