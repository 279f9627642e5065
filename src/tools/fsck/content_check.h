// Compares a file's inode with its chunks after the first. They are on different sets, so a revival can roll
// back either.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/fsck/record_decoder.h"

namespace shoal::fsck {

// True for a file with such chunks, no write in progress, and no change since `revived_at`. Other files may
// have blocks without data, as after a failed write.
bool needs_block_check(const pb::Attributes& attributes, Timestamp revived_at);
// True if only an unfinished write or truncation makes needs_block_check false.
bool is_block_check_deferred(const pb::Attributes& attributes, Timestamp revived_at);

class ContentCheck {
 public:
  void add_chunk(ChunkIndex index, const pb::Chunk& chunk);
  void add_block_range(BlockRange blocks) { block_ranges_.push_back(blocks); }

  // Returns a description of the first inconsistency.
  [[nodiscard]] std::optional<std::string> find_inconsistency(const pb::Attributes& attributes,
                                                              Timestamp revived_at) const;

 private:
  // Returns a chunk whose data ends before its last block in `blocks`.
  [[nodiscard]] std::optional<ChunkIndex> find_short_chunk(BlockRange blocks) const;

  std::uint64_t max_epoch_ = 0;
  std::map<ChunkIndex, std::uint64_t> data_ends_;  // File offsets. Omits the chunks without data.
  std::vector<BlockRange> block_ranges_;
};

}  // namespace shoal::fsck
