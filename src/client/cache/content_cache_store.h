// The memory of a ContentCache: extents of file versions, appended to segments of one huge page each.
//
// A full segment is marked MADV_FREE, so the kernel reclaims it under memory pressure without asking the
// process, and it then reads as zeros. Each block has a checksum, which every read verifies on its own copy.
//
// Whole segments are evicted, by S3-FIFO: only one whose content was read twice enters the protected queue,
// so a scan evicts only from the probation queue (journal/read-cache.md).
#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <list>
#include <optional>

#include "base/common/bulk_memory.h"
#include "base/common/generation_cache.h"
#include "client/cache/segment_prefaulter.h"
#include "protocol/placement.h"
#include "protocol/stripes.h"

namespace shoal {

// Identifies one state of a file's content. A later state of the file is greater.
struct ContentVersion {
  InodeId inode_id = 0;
  std::uint64_t revival_count = 0;  // A revival can restore an inode version, or repeat it.
  Timestamp inode_version = 0;
  std::uint64_t truncation_epoch = 0;  // A recovery's suspect mark raises it above that of any lost history.

  auto operator<=>(const ContentVersion&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const ContentVersion& version) {  // NOLINT(*-identifier-naming)
    return State::combine(std::move(state), version.inode_id, version.inode_version);
  }
};

class ContentStore {
 public:
  static constexpr std::size_t kBlockSize = 4 * kKiB;
  static constexpr std::size_t kSegmentSize = kHugePageSize;

  struct Statistics {
    std::uint64_t hit_bytes = 0;
    std::uint64_t evicted_bytes = 0;
    std::uint64_t reclaimed_segment_count = 0;
    std::uint64_t damaged_segment_count = 0;
  };

  explicit ContentStore(std::uint64_t capacity) { set_capacity(capacity); }

  // `capacity` bounds get_size. Nothing is stored if it is less than two segments.
  void set_capacity(std::uint64_t capacity);
  // Starts a thread, so a simulation must not call it.
  void enable_prefaulting() { prefaulter_ = std::make_unique<SegmentPrefaulter>(); }
  [[nodiscard]] std::uint64_t get_capacity() const { return capacity_; }
  // Returns the part of the capacity that no scan evicts.
  [[nodiscard]] std::uint64_t get_protected_capacity() const { return capacity_ / 4 * 3; }
  // Includes the index, and the segments whose reclamation no read has detected.
  [[nodiscard]] std::uint64_t get_size() const;
  [[nodiscard]] const Statistics& get_statistics() const { return statistics_; }

  // `content` has at most kChunkSize bytes. Removes the file's earlier versions.
  void add_content(const ContentVersion& version, std::uint64_t offset, std::string_view content);
  // Returns a verified copy of a non-empty range, or no value unless all of it is stored and intact.
  std::optional<Bytes> read_content(const ContentVersion& version, std::uint64_t offset, std::size_t length);
  // For a read that was served from elsewhere. The second read of a block protects its segment.
  void record_read(const ContentVersion& version, std::uint64_t offset, std::size_t length);
  // Verifies no checksum.
  [[nodiscard]] bool contains_range(const ContentVersion& version, std::uint64_t offset,
                                    std::size_t length) const;
  [[nodiscard]] bool contains_file(InodeId inode_id) const;

 private:
  friend class ContentStoreTest;

  using Key = std::pair<ContentVersion, std::uint64_t>;  // With the file offset of an extent's end.

  struct Segment {
    std::shared_ptr<char[]> memory;
    std::size_t used_size = 0;
    std::vector<Key> keys;  // Also those of removed extents.
    std::size_t extent_count = 0;
    bool is_reused = false;
    bool is_protected = false;
  };
  using SegmentList = std::list<Segment>;

  // No extent contains another, but two can overlap.
  struct Extent {
    SegmentList::iterator segment;
    const char* content = nullptr;  // Followed by the checksum of each block.
    std::uint64_t offset = 0;
    std::bitset<kChunkSize / kBlockSize> read_blocks;  // The blocks whose first byte has been read.
  };
  using Index = absl::btree_map<Key, Extent>;

  // Returns the length of the prefix of `content` that fits in the open segment.
  std::size_t append_extent(const ContentVersion& version, std::uint64_t offset, std::string_view content);
  // Copies the extent's bytes [begin, end) to `output`. Returns false if a checksum differs.
  bool copy_verified(Index::iterator position, std::size_t begin, std::size_t end, char* output);
  Index::iterator remove_extent(Index::iterator position);
  void open_segment();
  void remove_segment(SegmentList::iterator segment);
  void free_segment(SegmentList::iterator segment);
  void evict_segments();

  std::uint64_t capacity_ = 0;
  SegmentList probation_;  // The oldest is first.
  SegmentList protected_;
  std::optional<SegmentList::iterator> open_segment_;
  Index extents_;
  std::size_t key_count_ = 0;                     // Of all segments.
  GenerationCache<Key, bool> evicted_chunks_{0};  // The ghost queue. Its keys have a chunk index.
  Statistics statistics_;
  std::unique_ptr<SegmentPrefaulter> prefaulter_;
};

}  // namespace shoal
