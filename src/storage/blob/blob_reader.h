// Serves blob reads from a cache of recent blobs or from disk, and repairs damaged blobs from a peer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "storage/applied_state.h"

namespace shoal::storage {

// The caller of each Task holds a pin for `location`.
class BlobReader {
 public:
  BlobReader(EngineContext& context, std::shared_ptr<SegmentFiles> files, AppliedState& state)
      : context_(context), files_(std::move(files)), state_(state) {}

  void add_to_cache(SegmentPosition position, Bytes content);
  void remove_from_cache(SegmentPosition position);
  // Returns the whole blob, and verifies the blocks of the range. A damaged copy is evicted.
  [[nodiscard]] std::optional<Bytes> find_cached_blob(const BlobLocation& location, std::uint64_t offset = 0,
                                                      std::uint64_t length = UINT32_MAX);

  // The range must lie within the blob.
  Task<Result<Bytes>> read_from_disk(BlobLocation location, std::uint64_t offset, std::uint64_t length);
  Task<Result<Bytes>> read_or_repair(std::string key, BlobLocation location, std::uint64_t offset,
                                     std::uint64_t length);
  // Reads the uncached blobs in one disk job, and does not cache them.
  Task<Result<std::vector<Bytes>>> read_batch(std::vector<BlobRecord> blobs);
  // Call after a failed read. Returns the whole verified blob, and stores a new copy if `key` still names it.
  // Fails with kCorruption only if every peer has answered that it has no intact copy.
  Task<Result<Bytes>> repair_blob(std::string key, BlobLocation location);

 private:
  using CacheKey = std::pair<SegmentId, std::uint64_t>;

  Task<Result<Bytes>> repair_for_read(std::string key, BlobLocation location, Error read_error);
  Task<Result<Bytes>> fetch_verified_blob(std::string key, BlobLocation location);
  // Both return false unless `key` now names the new copy.
  bool store_inline_copy(std::string_view key, const BlobContent& blob);
  Task<bool> store_copy(std::string key, BlobContent blob);

  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  AppliedState& state_;
  absl::flat_hash_map<CacheKey, Bytes> cache_;
  std::deque<CacheKey> insertion_order_;
  std::uint64_t cached_bytes_ = 0;
};

}  // namespace shoal::storage
