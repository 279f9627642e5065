#include "storage/space/segment_cleaning.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "storage/aligned_buffer.h"
#include "storage/blob/blob_catalog.h"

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
constexpr std::size_t kMaxGroupBlobCount = 256;  // For each sync, and each stall of the event loop.
// The padding after a group of this size is less than the charge for its blobs.
constexpr std::uint64_t kMinGroupBytes = 2 * kMaxCopiedBytesPerFreedByte * kDiskBlockSize;

std::vector<Hole> find_holes(std::span<const Extent> extents, std::uint64_t file_size,
                             std::uint64_t min_length) {
  std::vector<Hole> holes;
  std::uint64_t begin = 0;
  const auto add_hole = [&](std::uint64_t end) {
    if (end >= begin + min_length) holes.push_back({begin, end - begin});
  };
  for (const Extent& extent : extents) {
    add_hole(align_down(extent.offset));
    begin = align_up(extent.offset + extent.size);
  }
  add_hole(align_down(file_size));
  return holes;
}

std::uint64_t subtract_holes(std::uint64_t file_size, std::span<const Hole> holes) {
  for (const Hole& hole : holes) file_size -= hole.length;
  return file_size;
}

SegmentUsage sum_extents(std::span<const Extent> extents) {
  SegmentUsage usage;
  for (const Extent& extent : extents) usage.add_blob(extent.size);
  return usage;
}

void remove_bulk_extents(std::vector<Extent>& extents) {
  std::erase_if(extents, [](const Extent& extent) { return is_bulk(extent.size); });
}

std::uint64_t compute_packed_bytes(std::span<const Extent> small_extents) {
  std::uint64_t byte_count = 0;
  while (!small_extents.empty()) {
    const std::span<const Extent> group = get_copy_group(small_extents, kMinGroupBytes);
    byte_count += align_up(sum_extents(group).small_bytes);
    small_extents = small_extents.subspan(group.size());
  }
  return byte_count;
}

CleaningPlan plan_economical_cleaning(std::vector<Extent> extents, std::uint64_t file_size) {
  std::vector<Hole> holes = find_holes(extents, file_size, kMinBulkBytes);
  const SegmentUsage usage = sum_extents(extents);
  const std::uint64_t live_bytes = usage.get_live_bytes();
  remove_bulk_extents(extents);
  const std::uint64_t move_cost = kMoveCostPerSegment + usage.small_bytes + extents.size() * kMoveCostPerBlob;
  const std::uint64_t sparse_size = subtract_holes(file_size, holes);
  const std::uint64_t kept_size = live_bytes >= kMinSparseSegmentBytes ? sparse_size : file_size;

  CleaningPlan plan{.allocated_bytes = file_size};
  if (usage.bulk_bytes > 0 || kept_size <= live_bytes + move_cost) {
    plan.allocated_bytes = sparse_size;
    plan.holes = std::move(holes);
  }
  plan.garbage_bytes = plan.allocated_bytes - std::min(plan.allocated_bytes, live_bytes);
  if (plan.garbage_bytes > move_cost) plan.extents_to_move = std::move(extents);
  return plan;
}

CleaningPlan plan_urgent_cleaning(std::vector<Extent> extents, std::uint64_t file_size) {
  SegmentUsage usage = sum_extents(extents);
  // Bulk blobs never move, so only a hole frees a short gap between them.
  CleaningPlan plan{
      .holes = find_holes(extents, file_size, usage.bulk_bytes > 0 ? kDiskBlockSize : kMinBulkBytes)};
  plan.allocated_bytes = usage.allocated_bytes = subtract_holes(file_size, plan.holes);
  plan.garbage_bytes = usage.get_garbage_bytes();
  if (usage.allocated_bytes <= usage.get_charged_bytes()) return plan;
  remove_bulk_extents(extents);
  if (!extents.empty() && usage.bulk_bytes + compute_packed_bytes(extents) < plan.allocated_bytes) {
    plan.extents_to_move = std::move(extents);
  } else {
    plan.irreducible_garbage_bytes = plan.garbage_bytes;
  }
  return plan;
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

Status verify_extents(std::span<const Extent> extents, std::uint64_t live_bytes) {
  const std::uint64_t extent_bytes = sum_extents(extents).get_live_bytes();
  if (extent_bytes == live_bytes || !is_enforced(SafetyRule::kVerifySegmentUsage)) return {};
  return make_error(ErrorCode::kCorruption,
                    "the extent records contradict the usage record: extent_bytes={} live_bytes={}",
                    extent_bytes, live_bytes);
}

Result<CleaningPlan> plan_cleaning(SegmentFiles& files, SegmentId segment_id,
                                   std::vector<Extent> live_extents, CleaningMode mode) {
  SHOAL_ASSIGN(const std::uint64_t file_size, files.get_segment_size(segment_id));
  return mode == CleaningMode::kUrgent ? plan_urgent_cleaning(std::move(live_extents), file_size)
                                       : plan_economical_cleaning(std::move(live_extents), file_size);
}

CleaningPlan plan_hole_punching(std::span<const Extent> live_extents, std::uint64_t file_size) {
  CleaningPlan plan{.holes = find_holes(live_extents, file_size, kDiskBlockSize)};
  plan.allocated_bytes = subtract_holes(file_size, plan.holes);
  return plan;
}

std::span<const Extent> get_copy_group(std::span<const Extent> extents, std::uint64_t max_bytes) {
  const std::size_t max_count = std::min(extents.size(), kMaxGroupBlobCount);
  std::size_t count = 0;
  for (std::uint64_t byte_count = 0; count < max_count && byte_count < std::max(max_bytes, kMinGroupBytes);)
    byte_count += extents[count++].size;
  return extents.first(count);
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
