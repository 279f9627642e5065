#include "fuse/file_position_guard.h"

#include <linux/io_uring.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "fuse/caller_memory.h"
#include "fuse/system_call.h"
#include "fuse/thread_status.h"

namespace shoal {
namespace {

// Identifying a synchronous call only saves the search of the submission queues.
constexpr Duration kCallDetectionTimeout = 200us;

bool uses_file_position(const io_uring_sqe& entry, bool is_write) {
  constexpr auto kReadOpcodes =
      std::to_array<std::uint8_t>({IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED});
  constexpr auto kWriteOpcodes =
      std::to_array<std::uint8_t>({IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED});
  return entry.off == UINT64_MAX && (entry.flags & IOSQE_FIXED_FILE) == 0 &&
         std::ranges::count(is_write ? kWriteOpcodes : kReadOpcodes, entry.opcode) != 0;
}

// Blocks, because it needs the lock of the caller's address space. A consumed entry stays until it is reused.
std::vector<io_uring_sqe> read_submission_entries(pid_t thread_id) {
  std::vector<io_uring_sqe> entries;
  std::ifstream text(make_thread_file_path(thread_id, "maps"));
  for (std::string line; std::getline(text, line);) {
    if (!line.ends_with("anon_inode:[io_uring]")) continue;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::uint64_t offset = 0;
    char separator = 0;
    std::string flags;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> flags >> offset;
    if (offset != IORING_OFF_SQES) continue;
    const std::size_t entry_count = (end - begin) / sizeof(io_uring_sqe);
    entries.resize(entries.size() + entry_count);
    read_caller_memory(thread_id, begin, std::as_writable_bytes(std::span(entries).last(entry_count)));
  }
  return entries;
}

bool is_synchronous_transfer(const SystemCall& call, const DirectTransfer& transfer, FileId file_id) {
  const std::optional<int> descriptor =
      call.is_synchronous_read() ? static_cast<int>(call.arguments[0]) : call.find_written_descriptor();
  return descriptor && get_descriptor_file_id(transfer.thread_id, *descriptor) == file_id;
}

Task<bool> is_at_file_position(EventLoop& loop, KernelCaller& kernel, DirectTransfer transfer) {
  if (read_system_call_text(transfer.thread_id).empty()) co_return false;
  const FileId file_id(kernel.get_mount_point().device, transfer.inode_id);
  const std::optional<SystemCall> call =
      co_await find_system_call(loop, transfer.thread_id, kCallDetectionTimeout);
  if (call && is_synchronous_transfer(*call, transfer, file_id)) co_return false;
  const std::function<int()> count_entries = [transfer, file_id] {
    const auto is_source = [&](const io_uring_sqe& entry) {
      return uses_file_position(entry, transfer.is_write) &&
             get_descriptor_file_id(transfer.thread_id, entry.fd) == file_id &&
             find_descriptor_position(transfer.thread_id, entry.fd).value_or(UINT64_MAX) <= transfer.offset;
    };
    return static_cast<int>(std::ranges::count_if(read_submission_entries(transfer.thread_id), is_source));
  };
  const int entry_count = co_await kernel.call_as_application(count_entries);
  co_return entry_count != 0;
}

}  // namespace

Task<Status> FilePositionGuard::check_transfer(EventLoop& loop, KernelCaller& kernel,
                                               DirectTransfer transfer) {
  if (transfer.length == 0 || kernel.advances_file_position()) co_return {};
  if (has_failed_ || (begin_ <= transfer.offset && transfer.offset < end_)) {
    const bool is_repetition = co_await is_at_file_position(loop, kernel, transfer);
    has_failed_ |= is_repetition;
    // After EOPNOTSUPP, a library would repeat the call synchronously, at the same wrong position.
    if (is_repetition) {
      co_return make_error(ErrorCode::kIo,
                           "an io_uring call with offset -1 would repeat offset {} of inode {}, because the "
                           "kernel has not advanced the file position; use explicit offsets",
                           transfer.offset, transfer.inode_id);
    }
  }
  if (transfer.offset != end_) begin_ = transfer.offset;
  end_ = transfer.offset + transfer.length;
  co_return {};
}

}  // namespace shoal
