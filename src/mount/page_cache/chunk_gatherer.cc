#include "mount/page_cache/chunk_gatherer.h"

#include "base/common/bulk_memory.h"
#include "mount/procfs/call_segments.h"
#include "mount/procfs/caller_memory.h"
#include "mount/procfs/thread_status.h"
#include "mount/procfs/write_call_count.h"
#include "protocol/chunk_range.h"

namespace shoal {
namespace {

// Returns the bytes that `call` writes from `offset` to `end`, if it writes
// `preceding_content` before them. Otherwise returns none.
std::string read_rest_of_call(pid_t thread_id, const SystemCall& call, std::uint64_t offset,
                              std::uint64_t end, std::string_view preceding_content) {
  const std::uint64_t begin = offset - preceding_content.size();
  const std::vector<CallSegment> segments = list_call_segments(thread_id, call, begin, end - begin);
  std::string content(segments.empty() ? 0 : segments.back().content_offset + segments.back().length, '\0');
  if (content.size() <= preceding_content.size() || segments.front().content_offset != 0) return {};
  for (const CallSegment& segment : segments) {
    const auto destination = std::span(content).subspan(segment.content_offset, segment.length);
    if (read_caller_memory(thread_id, segment.address, std::as_writable_bytes(destination)) != segment.length)
      return {};
  }
  if (!content.starts_with(preceding_content)) return {};
  // The kernel shortens the call to RLIMIT_FSIZE.
  return content.substr(preceding_content.size(), std::max(read_file_size_limit(thread_id), offset) - offset);
}

}  // namespace

// The first and last page of each buffer can be partial, but a request ends at a page's end or a buffer's.
bool may_fill_request(std::uint64_t length, std::uint64_t buffer_count) {
  return length + (2 * buffer_count - 1) * kLeasedPageSize > kChunkSize;
}

std::size_t ChunkGatherer::remove_written_prefix(KernelWrite& write) {
  const std::size_t length = std::min(gathered_.content.size(), write.content.size());
  if (length == 0 || write.thread_id != gathered_.thread_id || write.offset != gathered_.offset ||
      !write.content.view().starts_with(gathered_.content.view().substr(0, length)) ||
      read_write_call_count(write.thread_id) != gathered_.write_call_count)
    return 0;
  gathered_.offset = write.offset += length;
  gathered_.content = gathered_.content.slice(length, SIZE_MAX);
  write.content = write.content.slice(length, SIZE_MAX);
  if (gathered_.content.empty()) gathered_ = {};
  return length;
}

std::optional<std::pair<pid_t, std::uint64_t>> ChunkGatherer::find_gathered_call() const {
  if (gathered_.content.empty()) return std::nullopt;
  return std::pair(gathered_.thread_id, gathered_.write_call_count);
}

bool ChunkGatherer::may_need_gathering(const KernelWrite& write) {
  return !write.is_in_page_cache && write.arrival.end - write.arrival.offset >= kMinSplitRequestLength &&
         write.arrival.end % kChunkSize != 0 && write.arrival.end < kMaxFileSize;
}

Task<> ChunkGatherer::gather_content(KernelCaller& kernel, SystemCall call, KernelWrite& write) {
  // The content of an earlier attempt for this WRITE was not written.
  if (gathered_.thread_id == write.thread_id && gathered_.offset == write.arrival.end) gathered_ = {};
  const std::uint64_t request_length = write.arrival.end - write.arrival.offset;
  const bool may_be_full = may_fill_request(request_length, call.is_vectored_write() ? call.arguments[2] : 1);
  const bool may_have_more =
      call.has_single_buffer() ? call.arguments[2] > request_length : call.is_vectored_write();
  if (!may_have_more || !may_need_gathering(write) || !may_be_full) co_return;
  const std::uint64_t end = get_chunk_start(get_chunk_index(write.arrival.end) + 1);

  const auto rest = std::make_shared<std::string>();
  const std::size_t compared_length = std::min<std::size_t>(write.content.size(), kMinSplitRequestLength);
  const std::function<int()> read =
      [rest, call, end, thread_id = write.thread_id, offset = write.arrival.end,
       preceding_content = std::string(write.content.view().substr(write.content.size() - compared_length))] {
        *rest = read_rest_of_call(thread_id, call, offset, end, preceding_content);
        return 0;
      };
  co_await kernel.call_as_application(read);
  const std::optional<std::uint64_t> call_count =
      rest->empty() ? std::nullopt : read_write_call_count(write.thread_id);
  if (!call_count) co_return;
  gathered_ = {write.thread_id, *call_count, write.arrival.end, Bytes(std::move(*rest))};
  write.content = concatenate({write.content, gathered_.content});
  // A fatal signal can end the call early, so the mount raises the size itself.
  write.arrival.extends_kernel_size = false;
}

}  // namespace shoal
