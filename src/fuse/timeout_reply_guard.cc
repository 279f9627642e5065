#include "fuse/timeout_reply_guard.h"

#include <linux/fuse.h>

#include <utility>

namespace shoal {

std::optional<ssize_t> TimeoutReplyGuard::try_write_reply(int descriptor, std::span<iovec> parts) {
  const std::optional<MonotonicTime> deadline = std::exchange(deadline_, std::nullopt);
  if (!deadline) return std::nullopt;
  if (const std::optional<ssize_t> size = writer_.write_before(*deadline, descriptor, parts)) return size;
  const iovec& body = parts.back();
  if (body.iov_len == sizeof(fuse_entry_out)) {
    auto* entry = static_cast<fuse_entry_out*>(body.iov_base);
    entry->entry_valid = entry->entry_valid_nsec = 0;
  } else {
    auto* attributes = static_cast<fuse_attr_out*>(body.iov_base);
    attributes->attr_valid = attributes->attr_valid_nsec = 0;
  }
  return std::nullopt;
}

}  // namespace shoal
