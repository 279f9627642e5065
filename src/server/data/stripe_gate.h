// Lets the writes, holes and appends to a file's later chunks take turns. The state machine is correct in any
// order, but there they cancel one another, so a stream of one kind would starve the others.
// Every wait is bounded, after which the caller proceeds and a silent client is fenced.
#pragma once

#include <optional>

#include "server/admission/record_queues.h"
#include "server/data/open_write_deadlines.h"
#include "server/service/leader_context.h"

namespace shoal {

// A change of the size counts as a write.
enum class StripeAccess : std::uint8_t { kWrite, kHole, kAppend };

// Returns no value for an append, and for a request that must not wait: one that ends an access.
std::optional<StripeAccess> find_stripe_access(const pb::SetRequest& request,
                                               const std::vector<Bytes>& payloads);

class StripeGate {
 public:
  StripeGate(LeaderContext& context, const OpenWriteDeadlines& open_writes)
      : context_(context), open_writes_(open_writes), queues_(context.loop) {}

  RecordQueues::Ticket make_ticket() { return RecordQueues::Ticket(queues_); }
  // Keep `ticket` until the reservation or the new size has been applied, or the append has ended.
  Task<> wait_for_access(InodeId inode_id, StripeAccess access, RecordQueues::Ticket& ticket);

 private:
  bool has_conflicting_open_writes(InodeId inode_id, StripeAccess access);

  LeaderContext& context_;
  const OpenWriteDeadlines& open_writes_;
  RecordQueues queues_;
};

}  // namespace shoal
