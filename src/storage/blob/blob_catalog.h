// Maps blob keys to locations and back, and counts the live bytes of each segment. The three change together.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "storage/blob/blob_location.h"
#include "storage/index/buffered_index.h"

namespace shoal::storage {

// Small blobs are charged 1/16 more than their size. While the charged bytes fit on a disk that has no free
// space, some segment therefore frees a byte for at most 16 that are copied (journal/full-volume.md).
constexpr std::uint64_t kMaxCopiedBytesPerFreedByte = 16;

struct SegmentUsage {
  std::uint64_t allocated_bytes = 0;
  std::uint64_t small_bytes = 0;
  std::uint64_t bulk_bytes = 0;
  // Garbage that the last reclaim pass examined and left in place.
  std::uint64_t tolerated_garbage_bytes = 0;
  // A bulk blob was removed since that pass.
  bool has_dead_bulk = false;
  // Garbage that not even an urgent pass could free. It is not saved.
  std::uint64_t irreducible_garbage_bytes = 0;

  void add_blob(std::uint64_t blob_size) {
    (is_bulk(blob_size) ? bulk_bytes : small_bytes) += get_extent_size(blob_size);
  }
  void remove_blob(std::uint64_t blob_size) {
    (is_bulk(blob_size) ? bulk_bytes : small_bytes) -= get_extent_size(blob_size);
    has_dead_bulk = has_dead_bulk || is_bulk(blob_size);
  }
  [[nodiscard]] std::uint64_t get_live_bytes() const { return small_bytes + bulk_bytes; }
  [[nodiscard]] std::uint64_t get_garbage_bytes() const {
    return allocated_bytes - std::min(allocated_bytes, get_live_bytes());
  }
  // An urgent pass can reduce allocated_bytes to the result.
  [[nodiscard]] std::uint64_t get_charged_bytes() const {
    return get_live_bytes() + std::max(small_bytes / kMaxCopiedBytesPerFreedByte, irreducible_garbage_bytes);
  }
  [[nodiscard]] std::uint64_t get_new_garbage_bytes() const {
    return allocated_bytes - std::min(allocated_bytes, get_live_bytes() + tolerated_garbage_bytes);
  }
};

// Sums over all segments.
struct UsageTotals {
  std::uint64_t allocated_bytes = 0;
  std::uint64_t live_bytes = 0;
  std::uint64_t charged_bytes = 0;

  void add_segment(const SegmentUsage& usage);
  void subtract_segment(const SegmentUsage& usage);
};

using UsageTable = absl::btree_map<SegmentId, SegmentUsage>;

std::string encode_usage(const SegmentUsage& usage);
// Blocks. A segment without a record counts as garbage, so a lookup must confirm that the scan has not
// omitted it. Fails with kCorruption otherwise.
Result<UsageTable> load_usage_table(IndexReader& index, std::span<const SegmentId> existing_segment_ids);

class BlobCatalog {
 public:
  BlobCatalog(BufferedIndex& index, UsageTable usage_table);

  // Fails with kNotFound, or with kUnavailable once the engine has stopped and saves no further change.
  Result<BlobLocation> find_blob(std::string_view key);
  void put_blob(std::string_view key, const BlobLocation& location);
  void remove_blob(std::string_view key);
  // Points `key` to `destination`, a synced copy, unless the blob at `source` was removed or replaced.
  // Returns true if it did.
  bool move_blob(std::string_view key, SegmentPosition source, SegmentPosition destination);

  [[nodiscard]] const UsageTable& get_usage_table() const { return usage_table_; }
  // Takes constant time.
  [[nodiscard]] UsageTotals get_totals() const;
  // Adds the segment if it is unknown. The reference is valid until the next call.
  SegmentUsage& modify_usage(SegmentId segment_id);
  void remove_segment(SegmentId segment_id);
  SegmentId allocate_pack_id() { return next_pack_id_++; }
  // Puts the changed usage records into the index. Call before each freeze.
  void write_usage_records();

 private:
  void add_extent(std::string_view key, const BlobLocation& location);
  void remove_extent(const BlobLocation& location);

  BufferedIndex& index_;
  UsageTable usage_table_;
  std::optional<SegmentId> modified_segment_id_;  // Of the last call of modify_usage.
  UsageTotals other_totals_;                      // Without that segment.
  absl::btree_set<SegmentId> changed_segment_ids_;
  SegmentId next_pack_id_ = kFirstPackId;
};

}  // namespace shoal::storage
