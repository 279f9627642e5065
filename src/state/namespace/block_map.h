// Which blocks of a regular file hold data, for st_blocks, SEEK_DATA and SEEK_HOLE. The range that starts at
// block 0 is in the inode, so a dense file has no other record. Each further range is a kBlockRange record.
//
// Invariants:
// - Every byte that a reader can see outside the map is zero. So a block is added before its data becomes
//   visible, and removed after its data is gone.
// - Ranges neither overlap nor touch.
// - The records from stale_end_block on are no part of the map, and no block is added while they exist.
//
// The functions that take mutable `attributes` leave it to the caller to save them. All but create_block_map
// have no effect on a file without a map.
#pragma once

#include <cstdint>

#include "state/namespace/set_state.h"

namespace shoal {

// One command merges or removes about this many ranges at most.
constexpr std::size_t kMaxChangedRangeCount = 1024;

// Call it before changing the size or the reservations, which stand for the map until it exists.
Status create_block_map(SetState& state, pb::Attributes& attributes);

// Adds every block that the bytes [begin, end) overlap.
Status add_blocks(SetState& state, pb::Attributes& attributes, std::uint64_t begin, std::uint64_t end);
// Removes every block whose bytes below the file size all lie in [begin, end).
Status remove_blocks(SetState& state, pb::Attributes& attributes, std::uint64_t begin, std::uint64_t end);

// Returns by how much add_blocks would raise count_data_blocks. It may overestimate that beyond
// kMaxChangedRangeCount ranges.
Result<std::uint64_t> count_added_data_blocks(SetState& state, const pb::Attributes& attributes,
                                              std::uint64_t begin, std::uint64_t end);

// Bounds the work of a following add_blocks. If [begin, end) has too many ranges for one
// command, merges some of them, saves `inode` and fails with kBlocked, on which the leader proposes again.
Status limit_range_count(SetState& state, pb::Inode& inode, std::uint64_t begin, std::uint64_t end);
// The same for a truncation to `size`, but its steps before kBlocked change no range. They count the ranges
// that stay, so that the last step can make all others stale at once. The caller must then truncate the file.
Status limit_truncated_range_count(SetState& state, pb::Inode& inode, std::uint64_t size);
// Must succeed before add_blocks. Removes stale records, and fails with kBlocked if some remain.
Status remove_stale_ranges(SetState& state, pb::Inode& inode);
// Removes records of a removed file. Returns false if some may remain.
Result<bool> remove_block_ranges(SetState& state, InodeId inode_id);

// Puts the data ranges below the file size, and the file's attributes, into `response`.
Status list_data_ranges(SetState& state, const pb::ListDataRanges& request, pb::SetResponse& response);

}  // namespace shoal
