// The replies that may have lowered the kernel's size, and whose application no own thread can confirm.
// Until such a reply's caller has returned, it can zero or remove cached content beyond that size.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

namespace shoal {

class LoweringReplies {
 public:
  void add_reply(pid_t thread_id, std::uint64_t size);
  // A thread that sends a request has applied its earlier replies.
  void record_request(pid_t thread_id);
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  // The replies up to `max_sequence` must have woken their threads.
  void remove_applied_replies(std::uint64_t max_sequence);
  [[nodiscard]] bool has_size_below(std::uint64_t end) const;

 private:
  struct Reply {
    std::uint64_t size = UINT64_MAX;
    std::uint64_t sequence = 0;
  };

  std::map<pid_t, Reply> replies_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace shoal
