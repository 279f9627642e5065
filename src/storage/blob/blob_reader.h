// Serves blob reads from a cache of recent blobs or from disk, and repairs damaged blobs from a peer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "storage/applied_state.h"
#include "storage/blob/repair_pack.h"

namespace shoal::storage {

// The caller of each Task holds a pin for `location`.
class BlobReader {
 public:
  struct DamagedBlob {
    std::string key;
    BlobLocation location;
  };

  struct Repair {
    // Success if all blocks are intact. kCorruption only if every peer has answered that it lacks the others.
    Status status;
    Bytes content;  // Of the blob's size, with every block that this replica or a peer has supplied.
  };

  BlobReader(EngineContext& context, std::shared_ptr<SegmentFiles> files, AppliedState& state,
             RepairPack& repair_pack)
      : context_(context), files_(std::move(files)), state_(state), repair_pack_(repair_pack) {}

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
  // Returns a blob of the right size whose damaged blocks are zeros. Fails as read_from_disk for a block that
  // cannot be read, and if none is intact.
  Task<Result<Bytes>> read_intact_blocks(BlobLocation location);
  // Call after failed reads. Stores a new copy of each blob that is complete again, if its key still names
  // it.
  Task<std::vector<Repair>> repair_blobs(std::vector<DamagedBlob> blobs);
  // Returns the present location of `blob` if it is damaged too. The cleaner moves blobs without verifying
  // them, so a changed location is read from the disk.
  Task<std::optional<BlobLocation>> find_remaining_damage(DamagedBlob blob);

 private:
  using CacheKey = std::pair<SegmentId, std::uint64_t>;

  struct IntactCopy {
    DamagedBlob blob;
    Bytes content;
  };

  Task<Result<Bytes>> repair_for_read(DamagedBlob blob, std::uint64_t offset, std::uint64_t length,
                                      Error read_error);
  Task<Repair> collect_intact_blocks(DamagedBlob blob);
  void store_inline_copy(const IntactCopy& copy);
  // Returns the copies whose damaged blobs have moved meanwhile, with their new locations.
  Task<std::vector<IntactCopy>> store_copies(std::vector<IntactCopy> copies);
  void record_repair(const DamagedBlob& blob);

  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  AppliedState& state_;
  RepairPack& repair_pack_;
  absl::flat_hash_map<CacheKey, Bytes> cache_;
  std::deque<CacheKey> insertion_order_;
  std::uint64_t cached_bytes_ = 0;
};

}  // namespace shoal::storage
