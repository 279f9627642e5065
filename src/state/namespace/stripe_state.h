// The state of a file's later chunks that its inode holds: reservations, open writes, truncations and fences.
//
// Invariant: whatever raises the data epoch while a chunk write of the old epoch may be in flight also
// records a fence. Such a write is ordered before the fence if it reaches its chunk first, and is refused
// otherwise. No reader can tell, because it applies the fence to a chunk before it reads it.
#pragma once

#include <cstdint>

#include "state/namespace/set_state.h"

namespace shoal {

// These change `attributes`, which the caller saves.
void add_reservation(pb::Inode& inode, Interval chunk_indexes);
// Copies Inode.unlinked_at to the inode's StripeState, if it has one.
void copy_unlink_time(pb::Inode& inode);
// Hides the bytes from `size` on in every later chunk, and fences the open writes.
Status truncate_stripes(SetState& state, pb::Attributes& attributes, std::uint64_t size);
// Ends one open write of the current epoch, whose size has been published.
Status close_write(SetState& state, pb::Attributes& attributes);
// While an append is pending, a kTruncated record lets the leader find and expire it.
void set_append_pending(SetState& state, pb::Attributes& attributes, bool is_pending);

// Returns the attributes in `outcome`, and for a fenced write the file size at its fence as the offset.
Status reserve_chunks(SetState& state, const pb::ReserveChunks& request, pb::Outcome& outcome);

// Fences the writes to every chunk, which a fenced write lease may have left in flight. Changes `attributes`.
void fence_leased_writes(pb::Attributes& attributes);
// Fences the open writes or the append that `request` names, whose clients are presumed dead.
Status expire_open_writes(SetState& state, const pb::ExpireOpenWrites& request);
// Fences the writes to every chunk after a lock has expired.
Status fence_chunk_writes(SetState& state, InodeId inode_id);
// True from fence_chunk_writes until every chunk refuses the fenced writes.
Result<bool> is_being_fenced(SetState& state, InodeId inode_id);
// Forgets the truncations and the fence that every chunk has applied.
Status finish_truncation(SetState& state, const pb::FinishTruncation& request);

// A fenced epoch stays listed until its writers have learnt of the fence. A further one drops the oldest.
constexpr int kMaxFencedEpochCount = 256;

// Truncations to increasing sizes stay in the inode until every chunk has applied them, which a failed set
// delays.
constexpr int kMaxPendingTruncationCount = 4096;
// True if `request` would exceed kMaxPendingTruncationCount, and so must wait.
Result<bool> has_truncation_backlog(SetState& state, const pb::SetAttributes& request);

// Sets is_suspect. The chunks of a lost history then accept writes, and lose their bytes beyond the size.
Status mark_suspect(SetState& state, pb::Inode& inode, const pb::MarkSuspect& request);
void accept_content(pb::Inode& inode);
// As get_regular_file, but fails with kIo for Inode.has_placeholder_byte: a write would make that byte
// content.
Result<pb::Inode> get_writable_file(SetState& state, InodeId inode_id);

}  // namespace shoal
