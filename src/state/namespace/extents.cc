#include "state/namespace/extents.h"

#include <algorithm>

#include "base/common/hash.h"

namespace shoal {
namespace {

// Leaves at most half of kMaxExtentCount extents in a defragmented chunk.
constexpr std::uint32_t kMinHoleSize = 2 * kChunkSize / kMaxExtentCount;
constexpr std::size_t kMaxCompactionCandidateCount = 16384;

std::uint32_t get_end(const pb::Extent& extent) { return extent.offset() + extent.length(); }

// Returns the part of `extent` within `range`, which must overlap it.
pb::Extent slice_extent(pb::Extent extent, Interval range) {
  const std::uint32_t begin = std::max(extent.offset(), range.begin);
  extent.set_length(std::min(get_end(extent), range.end) - begin);
  extent.set_blob_offset(extent.blob_offset() + begin - extent.offset());
  extent.set_offset(begin);
  return extent;
}

// Returns the range from the first extent to the last. Requires one extent.
Interval get_extent_span(const pb::Chunk& chunk) {
  return {chunk.extents(0).offset(), get_end(*chunk.extents().rbegin())};
}

void add_compaction_candidate(SetState& state, ChunkId chunk_id) {
  if (state.compaction_candidates.size() < kMaxCompactionCandidateCount) {
    state.compaction_candidates[chunk_id] = state.get_clock();
  } else {
    state.has_unlisted_compaction_candidates = true;
  }
}

}  // namespace

Slot get_chunk_slot(ChunkId chunk_id) { return get_chunk_slot(chunk_id.first, chunk_id.second); }

void clear_range(SetState& state, ChunkId chunk_id, pb::Chunk& chunk, Interval range) {
  if (range.begin >= range.end || chunk.extents().empty() || get_extent_span(chunk).end <= range.begin)
    return;
  google::protobuf::RepeatedPtrField<pb::Extent> remaining;
  absl::btree_set<std::uint64_t> unused_blob_ids;
  for (const pb::Extent& extent : chunk.extents()) {
    if (extent.offset() < range.begin) remaining.Add(slice_extent(extent, {0, range.begin}));
    if (get_end(extent) > range.end) remaining.Add(slice_extent(extent, {range.end, kChunkSize}));
    if (extent.offset() < range.end && get_end(extent) > range.begin)
      unused_blob_ids.insert(extent.blob_id());
  }
  const std::size_t affected_blob_count = unused_blob_ids.size();
  for (const pb::Extent& extent : remaining) unused_blob_ids.erase(extent.blob_id());
  if (unused_blob_ids.size() < affected_blob_count) add_compaction_candidate(state, chunk_id);
  for (const std::uint64_t blob_id : unused_blob_ids)
    state.store.remove(make_blob_key(get_chunk_slot(chunk_id), blob_id));
  *chunk.mutable_extents() = std::move(remaining);
}

bool splits_extent(const pb::Chunk& chunk, Interval range) {
  return std::ranges::any_of(chunk.extents(), [range](const pb::Extent& extent) {
    return extent.offset() < range.begin && get_end(extent) > range.end;
  });
}

void write_payload(SetState& state, ChunkId chunk_id, pb::Chunk& chunk, Interval range) {
  if (range.begin >= range.end) return;
  clear_range(state, chunk_id, chunk, range);
  SHOAL_CHECK(range.end <= kChunkSize, "an extent lies within its chunk: begin={} end={}", range.begin,
              range.end);
  auto& extents = *chunk.mutable_extents();
  pb::Extent& extent = *extents.Add();
  extent.set_offset(range.begin);
  extent.set_length(range.end - range.begin);
  extent.set_blob_id(state.allocate_id());
  if (!state.retentions.empty()) extent.set_snapshot_epoch(state.retentions.get_change_epoch());
  state.store.put_blob(make_blob_key(get_chunk_slot(chunk_id), extent.blob_id()), 0);
  for (int index = extents.size() - 1; index > 0 && extents[index - 1].offset() > range.begin; --index) {
    extents.SwapElements(index - 1, index);
  }
}

std::uint64_t hash_extents(const pb::Chunk& chunk) { return hash_bytes(chunk.SerializeAsString()); }

std::vector<Interval> get_rewritten_ranges(const pb::Chunk& chunk, RewriteMode mode) {
  const std::uint32_t min_hole_size = mode == RewriteMode::kCompaction ? 1 : kMinHoleSize;
  std::vector<Interval> ranges;
  for (const pb::Extent& extent : chunk.extents()) {
    if (ranges.empty() || extent.offset() - ranges.back().end >= min_hole_size)
      ranges.push_back({.begin = extent.offset()});
    ranges.back().end = get_end(extent);
  }
  return ranges;
}

std::uint32_t sum_lengths(std::span<const Interval> ranges) {
  std::uint32_t length = 0;
  for (const Interval& range : ranges) length += range.end - range.begin;
  return length;
}

void apply_rewrite(SetState& state, ChunkId chunk_id, pb::Chunk& chunk, std::uint32_t payload_size) {
  std::vector<Interval> ranges = get_rewritten_ranges(chunk, RewriteMode::kCompaction);
  if (sum_lengths(ranges) != payload_size)
    ranges = get_rewritten_ranges(chunk, RewriteMode::kDefragmentation);
  const Interval span = get_extent_span(chunk);
  write_payload(state, chunk_id, chunk, span);
  const pb::Extent spanning_extent = chunk.extents(0);
  chunk.clear_extents();
  for (std::uint32_t blob_offset = 0; const Interval& range : ranges) {
    pb::Extent& extent = *chunk.add_extents() = slice_extent(spanning_extent, range);
    // Before version 2 the payload is the whole span.
    if (state.command_version >= 2) extent.set_blob_offset(blob_offset);
    blob_offset += extent.length();
  }
}

}  // namespace shoal
