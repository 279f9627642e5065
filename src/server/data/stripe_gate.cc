#include "server/data/stripe_gate.h"

#include "protocol/protocol_limits.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"

namespace shoal {

std::optional<StripeAccess> find_stripe_access(const pb::SetRequest& request,
                                               const std::vector<Bytes>& payloads) {
  if (request.reserve_chunks().purpose() == pb::ReserveChunks::PURPOSE_HOLE) return StripeAccess::kHole;
  if (request.reserve_chunks().purpose() == pb::ReserveChunks::PURPOSE_WRITE ||
      request.set_attributes().has_size() ||
      is_extension(request.write_inode(), payloads.empty() ? 0 : payloads.front().size())) {
    return StripeAccess::kWrite;
  }
  return std::nullopt;
}

bool StripeGate::has_conflicting_open_writes(InodeId inode_id, StripeAccess access) {
  const Result<pb::Inode> inode = get_inode(context_.state, inode_id);
  if (!inode || !inode->attributes().stripes().has_open_writes()) return false;
  const bool has_only_holes = inode->attributes().stripes().open_writes().max_chunk_count() == 0;
  return access != (has_only_holes ? StripeAccess::kHole : StripeAccess::kWrite);
}

Task<> StripeGate::wait_for_access(InodeId inode_id, StripeAccess access, RecordQueues::Ticket& ticket) {
  ticket.join_queue(make_inode_key(inode_id), 0, {.group = static_cast<int>(access), .capacity = SIZE_MAX});
  if (ticket.is_waiting()) co_await ticket.wait_for_turn(kMaxQueueWait - kOpenWriteGracePeriod);
  const MonotonicTime deadline = open_writes_.get_grace_deadline(inode_id);
  while (context_.loop.now() < deadline && has_conflicting_open_writes(inode_id, access))
    co_await context_.command_applied.wait_for(deadline - context_.loop.now());
}

}  // namespace shoal
