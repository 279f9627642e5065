// Reads of attributes and content that several operations share. The caller has waited until nothing blocks
// the request, and has not suspended since.
#pragma once

#include "routing/router.h"
#include "state/namespace/read_set.h"
#include "state/namespace/set_state.h"

namespace shoal {

// False if reading the inode would have to wait or go to another set.
bool is_settled_inode(const SetState& state, InodeId inode_id, std::uint64_t reader_id = 0);
// Returns no value unless is_settled_inode.
Result<std::optional<pb::Attributes>> find_settled_attributes(SetState& state, InodeId inode_id,
                                                              std::uint64_t reader_id = 0);
// Adds the keys that read_attributes reads besides the inode.
void add_attribute_reads(const SetState& state, InodeId inode_id, ReadSet& reads);
Status read_attributes(SetState& state, InodeId inode_id, pb::Outcome& outcome);

Task<Status> read_chunk(SetState& state, const pb::ReadChunk& request, SetReply& reply);
// As read_chunk, for a record that the caller has read without suspending since.
Task<Status> read_extents(Store& store, const pb::Chunk& chunk, const pb::ReadChunk& request,
                          SetReply& reply);
// Appends one payload for each range. Blobs are immutable, so any member may call it.
Task<Status> read_blobs(Store& store, const pb::BlobRangeList& blobs, std::vector<Bytes>& payloads);

}  // namespace shoal
