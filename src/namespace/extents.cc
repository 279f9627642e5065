#include "namespace/extents.h"

#include <algorithm>

#include "common/hash.h"

namespace shoal {
namespace {

// Leaves at most half of kMaxExtentCount extents in a defragmented chunk.
constexpr std::uint32_t kMinHoleSize = 2 * kChunkSize / kMaxExtentCount;

std::uint32_t get_end(const pb::Extent& extent) { return extent.offset() + extent.length(); }

// Returns the part of `extent` within `range`, which must overlap it.
pb::Extent slice_extent(pb::Extent extent, Interval range) {
  const std::uint32_t begin = std::max(extent.offset(), range.begin);
  extent.set_length(std::min(get_end(extent), range.end) - begin);
  extent.set_blob_offset(extent.blob_offset() + begin - extent.offset());
  extent.set_offset(begin);
  return extent;
}

}  // namespace

void clear_range(SetState& state, Slot slot, pb::Chunk& chunk, Interval range) {
  if (range.begin >= range.end || chunk.extents().empty() || get_extent_span(chunk).end <= range.begin)
    return;
  google::protobuf::RepeatedPtrField<pb::Extent> remaining;
  absl::btree_set<std::uint64_t> unused_blob_ids;
  for (const pb::Extent& extent : chunk.extents()) {
    if (extent.offset() < range.begin) remaining.Add(slice_extent(extent, {0, range.begin}));
    if (get_end(extent) > range.end) remaining.Add(slice_extent(extent, {range.end, kChunkSize}));
    unused_blob_ids.insert(extent.blob_id());
  }
  for (const pb::Extent& extent : remaining) unused_blob_ids.erase(extent.blob_id());
  for (const std::uint64_t blob_id : unused_blob_ids) state.store.remove(make_blob_key(slot, blob_id));
  *chunk.mutable_extents() = std::move(remaining);
}

void write_payload(SetState& state, Slot slot, pb::Chunk& chunk, Interval range) {
  if (range.begin >= range.end) return;
  clear_range(state, slot, chunk, range);
  SHOAL_CHECK(range.end <= kChunkSize, "an extent lies within its chunk: begin={} end={}", range.begin,
              range.end);
  auto& extents = *chunk.mutable_extents();
  pb::Extent& extent = *extents.Add();
  extent.set_offset(range.begin);
  extent.set_length(range.end - range.begin);
  extent.set_blob_id(state.allocate_id());
  state.store.put_blob(make_blob_key(slot, extent.blob_id()), 0);
  for (int index = extents.size() - 1; index > 0 && extents[index - 1].offset() > range.begin; --index) {
    extents.SwapElements(index - 1, index);
  }
}

std::uint64_t hash_extents(const pb::Chunk& chunk) { return hash_bytes(chunk.SerializeAsString()); }

Interval get_extent_span(const pb::Chunk& chunk) {
  return {chunk.extents(0).offset(), get_end(*chunk.extents().rbegin())};
}

void defragment(SetState& state, Slot slot, pb::Chunk& chunk) {
  std::vector<Interval> holes;
  for (int index = 1; index < chunk.extents_size(); ++index) {
    const Interval hole{get_end(chunk.extents(index - 1)), chunk.extents(index).offset()};
    if (hole.end - hole.begin >= kMinHoleSize) holes.push_back(hole);
  }
  write_payload(state, slot, chunk, get_extent_span(chunk));
  for (const Interval& hole : holes) clear_range(state, slot, chunk, hole);
}

}  // namespace shoal
