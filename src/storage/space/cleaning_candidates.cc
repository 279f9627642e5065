#include "storage/space/cleaning_candidates.h"

#include <algorithm>
#include <functional>

namespace shoal::storage {
namespace {

// A segment's extents are scanned again after its garbage has grown by this fraction of its small blobs.
constexpr std::uint64_t kRescanDivisor = 4;
constexpr std::size_t kMaxUrgentCandidateCount = 256;
// Examining and syncing a segment takes about as long as copying this much.
constexpr std::uint64_t kSegmentCostBytes = 64 * kKiB;

bool is_in_log(SegmentId segment_id, SegmentId first_log_segment_id) {
  return segment_id >= first_log_segment_id && segment_id < kFirstPackId;
}

double compute_yield(const CleaningCandidate& candidate) {
  return static_cast<double>(candidate.usage.get_garbage_bytes()) /
         static_cast<double>(candidate.usage.small_bytes + kSegmentCostBytes);
}

}  // namespace

std::vector<CleaningCandidate> select_economical_candidates(const UsageTable& table,
                                                            SegmentId first_log_segment_id,
                                                            std::uint64_t max_deferred_bytes) {
  std::vector<CleaningCandidate> candidates;
  std::vector<CleaningCandidate> deferrable_candidates;
  std::uint64_t deferred_bytes = 0;
  for (const auto& [segment_id, usage] : table) {
    if (is_in_log(segment_id, first_log_segment_id)) continue;
    if (usage.get_live_bytes() == 0 || usage.has_dead_bulk) {
      candidates.push_back({segment_id, usage});
    } else if (usage.get_new_garbage_bytes() > usage.small_bytes / kRescanDivisor) {
      deferrable_candidates.push_back({segment_id, usage});
      deferred_bytes += usage.get_new_garbage_bytes();
    }
  }
  for (const CleaningCandidate& candidate : deferrable_candidates) {
    if (deferred_bytes <= max_deferred_bytes) break;
    deferred_bytes -= candidate.usage.get_new_garbage_bytes();
    candidates.push_back(candidate);
  }
  return candidates;
}

std::vector<CleaningCandidate> select_urgent_candidates(const UsageTable& table,
                                                        SegmentId first_log_segment_id) {
  std::vector<CleaningCandidate> heap;  // The lowest yield first.
  for (const auto& [segment_id, usage] : table) {
    if (is_in_log(segment_id, first_log_segment_id) ||
        (usage.get_live_bytes() > 0 && usage.allocated_bytes <= usage.get_charged_bytes()))
      continue;
    const CleaningCandidate candidate{segment_id, usage};
    if (heap.size() == kMaxUrgentCandidateCount) {
      if (compute_yield(candidate) <= compute_yield(heap.front())) continue;
      std::ranges::pop_heap(heap, std::greater(), compute_yield);
      heap.pop_back();
    }
    heap.push_back(candidate);
    std::ranges::push_heap(heap, std::greater(), compute_yield);
  }
  std::ranges::sort_heap(heap, std::greater(), compute_yield);
  return heap;
}

}  // namespace shoal::storage
