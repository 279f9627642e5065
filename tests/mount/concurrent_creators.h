#pragma once

#include <thread>

#include "mount/mount_test.h"

namespace shoal::mount_test {

// Makes the mount commit later creates in `directory` after the kernel has reported them. Leaves no file.
inline void create_files_concurrently(const path& directory, int base_descriptor = AT_FDCWD) {
  const auto create_unlinked_file = [&] {
    const path file_path = directory / "concurrent";
    FileDescriptor file(::openat(base_descriptor, file_path.c_str(), O_CREAT | O_EXCL, 0644));
    EXPECT_EQ(get_errno(::unlinkat(base_descriptor, file_path.c_str(), 0)), 0);
    return file;
  };
  const FileDescriptor first_file = create_unlinked_file();
  std::thread(create_unlinked_file).join();
}

}  // namespace shoal::mount_test
