// The handles of name_to_handle_at contain a node id, which each mount process assigns anew.
#include <fcntl.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using FileHandleTest = MountTest;

TEST_F(FileHandleTest, HandleIsRefusedOrOpensNoOtherFileOnAnotherMount) {
  if (::geteuid() != 0) GTEST_SKIP() << "open_by_handle_at requires root";
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_WRONLY);
  const FileDescriptor other_file = open_file(second_ / "other", O_CREAT | O_WRONLY);
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  const int error_number = get_errno(::name_to_handle_at(file.get(), "", handle, &mount_id, AT_EMPTY_PATH));
  const bool can_refuse = ::strverscmp(read_file("/proc/sys/kernel/osrelease").c_str(), "6.9") >= 0;
  if (can_refuse || error_number != 0) {
    EXPECT_EQ(error_number, EOPNOTSUPP);
    return;
  }
  const FileDescriptor reopened(::open_by_handle_at(file.get(), handle, O_RDONLY));
  EXPECT_EQ(get_status(reopened).st_ino, get_status(file).st_ino);
  EXPECT_EQ(get_errno(::open_by_handle_at(other_file.get(), handle, O_RDONLY)), ESTALE);
}

}  // namespace
}  // namespace shoal::mount_test
