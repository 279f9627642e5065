// Keeps a mutation from taking effect after its sender has timed out and another request has seen its
// absence.
//
// A mutation carries a deadline on this leader's monotonic clock, which passes before the sender's timeout.
// The leader proposes nothing after its deadline. A proposal that is still uncommitted then delays every
// read, and precedes every later mutation in the log.
#pragma once

#include <set>

#include "base/common/result.h"
#include "base/runtime/event_loop.h"
#include "proto/set_service.pb.h"

namespace shoal {

// Returns the maximum if `request` has no deadline.
MonotonicTime get_deadline(const pb::SetRequest& request);

class RequestDeadlines {
 public:
  // Exists from a request's proposal until it has been applied.
  class Proposal {
   public:
    Proposal(RequestDeadlines& deadlines, MonotonicTime deadline);
    Proposal(const Proposal&) = delete;
    Proposal& operator=(const Proposal&) = delete;
    ~Proposal() { deadlines_.proposed_.erase(position_); }

   private:
    RequestDeadlines& deadlines_;
    std::multiset<MonotonicTime>::iterator position_;
  };

  explicit RequestDeadlines(EventLoop& loop) : loop_(loop), leader_id_(loop.generate_random()) {}

  [[nodiscard]] pb::LeaderTime get_time() const;
  // Fails with kUnavailable if the deadline has passed or is another leader's. A sender that still waits
  // repeats the request with a new one.
  [[nodiscard]] Status check_deadline(const pb::SetRequest& request) const;
  [[nodiscard]] bool has_overdue_proposal() const;

 private:
  EventLoop& loop_;
  std::uint64_t leader_id_;
  std::multiset<MonotonicTime> proposed_;
};

}  // namespace shoal
