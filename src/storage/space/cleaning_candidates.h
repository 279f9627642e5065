// Chooses the segments in which a pass frees space. Log segments from `first_log_segment_id` on are skipped.
#pragma once

#include <vector>

#include "storage/blob/blob_catalog.h"

namespace shoal::storage {

struct CleaningCandidate {
  SegmentId segment_id = 0;
  SegmentUsage usage;
};

// Returns the segments that are cheap to clean. Leaves up to `max_deferred_bytes` of garbage between small
// blobs.
std::vector<CleaningCandidate> select_economical_candidates(const UsageTable& table,
                                                            SegmentId first_log_segment_id,
                                                            std::uint64_t max_deferred_bytes);

// Returns a bounded number of the segments that exceed their charged bytes, those first that free the most
// for their cost.
std::vector<CleaningCandidate> select_urgent_candidates(const UsageTable& table,
                                                        SegmentId first_log_segment_id);

}  // namespace shoal::storage
