#include "tools/fsck/content_check.h"

#include "protocol/inode_version.h"
#include "protocol/stripes.h"

namespace shoal::fsck {
namespace {

bool is_unchanged_striped_file(const pb::Attributes& attributes, Timestamp revived_at) {
  return attributes.has_stripes() && attributes.link_count() != 0 &&
         get_inode_version(attributes) < revived_at;
}

bool has_unfinished_change(const pb::StripeState& stripes) {
  return stripes.has_open_writes() || stripes.append_pending() || !stripes.truncations().empty();
}

}  // namespace

bool needs_block_check(const pb::Attributes& attributes, Timestamp revived_at) {
  return is_unchanged_striped_file(attributes, revived_at) && !has_unfinished_change(attributes.stripes());
}

bool is_block_check_deferred(const pb::Attributes& attributes, Timestamp revived_at) {
  return is_unchanged_striped_file(attributes, revived_at) && has_unfinished_change(attributes.stripes());
}

void ContentCheck::add_chunk(ChunkIndex index, const pb::Chunk& chunk) {
  max_epoch_ = std::max(max_epoch_, chunk.data_epoch());
  if (chunk.extents().empty()) return;
  const pb::Extent& last = *chunk.extents().rbegin();
  data_ends_[index] = get_chunk_start(index) + last.offset() + last.length();
}

std::optional<ChunkIndex> ContentCheck::find_short_chunk(BlockRange blocks) const {
  const std::uint64_t end = blocks.end * kFileBlockSize;
  for (std::uint64_t offset = std::max(blocks.begin * kFileBlockSize, kChunkSize); offset < end;) {
    const ChunkIndex index = get_chunk_index(offset);
    offset = std::min(end, get_chunk_start(index) + kChunkSize);
    const auto data_end = data_ends_.find(index);
    if (data_end == data_ends_.end() || data_end->second <= offset - kFileBlockSize) return index;
  }
  return std::nullopt;
}

std::optional<std::string> ContentCheck::find_inconsistency(const pb::Attributes& attributes,
                                                            Timestamp revived_at) const {
  if (max_epoch_ > attributes.stripes().data_epoch()) {
    return fmt::format("has data_epoch={}, and a chunk with data_epoch={}", attributes.stripes().data_epoch(),
                       max_epoch_);
  }
  if (!needs_block_check(attributes, revived_at)) return std::nullopt;
  if (!data_ends_.empty() && data_ends_.rbegin()->second > attributes.size())
    return fmt::format("has size={}, and data up to offset {}", attributes.size(),
                       data_ends_.rbegin()->second);
  std::vector<BlockRange> ranges = block_ranges_;
  ranges.push_back({0, attributes.block_map().prefix_block_count()});
  for (const auto& [begin, end] : ranges) {
    if (const auto index = find_short_chunk({begin, std::min(end, count_file_blocks(attributes.size()))}))
      return fmt::format("may have lost data of chunk {}: a block of its block map reads as zeros", *index);
  }
  return std::nullopt;
}

}  // namespace shoal::fsck
