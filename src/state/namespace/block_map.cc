#include "state/namespace/block_map.h"

#include <algorithm>
#include <vector>

#include "protocol/chunk_range.h"
#include "protocol/stripes.h"
#include "state/namespace/inodes.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// Half-open, in blocks.
struct BlockRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

BlockRange get_overlapped_blocks(std::uint64_t begin, std::uint64_t end) {
  return {begin / kFileBlockSize, count_file_blocks(end)};
}

std::string make_range_key(InodeId inode_id, std::uint64_t end_block) {
  return make_key(Table::kBlockRange, inode_id, end_block);
}

// Returns the first `limit` ranges that overlap or touch `blocks`.
Result<std::vector<BlockRange>> list_ranges(SetState& state, const pb::Attributes& attributes,
                                            BlockRange blocks, std::size_t limit = SIZE_MAX) {
  std::vector<BlockRange> ranges;
  const auto visit_range = [&](BlockRange range) {
    if (range.begin > blocks.end || ranges.size() == limit) return false;
    if (range.begin < range.end && range.end >= blocks.begin) ranges.push_back(range);
    return true;
  };
  if (!attributes.has_block_map()) {
    const IntervalSet chunks = get_possible_chunks(attributes);
    for (const Interval& interval : chunks.get_intervals()) {
      visit_range(get_overlapped_blocks(get_chunk_start(interval.begin),
                                        std::min(get_chunk_start(interval.end), attributes.size())));
    }
    return ranges;
  }
  visit_range({0, attributes.block_map().prefix_block_count()});
  if (attributes.block_map().other_block_count() == 0) return ranges;
  SHOAL_TRY(state.store.scan(make_range_key(attributes.inode_id(), blocks.begin),
                             make_range_key(attributes.inode_id(), UINT64_MAX),
                             [&](std::string_view key, std::string_view value) {
                               return visit_range({read_big_endian<std::uint64_t>(value, 0),
                                                   read_big_endian<std::uint64_t>(key, 1 + sizeof(InodeId))});
                             }));
  return ranges;
}

void insert_range(SetState& state, pb::Attributes& attributes, BlockRange range) {
  if (range.begin >= range.end) return;
  pb::BlockMap& map = *attributes.mutable_block_map();
  if (range.begin == 0) return map.set_prefix_block_count(range.end);
  map.set_other_block_count(map.other_block_count() + (range.end - range.begin));
  state.store.put(make_range_key(attributes.inode_id(), range.end), encode_integer(range.begin));
}

void erase_range(SetState& state, pb::Attributes& attributes, BlockRange range) {
  pb::BlockMap& map = *attributes.mutable_block_map();
  if (range.begin == 0) return map.clear_prefix_block_count();
  map.set_other_block_count(map.other_block_count() - (range.end - range.begin));
  state.store.remove(make_range_key(attributes.inode_id(), range.end));
}

Status add_range(SetState& state, pb::Attributes& attributes, BlockRange added) {
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges, list_ranges(state, attributes, added));
  for (const BlockRange& range : ranges) {
    if (range.begin <= added.begin && added.end <= range.end) return {};
    erase_range(state, attributes, range);
    added = {std::min(added.begin, range.begin), std::max(added.end, range.end)};
  }
  insert_range(state, attributes, added);
  return {};
}

// Call it when `block_count` mapped blocks are written or removed, since each may be a joined hole.
void reduce_joined_holes(pb::Attributes& attributes, std::uint64_t block_count) {
  pb::BlockMap& map = *attributes.mutable_block_map();
  map.set_joined_hole_block_count(map.joined_hole_block_count() -
                                  std::min(map.joined_hole_block_count(), block_count));
}

// Merges ranges of `blocks` if they are too many for one command. Returns the number of blocks that it adds.
Result<std::uint64_t> join_excess_ranges(SetState& state, pb::Attributes& attributes, BlockRange blocks) {
  if (std::min(blocks.end - blocks.begin, attributes.block_map().other_block_count()) < kMaxChangedRangeCount)
    return 0;
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges,
               list_ranges(state, attributes, blocks, kMaxChangedRangeCount));
  if (ranges.size() < kMaxChangedRangeCount) return 0;
  const std::uint64_t previous_count = count_data_blocks(attributes.block_map());
  SHOAL_TRY(add_range(state, attributes, {ranges.front().begin, ranges.back().end}));
  return count_data_blocks(attributes.block_map()) - previous_count;
}

}  // namespace

Status create_block_map(SetState& state, pb::Attributes& attributes) {
  if (attributes.has_block_map() || state.command_version == 0) return {};
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges, list_ranges(state, attributes, {0, UINT64_MAX}));
  attributes.mutable_block_map();
  for (const BlockRange& range : ranges) insert_range(state, attributes, range);
  return {};
}

Status add_blocks(SetState& state, pb::Attributes& attributes, std::uint64_t begin, std::uint64_t end) {
  if (!attributes.has_block_map() || begin >= end) return {};
  const BlockRange blocks = get_overlapped_blocks(begin, end);
  const std::uint64_t previous_count = count_data_blocks(attributes.block_map());
  SHOAL_TRY(add_range(state, attributes, blocks));
  const std::uint64_t added_count = count_data_blocks(attributes.block_map()) - previous_count;
  reduce_joined_holes(attributes, blocks.end - blocks.begin - added_count);
  return {};
}

Status remove_blocks(SetState& state, pb::Attributes& attributes, std::uint64_t begin, std::uint64_t end) {
  const BlockRange removed{count_file_blocks(begin),
                           end >= attributes.size() ? count_file_blocks(end) : end / kFileBlockSize};
  if (!attributes.has_block_map() || removed.begin >= removed.end) return {};
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges, list_ranges(state, attributes, removed));
  for (const BlockRange& range : ranges) {
    if (range.end == removed.begin || range.begin == removed.end) continue;
    erase_range(state, attributes, range);
    insert_range(state, attributes, {range.begin, removed.begin});
    insert_range(state, attributes, {removed.end, range.end});
    reduce_joined_holes(attributes, std::min(range.end, removed.end) - std::max(range.begin, removed.begin));
  }
  return {};
}

Result<std::uint64_t> count_added_data_blocks(SetState& state, const pb::Attributes& attributes,
                                              std::uint64_t begin, std::uint64_t end) {
  if (begin >= end) return 0;
  const BlockRange blocks = get_overlapped_blocks(begin, end);
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges,
               list_ranges(state, attributes, blocks, kMaxChangedRangeCount));
  std::uint64_t mapped_count = 0;
  for (const BlockRange& range : ranges)
    mapped_count += std::min(range.end, blocks.end) - std::max(range.begin, blocks.begin);
  // As in reduce_joined_holes, each mapped block may be a joined hole.
  return blocks.end - blocks.begin - mapped_count +
         std::min(attributes.block_map().joined_hole_block_count(), mapped_count);
}

Status limit_range_count(SetState& state, pb::Inode& inode, std::uint64_t begin, std::uint64_t end) {
  SHOAL_ASSIGN(const std::uint64_t hole_block_count,
               join_excess_ranges(state, *inode.mutable_attributes(), get_overlapped_blocks(begin, end)));
  if (hole_block_count == 0) return {};
  put_inode(state, inode);
  return ErrorCode::kBlocked;
}

Status limit_truncated_range_count(SetState& state, pb::Inode& inode, std::uint64_t size) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  SHOAL_ASSIGN(const std::uint64_t hole_block_count,
               join_excess_ranges(state, attributes, get_overlapped_blocks(size, kMaxFileSize)));
  if (hole_block_count == 0) return {};
  if (pb::BlockMap& map = *attributes.mutable_block_map(); state.command_version >= 4)
    map.set_joined_hole_block_count(map.joined_hole_block_count() + hole_block_count);
  put_inode(state, inode);
  return ErrorCode::kBlocked;
}

Result<bool> remove_block_ranges(SetState& state, InodeId inode_id) {
  std::vector<std::string> keys;
  SHOAL_TRY(scan_prefix(state.store, make_key(Table::kBlockRange, inode_id),
                        [&](std::string_view key, std::string_view) {
                          keys.emplace_back(key);
                          return keys.size() < kMaxChangedRangeCount;
                        }));
  for (const std::string& key : keys) state.store.remove(key);
  return keys.size() < kMaxChangedRangeCount;
}

Status list_data_ranges(SetState& state, const pb::ListDataRanges& request, pb::SetResponse& response) {
  SHOAL_ASSIGN(pb::Inode inode, get_regular_file(state, request.inode_id()));
  const pb::Attributes& attributes = inode.attributes();
  const BlockRange blocks{request.offset() / kFileBlockSize + 1, UINT64_MAX};
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges, list_ranges(state, attributes, blocks, request.limit()));
  for (const BlockRange& range : ranges) {
    const std::uint64_t begin = std::max(range.begin * kFileBlockSize, request.offset());
    const std::uint64_t end = std::min(range.end * kFileBlockSize, attributes.size());
    append_byte_range(*response.mutable_data_ranges(), begin, end);
  }
  *response.mutable_outcome()->mutable_attributes() = std::move(*inode.mutable_attributes());
  return {};
}

}  // namespace shoal
