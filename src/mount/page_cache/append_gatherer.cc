#include "mount/page_cache/append_gatherer.h"

#include <sys/syscall.h>

#include <algorithm>

#include "client/data/append_limit.h"
#include "mount/procfs/caller_memory.h"
#include "mount/procfs/thread_status.h"
#include "mount/procfs/write_call_count.h"

namespace shoal {
namespace {

// Returns no value on failure, or if the call exceeds kMaxAppendSize.
std::optional<Bytes> read_call_content(pid_t thread_id, const SystemCall& call, std::uint64_t offset,
                                       const std::string& first_part) {
  const std::vector<CallerBuffer> buffers = list_caller_buffers(thread_id, call);
  std::uint64_t length = 0;
  for (const CallerBuffer& buffer : buffers) length += std::min(buffer.length, kMaxAppendSize + 1);
  if (length > kMaxAppendSize) return std::nullopt;
  if (length == first_part.size()) return Bytes(std::string(first_part));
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

bool has_caller_buffers(const SystemCall& call) {
  return call.has_single_buffer() || call.is_vectored_write();
}

// The submitter of an asynchronous write that extends the file stays in its call until the last reply.
bool is_blocked_submission(const KernelWrite& write) {
  if (!write.is_append && !write.arrival.extends_kernel_size) return false;
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(write.thread_id));
  return call && (call->number == SYS_io_submit || call->number == SYS_io_uring_enter);
}

}  // namespace

void AppendGatherer::expect_continuation(const KernelWrite& write, std::uint64_t appended_end) {
  if (write.arrival.end == appended_end) return;
  continuations_[{write.thread_id, write.arrival.end}] = {write.arrival.sequence, appended_end,
                                                          read_write_call_count(write.thread_id)};
}

void AppendGatherer::record_failure(const WriteArrival& arrival) {
  std::erase_if(continuations_,
                [&](const auto& item) { return item.second.previous_sequence == arrival.sequence; });
}

std::multimap<pid_t, std::uint64_t> AppendGatherer::list_gathered_calls() const {
  std::multimap<pid_t, std::uint64_t> calls;
  for (const auto& [key, continuation] : continuations_) {
    if (continuation.appended_end != 0 && continuation.write_call_count)
      calls.emplace(key.first, *continuation.write_call_count);
  }
  return calls;
}

bool AppendGatherer::skip_appended_part(const KernelWrite& write) {
  const auto continuation = continuations_.find({write.thread_id, write.offset});
  if (continuation == continuations_.end()) {
    // Its caller holds the inode's lock, so the earlier calls have ended.
    if (write.arrival.extends_kernel_size) continuations_.clear();
    return false;
  }
  const std::uint64_t appended_end = continuation->second.appended_end;
  if (write.arrival.end > appended_end) return false;
  continuations_.erase(continuation);
  expect_continuation(write, appended_end);
  return true;
}

Task<bool> AppendGatherer::gather_content(KernelCaller& kernel, std::optional<SystemCall> call,
                                          KernelWrite& write) {
  const auto continuation = continuations_.extract({write.thread_id, write.offset});
  if (call && call->has_single_buffer() && call->arguments[2] == write.content.size()) co_return true;
  // No other WRITE of such a call can be gathered either.
  if (call ? !has_caller_buffers(*call) : is_blocked_submission(write)) co_return false;
  expect_continuation(write, 0);
  if (write.is_in_page_cache || !call) co_return false;
  if (continuation) {
    const std::optional<std::uint64_t> previous_count = continuation.mapped().write_call_count;
    if (continuation.mapped().appended_end != 0 || !previous_count ||
        read_write_call_count(write.thread_id) <= previous_count)
      co_return false;
  }

  const auto result = std::make_shared<std::optional<Bytes>>();
  const std::function<int()> read = [result, call = *call, thread_id = write.thread_id, offset = write.offset,
                                     first_part = std::string(write.content.view())] {
    *result = read_call_content(thread_id, call, offset, first_part);
    return 0;
  };
  co_await kernel.call_as_application(read);
  std::optional<Bytes> content = std::move(*result);
  if (!content) co_return false;
  continuations_.erase({write.thread_id, write.arrival.end});
  if (content->size() == write.content.size()) co_return true;
  // A fatal signal can end the call early, so the mount raises the size itself.
  write.arrival.extends_kernel_size = false;
  expect_continuation(write, write.offset + content->size());
  write.content = *std::move(content);
  co_return true;
}

}  // namespace shoal
