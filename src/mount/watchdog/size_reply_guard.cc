#include "mount/watchdog/size_reply_guard.h"

#include <fcntl.h>

#include <cerrno>

#include "client/cache/file_cache.h"
#include "mount/kernel/kernel_caller.h"

namespace shoal {
namespace {

// The caller has at least this long to apply a reply before the size expires.
constexpr Duration kReplyMargin = 100ms;

}  // namespace

void SizeReplyGuard::record_request(const fuse_in_header* header) {
  const void* body = header + 1;
  GuardedRequest request{.node_id = header->nodeid, .thread_id = static_cast<pid_t>(header->pid)};
  switch (header->opcode) {
    case FUSE_GETATTR:
      // Without a handle, the caller uses the reply's size and not the inode's.
      if ((static_cast<const fuse_getattr_in*>(body)->getattr_flags & FUSE_GETATTR_FH) == 0) return;
      break;
    case FUSE_LINK:
      request.node_id = static_cast<const fuse_link_in*>(body)->oldnodeid;
      break;
    case FUSE_OPEN:
      if (const std::uint32_t flags = static_cast<const fuse_open_in*>(body)->flags;
          (flags & O_APPEND) == 0 || (flags & O_ACCMODE) == O_RDONLY)
        return;
      break;
    case FUSE_SETATTR:
      break;
    default:
      return;
  }
  request.message.assign(reinterpret_cast<const char*>(header), header->len);
  requests_[header->unique] = std::move(request);
}

std::optional<ssize_t> SizeReplyGuard::try_write_reply(std::span<const iovec> parts) {
  const auto* header = static_cast<const fuse_out_header*>(parts.front().iov_base);
  auto entry = requests_.extract(header->unique);
  if (!entry || header->error != 0) return std::nullopt;
  const GuardedRequest& request = entry.mapped();
  const MonotonicTime expiry_time = watchdog_.get_expiry_time(request.node_id);
  if (expiry_time == MonotonicTime::max() || KernelCaller::is_own_thread(request.thread_id))
    return std::nullopt;
  if (const auto size =
          writer_.write_before(expiry_time + kSizeGracePeriod - kReplyMargin, descriptor_, parts))
    return size;
  repetitions_.spawn(repeat_later(request.message));
  errno = ENOENT;
  return -1;
}

Task<> SizeReplyGuard::repeat_later(std::string message) {
  co_await sleep_for(loop_, 1ms);  // libfuse is still sending the first reply.
  record_request(reinterpret_cast<const fuse_in_header*>(message.data()));
  repeat_request_(std::move(message));
}

}  // namespace shoal
