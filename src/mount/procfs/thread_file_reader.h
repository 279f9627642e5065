// Reads one file of /proc/ID/task/ID for any thread. Opening costs several times as much as reading, so the
// descriptors of recent threads stay open. The kernel checks the permission to trace at each read.
// Thread safety: a reader belongs to one thread.
#pragma once

#include <sys/types.h>

#include <array>
#include <string_view>

#include "base/common/generation_cache.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {

class ThreadFileReader {
 public:
  // At most twice as many descriptors are open.
  static constexpr std::size_t kThreadCapacity = 64;

  explicit ThreadFileReader(std::string_view file_name) : file_name_(file_name) {}

  // Returns the first 256 bytes, which are valid until the next call. Returns none on failure.
  std::string_view read_prefix(pid_t thread_id);

 private:
  std::string_view file_name_;
  GenerationCache<pid_t, FileDescriptor> descriptors_{kThreadCapacity};
  std::array<char, 256> buffer_{};
};

}  // namespace shoal
