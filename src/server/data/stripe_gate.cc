#include "server/data/stripe_gate.h"

#include "protocol/protocol_limits.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

constexpr Duration kOpenWriteGracePeriod = 500ms;

}  // namespace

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
  // A writer that has returned after a fence needs more than the grace period.
  const MonotonicTime deadline =
      std::max(context_.loop.now() + kOpenWriteGracePeriod,
               open_writes_.get_last_repetition(inode_id).start_time + kOpenWriteTimeout);
  while (context_.loop.now() < deadline && has_conflicting_open_writes(inode_id, access))
    co_await context_.command_applied.wait_for(deadline - context_.loop.now());
}

}  // namespace shoal
