#include "mount/page_cache/file_position_guard.h"

#include <linux/io_uring.h>

#include <algorithm>
#include <bit>
#include <map>

#include "mount/page_cache/chunk_gatherer.h"
#include "mount/procfs/address_space.h"
#include "mount/procfs/call_segments.h"
#include "mount/procfs/caller_memory.h"
#include "mount/procfs/registered_files.h"
#include "mount/procfs/system_call.h"
#include "mount/procfs/thread_activity.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// Identifying a synchronous call only saves the search of the submission queues.
constexpr Duration kCallDetectionTimeout = 200us;

struct SubmissionQueue {
  std::vector<io_uring_sqe> entries;  // A consumed entry stays until it is reused.
  std::uint32_t consumed_count = 0;
};

// Blocks, because it needs the lock of the caller's address space. The key is the ring's inode number.
std::map<ino_t, SubmissionQueue> read_submission_queues(pid_t thread_id) {
  std::map<ino_t, SubmissionQueue> queues;
  for (const Mapping& mapping : list_mappings(thread_id)) {
    if (!mapping.name.ends_with(kRingMappingName)) continue;
    auto& [entries, consumed_count] = queues[mapping.file_id.second];
    // The kernel's struct io_rings starts with the head of the submission queue.
    if (mapping.file_offset == IORING_OFF_SQ_RING)
      read_caller_memory(thread_id, mapping.address, std::as_writable_bytes(std::span(&consumed_count, 1)));
    if (mapping.file_offset != IORING_OFF_SQES) continue;
    entries.resize(mapping.length / sizeof(io_uring_sqe));
    read_caller_memory(thread_id, mapping.address, std::as_writable_bytes(std::span(entries)));
  }
  return queues;
}

// Assumes that the application fills the array cyclically, as liburing does.
std::vector<io_uring_sqe> sort_newest_first(SubmissionQueue queue) {
  auto& [entries, consumed_count] = queue;
  // The array's length is a power of 2, and zeros pad it to a page.
  while (!entries.empty() && entries.back().opcode == IORING_OP_NOP) entries.pop_back();
  entries.resize(std::bit_ceil(entries.size()));
  std::ranges::rotate(entries,
                      entries.begin() + static_cast<std::ptrdiff_t>(consumed_count % entries.size()));
  return {entries.rbegin(), entries.rend()};
}

bool has_offset(const io_uring_sqe& entry) { return entry.off != UINT64_MAX; }

// Ignores the file of `entry`.
bool may_cause_transfer(const DirectTransfer& transfer, const io_uring_sqe& entry) {
  constexpr auto kReadOpcodes =
      std::to_array<std::uint8_t>({IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED});
  constexpr auto kWriteOpcodes =
      std::to_array<std::uint8_t>({IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED});
  if (std::ranges::count(transfer.is_write ? kWriteOpcodes : kReadOpcodes, entry.opcode) == 0) return false;
  // The `len` of a vectored call counts its buffers, so only its first request matches.
  return !has_offset(entry) || (transfer.offset >= entry.off && transfer.offset - entry.off < entry.len);
}

// In ascending order of evidence.
enum class SearchResult : std::uint8_t { kNoEntry, kEntryForUnknownFile, kEntryForFile };

// Returns kNoEntry unless the newest entry of `queue` that may have caused `transfer` has the offset -1.
SearchResult search_submission_queue(const DirectTransfer& transfer, FileId file_id, ino_t ring_id,
                                     const SubmissionQueue& queue) {
  std::vector<io_uring_sqe> entries = sort_newest_first(queue);
  std::erase_if(entries, [&](const io_uring_sqe& entry) { return !may_cause_transfer(transfer, entry); });
  if (std::ranges::all_of(entries, has_offset)) return SearchResult::kNoEntry;
  const bool has_explicit_entry = std::ranges::any_of(entries, has_offset);
  std::optional<RegisteredFiles> registered_files;
  const auto source = std::ranges::find_if(entries, [&](const io_uring_sqe& entry) {
    if ((entry.flags & IOSQE_FIXED_FILE) != 0) {
      if (!registered_files) registered_files.emplace(transfer.thread_id, ring_id, file_id);
      if (!registered_files->is_known() && has_explicit_entry) return has_offset(entry);
      return registered_files->may_be_file(entry.fd);
    }
    return get_descriptor_file_id(transfer.thread_id, entry.fd) == file_id &&
           (has_offset(entry) ||
            find_descriptor_position(transfer.thread_id, entry.fd).value_or(UINT64_MAX) <= transfer.offset);
  });
  if (source == entries.end() || has_offset(*source)) return SearchResult::kNoEntry;
  const bool is_file_known =
      (source->flags & IOSQE_FIXED_FILE) == 0 || (registered_files && registered_files->is_known());
  return is_file_known ? SearchResult::kEntryForFile : SearchResult::kEntryForUnknownFile;
}

bool has_mapped_entries(pid_t thread_id, ino_t ring_id) {
  return std::ranges::any_of(list_mappings(thread_id), [&](const Mapping& mapping) {
    return mapping.name.ends_with(kRingMappingName) && mapping.file_id.second == ring_id &&
           mapping.file_offset == IORING_OFF_SQES;
  });
}

SearchResult search_submission_queues(const DirectTransfer& transfer, FileId file_id) {
  SearchResult max_result = SearchResult::kNoEntry;
  for (const auto& [ring_id, queue] : read_submission_queues(transfer.thread_id)) {
    const SearchResult result = search_submission_queue(transfer, file_id, ring_id, queue);
    // After a concurrent munmap, `queue` can be a copy of unrelated memory.
    if (result > max_result && has_mapped_entries(transfer.thread_id, ring_id)) max_result = result;
  }
  return max_result;
}

Task<SearchResult> run_search(KernelCaller& kernel, DirectTransfer transfer, FileId file_id) {
  const std::function<int()> search = [transfer, file_id] {
    return static_cast<int>(search_submission_queues(transfer, file_id));
  };
  co_return static_cast<SearchResult>(co_await kernel.call_as_application(search));
}

bool is_synchronous_transfer(const SystemCall& call, const DirectTransfer& transfer, FileId file_id) {
  const std::optional<int> descriptor =
      call.is_synchronous_read() ? static_cast<int>(call.arguments[0]) : call.find_written_descriptor();
  return descriptor && get_descriptor_file_id(transfer.thread_id, *descriptor) == file_id;
}

// Does not wait for a runnable caller, because the result only saves a search.
bool may_be_asynchronous(const DirectTransfer& transfer) {
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(transfer.thread_id));
  return !call ||
         !(transfer.is_write ? call->find_written_descriptor().has_value() : call->is_synchronous_read());
}

}  // namespace

Task<bool> FilePositionGuard::is_at_outdated_position(EventLoop& loop, KernelCaller& kernel,
                                                      DirectTransfer transfer, bool is_opposite) {
  const bool follows_asynchronous_call = last_call_.may_have_kept_position(transfer.offset);
  if (read_system_call_text(transfer.thread_id).empty()) co_return false;
  const FileId file_id(kernel.get_mount_point().device, transfer.inode_id);
  std::optional<SystemCall> call = co_await find_system_call(loop, transfer.thread_id, kCallDetectionTimeout);
  const auto has_correct_offset = [&](bool may_follow_entry) {
    return call && is_synchronous_transfer(*call, transfer, file_id) &&
           !(may_follow_entry && uses_file_position(*call));
  };
  if (has_correct_offset(follows_asynchronous_call)) co_return false;
  inspects_each_transfer_ |= call && uses_file_position(*call);
  DirectTransfer previous = transfer;
  previous.is_write = transfer.is_write != is_opposite;
  const SearchResult result = co_await run_search(kernel, previous, file_id);
  if (result == SearchResult::kNoEntry) co_return false;
  if (!call) call = co_await find_call_unless_busy(loop, transfer.thread_id, kPreemptedCallerTimeout);
  if (is_opposite && !(call && is_synchronous_transfer(*call, transfer, file_id))) {
    const SearchResult own_result = co_await run_search(kernel, transfer, file_id);
    co_return std::min(result, own_result) == SearchResult::kEntryForFile;
  }
  co_return !has_correct_offset(follows_asynchronous_call && result == SearchResult::kEntryForFile);
}

bool can_guard_file_position(const KernelCaller& kernel, pid_t thread_id) {
  return kernel.advances_file_position() || !read_system_call_text(thread_id).empty();
}

Task<Status> FilePositionGuard::check_transfer(EventLoop& loop, KernelCaller& kernel, DirectTransfer transfer,
                                               FilePositionGuard& opposite) {
  if (transfer.length == 0 || kernel.advances_file_position()) co_return {};
  bool is_repetition = false;
  if (has_failed_ || (begin_ <= transfer.offset && transfer.offset < end_))
    is_repetition = co_await is_at_outdated_position(loop, kernel, transfer, /*is_opposite=*/false);
  if (!is_repetition && !opposite.last_call_.extends_file &&
      opposite.last_call_.may_have_kept_position(transfer.offset))
    is_repetition = co_await opposite.is_at_outdated_position(loop, kernel, transfer, /*is_opposite=*/true);
  has_failed_ |= is_repetition;
  // After EOPNOTSUPP, a library would repeat the call synchronously, at the same wrong position.
  if (is_repetition) {
    co_return make_error(ErrorCode::kIo,
                         "a call would repeat offset {} of inode {}, because the kernel has not advanced the "
                         "file position after an io_uring call with offset -1; use explicit offsets",
                         transfer.offset, transfer.inode_id);
  }
  if (transfer.offset != end_) begin_ = transfer.offset;
  const bool may_continue_call = transfer.offset == end_ && may_fill_request(end_ - last_call_.max_offset, 1);
  // Many programs rewind after their first read.
  const bool is_inspected = end_ == 0 || inspects_each_transfer_;
  last_call_ = {.min_offset = may_continue_call ? last_call_.min_offset : transfer.offset,
                .max_offset = transfer.offset,
                .may_be_asynchronous = !is_inspected || may_be_asynchronous(transfer),
                .extends_file = transfer.extends_file};
  end_ = transfer.offset + transfer.length;
  co_return {};
}

}  // namespace shoal
