// The disk space that one log entry takes, and its class, which decides how much of the reserve it may use.
#pragma once

#include <optional>
#include <span>

#include "state/namespace/set_state.h"

namespace shoal {

// space_budget.cc has the limits of each class.
enum class SpaceClass : std::uint8_t {
  kNewData,
  kRewrite,         // Replaces records by others of about their size.
  kWriteback,       // Its refusal loses stores to a mapping that have already succeeded.
  kChunkCopy,       // Replaces at least as much live data.
  kPartialRemoval,  // Frees less than it copies.
  kPartialUnlink,   // As kPartialRemoval, but a limited amount is admitted without free space.
  kRemoval,         // May be delayed, but is never refused.
  kCompletion,      // Ends work that was admitted, or collects garbage. It is charged, but never delayed.
};

struct SpaceCost {
  SpaceClass space_class = SpaceClass::kCompletion;
  std::int64_t data_bytes = 0;  // Of content, and of new records.
  // A change writes whole records again, extended attributes included. The index keeps both copies until a
  // compaction.
  std::int64_t record_bytes = 0;
  std::int64_t growth_bytes = 0;  // Of a class that may use the reserve: the bytes that only a removal frees.
  // If set, later writebacks must fit too, with this much growth. It is not reserved.
  std::optional<std::int64_t> hole_bytes;
};

struct SpaceContext {
  SetState& state;
  std::span<const Bytes> payloads;
};

// Reads no state.
std::int64_t estimate_data_bytes(const pb::SetRequest& request, std::span<const Bytes> payloads);
// Charges `command` its data and the stored size of its read set, as its descriptor adjusts them. Omits a
// record that cannot be read.
SpaceCost estimate_space_cost(const pb::SetCommand& command, const SpaceContext& context);

// For a request with a payload.
ChunkId get_written_chunk(const pb::SetRequest& request);

// The rest are for Operation::classify_space.
void classify_as_new_data(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost);
void classify_steps(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost);
// For a request whose payload starts at `offset` of its chunk.
void classify_write(const pb::SetRequest& request, std::uint32_t offset, const SpaceContext& context,
                    SpaceCost& cost);
// For a change of an existing lease or watch. Those of many large records could fill a disk. They are refused
// only when no writeback would be admitted either.
SpaceClass classify_lease_change(const SpaceCost& cost);
// For a change that frees `freed_size` of the content or the record of `inode`.
SpaceClass classify_shrinking(const pb::Inode& inode, std::uint64_t freed_size);
// For a hole at the bytes [begin, end).
SpaceClass classify_hole(SetState& state, InodeId inode_id, std::uint64_t begin, std::uint64_t end);

}  // namespace shoal
