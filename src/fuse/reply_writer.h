// Writes replies to the kernel, through a ReplyThread while one thread makes all requests, one at a time.
//
// The ReplyThread can be starved, so the event loop writes each of its replies again: before the next request
// is handled, and at the latest after a short timeout. The kernel refuses whichever copy comes second.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <linux/fuse.h>
#include <sys/uio.h>

#include <span>
#include <string>

#include "fuse/reply_thread.h"
#include "runtime/event_loop.h"

namespace shoal {

class ReplyWriter {
 public:
  static constexpr int kMinConsecutiveRequestCount = 32;

  ReplyWriter(EventLoop& loop, int descriptor)
      : descriptor_(descriptor), flush_timer_(loop), thread_(descriptor) {}

  // Call it before the request is handled.
  void record_request(const fuse_in_header& header);
  // Call it before a reply that another object may write. The functions below also call it.
  void record_reply(std::uint64_t request_id);
  // Returns as writev does; a reply that is passed to the thread counts as written. `spin_duration` is the
  // event loop's current one. If it is 0, the thread is not used.
  ssize_t write_reply(std::span<const iovec> parts, Duration spin_duration);
  // For a direct READ whose buffer may be in a mapping of this mount. After copying an asynchronous one's
  // reply, the kernel locks those pages, which can wait for their writeback. So another thread writes the
  // reply, and this returns once that thread has finished or sleeps. No writeback can overtake the copy; see
  // read_buffer.h.
  ssize_t write_blocking_reply(std::span<const iovec> parts);
  // Call it after the last reply. Then close the descriptor, and then destroy this object.
  void finish_writes();

 private:
  void flush_reply();

  const int descriptor_;
  absl::flat_hash_set<std::uint64_t> unanswered_request_ids_;
  fuse_in_header last_caller_request_ = {};
  int consecutive_request_count_ = 0;  // Of that request's caller.
  std::string unflushed_reply_;
  Timer flush_timer_;
  ReplyThread thread_;
};

}  // namespace shoal
