#include "fuse/reply_writer.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <future>

#include "fuse/thread_status.h"

namespace shoal {
namespace {

// Keeps the two copies of a reply much cheaper than a wakeup.
constexpr std::size_t kMaxSubmittedSize = 17 * kKiB;
constexpr Duration kFlushTimeout = 30us;
constexpr Duration kPollInterval = 500us;

}  // namespace

void ReplyWriter::record_request(const fuse_in_header& header) {
  flush_reply();
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET || header.opcode == FUSE_INTERRUPT)
    return;
  unanswered_request_ids_.insert(header.unique);
  // A background request, or a caller outside the mount's pid namespace.
  if (header.pid == 0) return;
  if (std::exchange(last_caller_request_, header).pid != header.pid) consecutive_request_count_ = 0;
  consecutive_request_count_ = std::min(consecutive_request_count_ + 1, kMinConsecutiveRequestCount);
}

void ReplyWriter::record_reply(std::uint64_t request_id) {
  flush_reply();
  unanswered_request_ids_.erase(request_id);
}

ssize_t ReplyWriter::write_reply(std::span<const iovec> parts, Duration spin_duration) {
  const auto* header = static_cast<const fuse_out_header*>(parts.front().iov_base);
  record_reply(header->unique);
  const bool is_only_caller = unanswered_request_ids_.empty() &&
                              header->unique == last_caller_request_.unique &&
                              consecutive_request_count_ == kMinConsecutiveRequestCount;
  // TruncationTracker needs the caller to be awake after a SETATTR's reply, and the thread can be preempted
  // inside its write.
  const bool uses_thread = is_only_caller && last_caller_request_.opcode != FUSE_SETATTR &&
                           spin_duration > 0s && header->len <= kMaxSubmittedSize;
  if (uses_thread && thread_.is_polling()) {
    for (const iovec& part : parts)
      unflushed_reply_.append(static_cast<const char*>(part.iov_base), part.iov_len);
    thread_.submit_reply(unflushed_reply_);
    flush_timer_.start(kFlushTimeout, [this] { flush_reply(); });
  }
  const ssize_t written_size = unflushed_reply_.empty()
                                   ? ::writev(descriptor_, parts.data(), static_cast<int>(parts.size()))
                                   : header->len;
  if (uses_thread && written_size > 0)
    thread_.start_polling(static_cast<pid_t>(last_caller_request_.pid), 2 * spin_duration);
  return written_size;
}

ssize_t ReplyWriter::write_blocking_reply(std::span<const iovec> parts) {
  const auto* header = static_cast<const fuse_out_header*>(parts.front().iov_base);
  record_reply(header->unique);
  std::string reply;
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  const auto thread_id = std::make_shared<std::atomic<pid_t>>();
  std::packaged_task<int()> write_task([descriptor = descriptor_, reply = std::move(reply), thread_id] {
    *thread_id = ::gettid();
    return ::write(descriptor, reply.data(), reply.size()) < 0 ? errno : 0;
  });
  std::future<int> error_number = write_task.get_future();
  std::thread(std::move(write_task)).detach();
  while (error_number.wait_for(kPollInterval) != std::future_status::ready) {
    if (*thread_id != 0 && !is_runnable(*thread_id)) return header->len;
  }
  errno = error_number.get();
  return errno == 0 ? ssize_t{header->len} : -1;
}

void ReplyWriter::finish_writes() {
  flush_reply();
  thread_.stop_polling();
}

void ReplyWriter::flush_reply() {
  if (unflushed_reply_.empty()) return;
  flush_timer_.cancel();
  thread_.cancel_reply();
  std::ignore = ::write(descriptor_, unflushed_reply_.data(), unflushed_reply_.size());
  unflushed_reply_.clear();
}

}  // namespace shoal
