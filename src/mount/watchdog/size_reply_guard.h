// Withholds the replies that would be wrong after the watchdog has expired a file's size.
//
// The kernel applies the size from SETATTR and LINK even if it has been raised meanwhile. It discards the
// size from a GETATTR, after which lseek would return the watchdog's. An OPEN with O_APPEND would let an
// append begin at the expired size. Such a request is handled again, without its change.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/fuse.h>

#include <functional>
#include <string>

#include "base/runtime/async.h"
#include "mount/kernel/deadline_writer.h"
#include "mount/watchdog/watchdog.h"

namespace shoal {

class SizeReplyGuard {
 public:
  using RepeatFunction = std::function<void(std::string message)>;

  SizeReplyGuard(EventLoop& loop, const Watchdog& watchdog, int descriptor, RepeatFunction repeat_request)
      : loop_(loop),
        watchdog_(watchdog),
        descriptor_(descriptor),
        repeat_request_(std::move(repeat_request)) {}

  // Call it before the request is handled. Its body follows `header`.
  void record_request(const fuse_in_header* header);
  // Returns no value, and writes nothing, if the reply has no deadline. Otherwise it returns as writev does,
  // with ENOENT for a late reply.
  std::optional<ssize_t> try_write_reply(std::span<const iovec> parts);

 private:
  struct GuardedRequest {
    std::uint64_t node_id = 0;
    pid_t thread_id = 0;
    std::string message;  // The header and the body.
  };

  Task<> repeat_later(std::string message);

  EventLoop& loop_;
  const Watchdog& watchdog_;
  int descriptor_;
  RepeatFunction repeat_request_;
  DeadlineWriter writer_;
  absl::flat_hash_map<std::uint64_t, GuardedRequest> requests_;
  TaskScope repetitions_;
};

}  // namespace shoal
