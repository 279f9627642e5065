// File content. The first chunk lives in the inode; later chunks live in the slots that they hash to.
//
// A writer reserves later chunks in the inode, writes them under the inode's data epoch, and then raises the
// size, which fails if the epoch has changed. Resizing raises the epoch and records a truncation. That hides
// old bytes at once; the leader removes them from the chunks afterwards. Bytes below the file size take
// effect when they reach their chunk, and are never written again; stripe_state.h says how they are ordered.
#pragma once

#include <cstdint>

#include "state/namespace/set_state.h"

namespace shoal {

// True if `request` only raises the size, as for fallocate.
inline bool is_extension(const pb::WriteInode& request, std::size_t payload_size) {
  return request.end() != 0 && !request.has_data_epoch() && payload_size == 0;
}

// Each takes the size of the command's payload, and returns the inode's attributes in `outcome`.
// They fail with kFragmented, and change nothing, if the chunk must be defragmented first.
Status write_inode(SetState& state, const pb::WriteInode& request, std::uint32_t payload_size,
                   pb::Outcome& outcome);
// Fails with kStalePlan if the payload does not fit in the first chunk.
Status append_to_file(SetState& state, const pb::Append& request, std::uint32_t payload_size,
                      pb::Outcome& outcome);
// Fails with kStalePlan unless the file ends at the staged content, and that is still valid.
Status publish_append(SetState& state, const pb::Append& request, const pb::StagedAppend& staged,
                      std::uint32_t payload_size, pb::Outcome& outcome);
Status write_chunk(SetState& state, const pb::WriteChunk& request, std::uint32_t payload_size);

Status trim_chunks(SetState& state, const pb::TrimChunks& request, const SlotSet& slots);
Status defragment_chunk(SetState& state, const pb::DefragmentChunk& request, std::uint32_t payload_size);

// Changes `inode`, which the caller saves.
Status resize_file(SetState& state, pb::Inode& inode, std::uint64_t size);
// Removes the inode and its first chunk, and leaves a kTruncated record if it has later chunks.
Status remove_file(SetState& state, pb::Inode inode);

// Returns a chunk with any index, if it has a record.
Result<std::optional<pb::Chunk>> find_chunk(SetState& state, InodeId inode_id, ChunkIndex chunk_index);
// Returns the key of the record that find_chunk reads.
std::string make_extent_list_key(ChunkId chunk_id);

}  // namespace shoal
