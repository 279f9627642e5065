// Maps names, inodes and chunks to slots. These functions and constants are part of the disk format.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/common/result.h"
#include "base/common/units.h"
#include "proto/namespace.pb.h"

namespace shoal {

using Slot = std::uint32_t;
using SetId = std::uint32_t;
using InodeId = std::uint64_t;    // The slot in the top 16 bits, a counter in the rest.
using Timestamp = std::uint64_t;  // A value of a set's logical clock.
using ChunkIndex = std::uint32_t;

constexpr Slot kSlotCount = 65536;
constexpr int kSlotShift = 48;
constexpr SetId kNoSet = 0;
constexpr InodeId kRootInodeId = 1;
constexpr std::size_t kMaxNameLength = 255;
constexpr std::size_t kMaxSymlinkLength = 4095;
constexpr std::uint64_t kChunkSize = kMiB;
constexpr std::uint64_t kMaxFileSize = kChunkSize << 30;

// Returns the slot of an inode id or a hash.
constexpr Slot get_slot(std::uint64_t id_or_hash) { return id_or_hash >> kSlotShift; }
constexpr std::uint64_t get_first_hash(Slot slot) { return std::uint64_t{slot} << kSlotShift; }

// Returns NAME for NAME.tmp and the like, and for .NAME.XXXXXX as rsync makes it.
std::string_view strip_temporary_affixes(std::string_view name);
// A temporary name of a common pattern gets the slot of its final name, so that its rename is one commit.
std::uint64_t hash_name(InodeId directory_id, std::string_view name);
Slot get_entry_slot(const pb::EntryName& name);
Slot get_chunk_slot(InodeId inode_id, ChunkIndex chunk_index);
Slot get_step_slot(const pb::Step& step);

// Returns the entry that `step` changes, or null if it changes an inode.
const pb::EntryName* find_entry_name(const pb::Step& step);
// As find_entry_name, which returns only a name that `step` changes.
const pb::EntryName* find_locked_name(const pb::Step& step);
// True for a step that changes nothing, and only excludes other changes.
inline bool is_hold_step(const pb::Step& step) { return step.has_hold_parent() || step.has_hold_entry(); }

// Accepts 1 to kMaxNameLength bytes other than '/' and NUL, except "." and "..".
Status validate_name(std::string_view name);

}  // namespace shoal
