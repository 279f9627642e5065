// File content. The first chunk lives in the inode; later chunks live in the slots that they hash to.
//
// A writer reserves later chunks in the inode, writes them under the inode's data epoch, and then raises the
// size, which fails if the epoch has changed. Resizing raises the epoch and records a truncation. That hides
// old bytes at once; the leader removes them from the chunks afterwards.
#pragma once

#include <cstdint>

#include "namespace/set_state.h"

namespace shoal {

// Each takes the size of the command's payload, and returns the inode's attributes in `outcome`.
// They fail with kFragmented, and change nothing, if the chunk must be defragmented first.
Status write_inode(SetState& state, const pb::WriteInode& request, std::uint32_t payload_size,
                   pb::Outcome& outcome);
Status append_to_file(SetState& state, const pb::Append& request, std::uint32_t payload_size,
                      pb::Outcome& outcome);
Status write_chunk(SetState& state, const pb::WriteChunk& request, std::uint32_t payload_size);

Status reserve_chunks(SetState& state, const pb::ReserveChunks& request, pb::Outcome& outcome);
void trim_chunks(SetState& state, const pb::TrimChunks& request);
void finish_truncation(SetState& state, const pb::FinishTruncation& request);
void defragment_chunk(SetState& state, const pb::DefragmentChunk& request);

// Raises the data epoch, so that no write to a later chunk that is in progress can be published. Such a write
// can still change a chunk in place until the leader has raised the epoch of every chunk too.
void fence_chunk_writes(SetState& state, InodeId inode_id);
// True from fence_chunk_writes until every chunk refuses the fenced writes.
bool is_being_fenced(SetState& state, InodeId inode_id);
// Changes `inode`, which the caller saves.
void resize_file(SetState& state, pb::Inode& inode, std::uint64_t size);
// Removes the inode and its first chunk, and leaves a kTruncated record if it has later chunks.
void remove_file(SetState& state, pb::Inode inode);

// Returns a chunk with any index, if it has a record.
std::optional<pb::Chunk> find_chunk(SetState& state, InodeId inode_id, ChunkIndex chunk_index);

}  // namespace shoal
