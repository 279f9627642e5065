#include "fuse/append_gatherer.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "client/append_limit.h"
#include "fuse/caller_memory.h"
#include "fuse/thread_status.h"

namespace shoal {
namespace {

// prlimit would need CAP_SYS_RESOURCE for another user's process.
std::uint64_t read_file_size_limit(pid_t thread_id) {
  constexpr std::string_view kLabel = "Max file size";
  std::ifstream limits(make_thread_file_path(thread_id, "limits"));
  for (std::string line; std::getline(limits, line);) {
    if (!line.starts_with(kLabel)) continue;
    std::uint64_t limit = 0;
    return std::istringstream(line.substr(kLabel.size())) >> limit ? limit : UINT64_MAX;
  }
  return 0;
}

// Returns no value on failure, and `first_part` if that is the whole call or the call exceeds kMaxAppendSize.
std::optional<Bytes> read_call_content(pid_t thread_id, const SystemCall& call, std::uint64_t offset,
                                       const std::string& first_part) {
  const std::vector<CallerBuffer> buffers = list_caller_buffers(thread_id, call);
  std::uint64_t length = 0;
  for (const CallerBuffer& buffer : buffers) length += std::min(buffer.length, kMaxAppendSize + 1);
  if (length == first_part.size() || length > kMaxAppendSize) return Bytes(std::string(first_part));
  // The kernel shortens the call to RLIMIT_FSIZE.
  std::string content(std::clamp(read_file_size_limit(thread_id), offset, offset + length) - offset, '\0');
  std::span<std::byte> remaining = std::as_writable_bytes(std::span(content));
  for (const CallerBuffer& buffer : buffers) {
    const std::size_t size = std::min(buffer.length, remaining.size());
    if (read_caller_memory(thread_id, buffer.address, remaining.first(size)) != size) return std::nullopt;
    remaining = remaining.subspan(size);
  }
  if (!content.starts_with(first_part)) return std::nullopt;
  return Bytes(std::move(content));
}

}  // namespace

bool AppendGatherer::skip_appended_part(const KernelWrite& write) {
  if (continuation_ && (continuation_->thread_id != write.thread_id || continuation_->offset != write.offset))
    continuation_.reset();
  if (!continuation_ || write.arrival.end > continuation_->appended_end) return false;
  continuation_->offset = write.arrival.end;
  if (write.arrival.end == continuation_->appended_end) continuation_.reset();
  return true;
}

Task<> AppendGatherer::gather_content(KernelCaller& kernel, std::optional<SystemCall> call,
                                      KernelWrite& write) {
  if (call && call->has_single_buffer() && call->arguments[2] == write.content.size()) {
    continuation_.reset();
    co_return;
  }
  const bool may_continue_call = continuation_.has_value();
  continuation_ = Continuation{.thread_id = write.thread_id, .offset = write.arrival.end};
  if (may_continue_call || write.is_in_page_cache || !call ||
      !(call->has_single_buffer() || call->is_vectored_write()))
    co_return;

  const auto result = std::make_shared<std::optional<Bytes>>();
  const std::function<int()> read = [result, call = *call, thread_id = write.thread_id, offset = write.offset,
                                     first_part = std::string(write.content.view())] {
    *result = read_call_content(thread_id, call, offset, first_part);
    return 0;
  };
  co_await kernel.call_as_application(read);
  std::optional<Bytes> content = std::move(*result);
  if (!content) co_return;
  continuation_.reset();
  if (content->size() == write.content.size()) co_return;
  // A fatal signal can end the call early, so the mount raises the size itself.
  write.arrival.extends_kernel_size = false;
  continuation_ = Continuation{write.thread_id, write.arrival.end, write.offset + content->size()};
  write.content = *std::move(content);
}

}  // namespace shoal
