// The segment files of one generation, with a bounded cache of open descriptors.
// Every call blocks and is thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/runtime/disk.h"
#include "storage/blob/blob_location.h"

namespace shoal::storage {

// One index and the segments that it points to. A rebuild replaces the current generation as a whole.
using GenerationId = std::uint64_t;

constexpr const char* kSegmentDirectory = "segments";

enum class ReadMode : std::uint8_t { kDirect, kPageCache };

// Small blobs go through the page cache. Bulk blobs would only evict them from it.
inline ReadMode choose_read_mode(const BlobLocation& location) {
  return is_bulk(location.size) ? ReadMode::kDirect : ReadMode::kPageCache;
}

struct PackAppend {
  std::vector<BlobLocation> locations;
  std::uint64_t end_offset = 0;
};

class SegmentFiles {
 public:
  SegmentFiles(Disk& disk, GenerationId generation_id) : disk_(disk), generation_id_(generation_id) {}

  [[nodiscard]] GenerationId get_generation_id() const { return generation_id_; }

  // Returns ascending ids.
  Result<std::vector<SegmentId>> list_segments();
  // Creates an empty file durably.
  Result<std::shared_ptr<File>> create_segment(SegmentId segment_id);
  Result<std::shared_ptr<File>> open_segment(SegmentId segment_id, ReadMode mode = ReadMode::kDirect);
  Result<std::uint64_t> get_segment_size(SegmentId segment_id);
  // Succeeds if the file does not exist.
  Status remove_segment(SegmentId segment_id);
  // Makes the removals durable. A journaling file system reuses their blocks only then.
  Status sync_removals() { return disk_.sync_directory(kSegmentDirectory); }
  // Durably removes every file of the generation.
  Status remove_all();

  // The result is short at the end of the file. No alignment is required.
  Result<Bytes> read_range(SegmentPosition position, std::uint64_t length, ReadMode mode);
  // Reads and verifies [offset, offset + length), which must lie within the blob. Fails with kCorruption if
  // the content is wrong or missing, with kIo if the device cannot read it, and otherwise with kUnavailable.
  Result<Bytes> read_blob(const BlobLocation& location, std::uint64_t offset, std::uint64_t length,
                          ReadMode mode);
  // Reads whole blobs, several of them at a time.
  std::vector<Result<Bytes>> read_blobs(std::span<const BlobLocation> locations);
  // Writes and syncs `blobs` at `end` of a pack, which is created if that is offset 0.
  Result<PackAppend> append_to_pack(SegmentPosition end, std::span<const BlobContent> blobs);

  // A durable marker that makes the next start verify the whole index.
  Status mark_damaged();
  Status remove_damage_marker();
  bool is_marked_damaged();

 private:
  struct CachedFile {
    std::shared_ptr<File> file;
    std::uint64_t last_use = 0;
  };

  void prefetch_blob(const BlobLocation& location);
  [[nodiscard]] std::string get_name_prefix() const;
  [[nodiscard]] std::string get_segment_path(SegmentId segment_id) const;
  [[nodiscard]] std::string get_marker_path() const;

  Disk& disk_;
  const GenerationId generation_id_;
  std::mutex mutex_;
  std::map<std::pair<SegmentId, ReadMode>, CachedFile> open_files_;
  std::uint64_t use_count_ = 0;
};

}  // namespace shoal::storage
