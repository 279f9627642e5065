// A child process that makes the write of a sentinel (sentinel_inode.h), and keeps it mapped.
//
// Unlike close, the removal of a mapping writes even a bad inode back, and records a failure for syncfs. So
// syncfs fails once the mount has died with an armed barrier.
//
// The mount's own process must not
// map the file: its exit could then wait for a reply while it still has the FUSE device open. The child maps
// the file before its write, so its exit cleans the inode whenever it is killed.
#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/runtime/file_descriptor.h"

namespace shoal {

class SentinelWriter {
 public:
  // The executable runs run_process if this is its argv[0].
  static constexpr std::string_view kProcessName = "fuse-sentinel";
  static int run_process();

  SentinelWriter() = default;
  SentinelWriter(const SentinelWriter&) = delete;
  SentinelWriter& operator=(const SentinelWriter&) = delete;
  // Blocks until the process has written the inode back and exited.
  ~SentinelWriter();

  // Call it once. Starts the process, and returns an error number or the result of its write_sentinel.
  // If `written_file` lacks O_DIRECT, the process instead modifies its first page through a mapping.
  int write_in_process(const FileDescriptor& mapped_file, const FileDescriptor& written_file);

 private:
  FileDescriptor socket_;  // Its closing ends the process.
  pid_t process_id_ = 0;
};

}  // namespace shoal
