// Keeps a scrub pass from following the writes. Keys that share a table and a slot form a group, and new
// blobs get the greatest keys of their group. A pass skips what was appended to a group after it first paused
// there.
#pragma once

#include "storage/index/index.h"

namespace shoal::storage {

// The keys [begin, end), none of which existed when the pass reached them. Initially empty.
struct SkippedKeyRange {
  std::string begin;
  std::string end;
};

// Returns the range after the last key of `snapshot` in the group of `key`, which must exist. Blocks.
Result<SkippedKeyRange> find_unused_group_end(IndexReader& snapshot, std::string_view key);

// The scans of the result omit `range`.
std::shared_ptr<IndexReader> create_skipping_reader(std::shared_ptr<IndexReader> snapshot,
                                                    SkippedKeyRange range);

}  // namespace shoal::storage
