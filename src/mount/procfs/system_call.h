// The system call in which a request's caller is blocked, read from /proc.
#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string_view>

#include "base/runtime/event_loop.h"
#include "base/runtime/task.h"
#include "mount/procfs/mount_point.h"

namespace shoal {

struct SystemCall {
  long number = 0;
  std::array<std::uint64_t, 6> arguments{};
  // Such a thread shows the last call of the thread that started it.
  bool is_io_uring_worker = false;
  std::uint64_t program_counter = 0;

  bool operator==(const SystemCall&) const = default;
  [[nodiscard]] bool is_synchronous_read() const;
  // True for the reads and writes whose arguments 1 and 2 are the address and the length of their buffer.
  [[nodiscard]] bool has_single_buffer() const;
  [[nodiscard]] bool is_vectored_write() const;
  // Returns the destination of the calls that write, and whose arguments show whether they append.
  [[nodiscard]] std::optional<int> find_written_descriptor() const;
  // For those calls. `has_append_flag` says that the descriptor has O_APPEND.
  [[nodiscard]] bool is_appending_write(bool has_append_flag) const;
  // True for the frequent calls that resolve paths and return no attributes.
  [[nodiscard]] bool only_checks_permissions() const;
  // True for the calls other than open that fail if their last name exists.
  [[nodiscard]] bool creates_name() const;
  [[nodiscard]] bool removes_name() const;
  [[nodiscard]] bool is_link() const;
  [[nodiscard]] bool is_chown() const;
  [[nodiscard]] bool is_fstat() const;
  [[nodiscard]] bool changes_working_directory() const;
  // True for the calls that check a permission or read attributes through a descriptor, and resolve no path.
  [[nodiscard]] bool uses_only_descriptor() const;
  // For the GETATTR of a directory. False only for the calls that are known to hold no lock during it.
  // `follows_lookup` says that the request may follow the call's LOOKUP of a name that it changes.
  [[nodiscard]] bool may_hold_directory_lock(bool follows_lookup) const;
};

// A 32-bit program has other call numbers than SYS_*: its open has the number of fstat on x86. With kNative,
// it counts as a caller that the mount may not trace.
enum class AcceptedAbi : std::uint8_t { kNative, kAny };

// These send no request to the file's file system.
FileId get_descriptor_file_id(pid_t thread_id, int descriptor);
std::optional<std::uint64_t> find_descriptor_position(pid_t thread_id, int descriptor);

// Returns the content of /proc/ID/syscall, which is valid until this thread's next call. It is empty for
// a thread that is untraceable, or blocked in execve.
std::string_view read_system_call_text(pid_t thread_id);
std::optional<SystemCall> parse_system_call(std::string_view text, AcceptedAbi abi = AcceptedAbi::kNative);
// Returns no value without permission to trace the thread, or if it has not gone to sleep within `timeout`.
Task<std::optional<SystemCall>> find_system_call(EventLoop& loop, pid_t thread_id, Duration timeout,
                                                 AcceptedAbi abi = AcceptedAbi::kNative);

}  // namespace shoal
