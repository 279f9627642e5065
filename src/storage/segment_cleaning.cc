#include "storage/segment_cleaning.h"

#include <algorithm>

#include "storage/aligned_buffer.h"

namespace shoal::storage {
namespace {

// The cost of moving a blob apart from its content, and of moving any at all, in bytes of garbage.
// They also keep a freshly written pack, with its padding, from qualifying again.
constexpr std::uint64_t kMoveCostPerBlob = 512;
constexpr std::uint64_t kMoveCostPerSegment = 2 * kDiskBlockSize;
// A segment with this much live data is worth keeping as a sparse file. The unused end of a log segment would
// otherwise cause a copy of all its blobs.
constexpr std::uint64_t kMinSparseSegmentBytes = 4 * kMiB;
constexpr std::uint64_t kMaxReadBytes = kMiB;

std::vector<Hole> find_holes(std::span<const Extent> extents, std::uint64_t file_size) {
  std::vector<Hole> holes;
  std::uint64_t begin = 0;
  const auto add_hole = [&](std::uint64_t end) {
    if (end >= begin + kMinBulkBytes) holes.push_back({begin, end - begin});
  };
  for (const Extent& extent : extents) {
    add_hole(align_down(extent.offset));
    begin = align_up(extent.offset + extent.size);
  }
  add_hole(align_down(file_size));
  return holes;
}

}  // namespace

Result<std::vector<Extent>> load_extents(IndexReader& snapshot, SegmentId segment_id) {
  std::vector<Extent> extents;
  SHOAL_TRY(snapshot.scan(make_extent_key({segment_id, 0}), make_extent_key({segment_id + 1, 0}),
                          [&](std::string_view key, std::string_view value) {
                            extents.push_back(decode_extent(key, value));
                            return true;
                          }));
  return extents;
}

Result<CleaningPlan> plan_cleaning(SegmentFiles& files, SegmentId segment_id,
                                   std::vector<Extent> live_extents) {
  SHOAL_ASSIGN(const std::uint64_t file_size, files.get_segment_size(segment_id));
  std::vector<Hole> holes = find_holes(live_extents, file_size);
  std::uint64_t live_bytes = 0;
  std::uint64_t move_cost = kMoveCostPerSegment;
  for (const Extent& extent : live_extents) {
    live_bytes += get_extent_size(extent.size);
    if (!is_bulk(extent.size)) move_cost += extent.size + kMoveCostPerBlob;
  }
  const bool has_bulk =
      std::erase_if(live_extents, [](const Extent& extent) { return is_bulk(extent.size); }) > 0;

  std::uint64_t sparse_size = file_size;
  for (const Hole& hole : holes) sparse_size -= hole.length;
  const std::uint64_t kept_size = live_bytes >= kMinSparseSegmentBytes ? sparse_size : file_size;

  CleaningPlan plan{.allocated_bytes = file_size};
  if (has_bulk || kept_size <= live_bytes + move_cost) {
    plan.allocated_bytes = sparse_size;
    plan.holes = std::move(holes);
  }
  plan.garbage_bytes = plan.allocated_bytes - std::min(plan.allocated_bytes, live_bytes);
  if (plan.garbage_bytes > move_cost) plan.extents_to_move = std::move(live_extents);
  return plan;
}

Result<PackAppend> copy_extents(SegmentFiles& files, SegmentId segment_id, std::span<const Extent> extents,
                                SegmentPosition pack_end) {
  std::vector<BlobContent> blobs;
  while (!extents.empty()) {
    const std::uint64_t begin = extents.front().offset;
    const auto neighbours = extents.first(
        std::ranges::lower_bound(extents, begin + kMaxReadBytes, {}, &Extent::offset) - extents.begin());
    const std::uint64_t length = neighbours.back().offset + neighbours.back().size - begin;
    SHOAL_ASSIGN(const Bytes content, files.read_range({segment_id, begin}, length, ReadMode::kDirect));
    if (content.size() != length) {
      return make_error(ErrorCode::kCorruption, "segment is truncated: segment_id={} offset={}", segment_id,
                        begin);
    }
    for (const Extent& extent : neighbours) {
      // A copy, so that the garbage between the extents does not accumulate in memory.
      blobs.push_back({{.size = extent.size},
                       Bytes(std::string(content.view().substr(extent.offset - begin, extent.size)))});
    }
    extents = extents.subspan(neighbours.size());
  }
  return files.append_to_pack(pack_end, blobs);
}

}  // namespace shoal::storage
