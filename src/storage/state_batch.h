// A bounded, consecutive part of a snapshot, with the contents of its blobs.
#pragma once

#include <string>
#include <vector>

#include "storage/index/index.h"
#include "storage/log/segment_files.h"

namespace shoal::storage {

struct StateRecord {
  std::string key;
  Bytes content;                         // The value, or the content of the blob.
  std::optional<BlobLocation> location;  // Set for a blob of this replica, and for a damaged one.
  bool is_damaged = false;               // The blob could not be read, and `content` is zeros.
  bool has_transient_error = false;      // That failure says nothing about the disk, as with ENOMEM.
};

struct StateBatch {
  std::vector<StateRecord> records;
  std::optional<std::string> next_key;  // Absent at the end.
  std::uint64_t byte_count = 0;
};

enum class BatchContent : std::uint8_t {
  kLocations,      // Blobs are not read.
  kBlobs,          // Small blobs may come from the page cache.
  kBlobsFromDisk,  // For verifying the disk: is_damaged stays true after a repair.
};

// Reads the keys of the Store from `first_key` on. Fails only if the index does. Blocks.
Result<StateBatch> read_state_batch(IndexReader& snapshot, SegmentFiles& files, std::string_view first_key,
                                    std::uint64_t max_bytes, BatchContent content);

// The versioned, checksummed form in which records travel to another replica. A damaged blob travels with
// its original checksums, so its reads fail there too until a peer can repair it.
Bytes encode_records(std::span<const StateRecord> records);
Result<std::vector<StateRecord>> decode_records(const Bytes& input);

// Folds `records` into `digest`. Independent of blob positions and of the division into batches.
std::uint64_t update_digest(std::uint64_t digest, std::span<const StateRecord> records);

}  // namespace shoal::storage
