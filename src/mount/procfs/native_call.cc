#include "mount/procfs/native_call.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "mount/procfs/caller_memory.h"

namespace shoal {
namespace {

// False for the frequent calls whose 32-bit counterparts resolve no path, or only check permissions as they
// do.
bool has_ambiguous_number([[maybe_unused]] const SystemCall& call) {
#ifdef __x86_64__
  constexpr std::uint64_t kMinAddress = 4096;
  // The counterparts are mount and symlink, whose second argument is an address.
  if (call.number == SYS_access || call.number == SYS_mkdir) return call.arguments[1] >= kMinAddress;
  // The counterpart is open, whose first argument is an address.
  if (call.number == SYS_fstat) return call.arguments[0] >= kMinAddress;
  constexpr auto kUnambiguousNumbers = std::to_array<long>(
      {SYS_open,      SYS_openat,   SYS_openat2,   SYS_stat,      SYS_lstat,      SYS_newfstatat,
       SYS_statx,     SYS_rename,   SYS_renameat,  SYS_renameat2, SYS_unlink,     SYS_unlinkat,
       SYS_mkdirat,   SYS_linkat,   SYS_symlinkat, SYS_faccessat, SYS_faccessat2, SYS_chdir,
       SYS_fchdir,    SYS_execve,   SYS_truncate,  SYS_symlink,   SYS_readlink,   SYS_readlinkat,
       SYS_chmod,     SYS_fchmodat, SYS_fchownat,  SYS_utimensat, SYS_statfs,     SYS_setxattr,
       SYS_lsetxattr, SYS_getxattr, SYS_lgetxattr, SYS_listxattr});
  return !call.is_io_uring_worker && std::ranges::count(kUnambiguousNumbers, call.number) == 0;
#else
  return false;
#endif
}

// Blocks. The program counter of a blocked call is the address after its instruction.
bool follows_syscall_instruction(pid_t thread_id, std::uint64_t program_counter) {
  constexpr std::array kSyscallOpcode{std::byte{0x0f}, std::byte{0x05}};
  std::array<std::byte, kSyscallOpcode.size()> opcode{};
  read_caller_memory(thread_id, program_counter - opcode.size(), opcode);
  return opcode == kSyscallOpcode;
}

}  // namespace

Task<std::optional<SystemCall>> find_native_call(EventLoop& loop, KernelCaller& kernel, pid_t thread_id,
                                                 Duration timeout) {
  const std::optional<SystemCall> call = co_await find_system_call(loop, thread_id, timeout);
  if (!call || !has_ambiguous_number(*call)) co_return call;
  const std::function<int()> check_instruction = [thread_id, program_counter = call->program_counter] {
    return follows_syscall_instruction(thread_id, program_counter) ? 0 : ENOEXEC;
  };
  const int error_number = co_await kernel.call_on_shared_thread(check_instruction);
  co_return error_number == 0 ? call : std::nullopt;
}

}  // namespace shoal
