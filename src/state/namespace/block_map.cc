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
  const std::uint64_t end_block_limit = get_end_block_limit(attributes.block_map());
  if (attributes.block_map().other_block_count() == 0 || blocks.begin >= end_block_limit) return ranges;
  SHOAL_TRY(state.store.scan(make_range_key(attributes.inode_id(), blocks.begin),
                             make_range_key(attributes.inode_id(), end_block_limit),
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
  for (pb::BlockMap::Counter& counter : *map.mutable_counters()) {
    if (range.end <= counter.end_block())
      counter.set_block_count(counter.block_count() + (range.end - range.begin));
  }
  state.store.put(make_range_key(attributes.inode_id(), range.end), encode_integer(range.begin));
}

void erase_range(SetState& state, pb::Attributes& attributes, BlockRange range) {
  pb::BlockMap& map = *attributes.mutable_block_map();
  if (range.begin == 0) return map.clear_prefix_block_count();
  map.set_other_block_count(map.other_block_count() - (range.end - range.begin));
  for (pb::BlockMap::Counter& counter : *map.mutable_counters()) {
    if (range.end <= counter.end_block())
      counter.set_block_count(counter.block_count() - (range.end - range.begin));
  }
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

// Returns the furthest counter that has not passed `end_block`, or a new one. No counter moves back, so each
// step of the truncation with the greatest size brings it closer to its end, whatever the others do.
pb::BlockMap::Counter& get_or_add_counter(pb::BlockMap& map, std::uint64_t end_block) {
  for (pb::BlockMap::Counter& counter : *map.mutable_counters()) {
    if (counter.end_block() <= end_block) return counter;
  }
  return *map.add_counters();
}

Result<bool> has_excess_ranges(SetState& state, const pb::Attributes& attributes, BlockRange blocks) {
  if (attributes.block_map().other_block_count() < kMaxChangedRangeCount) return false;
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges,
               list_ranges(state, attributes, blocks, kMaxChangedRangeCount));
  return ranges.size() == kMaxChangedRangeCount;
}

// Removes records from `end_block` on. Returns false if some may remain.
Result<bool> remove_range_records(SetState& state, InodeId inode_id, std::uint64_t end_block) {
  std::vector<std::string> keys;
  SHOAL_TRY(state.store.scan(make_range_key(inode_id, end_block),
                             get_prefix_end(make_key(Table::kBlockRange, inode_id)),
                             [&](std::string_view key, std::string_view) {
                               keys.emplace_back(key);
                               return keys.size() < kMaxChangedRangeCount;
                             }));
  for (const std::string& key : keys) state.store.remove(key);
  return keys.size() < kMaxChangedRangeCount;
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
  return add_range(state, attributes, get_overlapped_blocks(begin, end));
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
  return blocks.end - blocks.begin - mapped_count;
}

Status limit_range_count(SetState& state, pb::Inode& inode, std::uint64_t begin, std::uint64_t end) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const BlockRange blocks = get_overlapped_blocks(begin, end);
  if (std::min(blocks.end - blocks.begin, attributes.block_map().other_block_count()) < kMaxChangedRangeCount)
    return {};
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges,
               list_ranges(state, attributes, blocks, kMaxChangedRangeCount));
  if (ranges.size() < kMaxChangedRangeCount) return {};
  SHOAL_TRY(add_range(state, attributes, {ranges.front().begin, ranges.back().end}));
  put_inode(state, inode);
  return ErrorCode::kBlocked;
}

Status limit_truncated_range_count(SetState& state, pb::Inode& inode, std::uint64_t size) {
  if (state.command_version < 4) return limit_range_count(state, inode, size, kMaxFileSize);
  pb::Attributes& attributes = *inode.mutable_attributes();
  const std::uint64_t end_block = count_file_blocks(size);
  SHOAL_ASSIGN(const bool has_excess, has_excess_ranges(state, attributes, {end_block, UINT64_MAX}));
  if (!has_excess) return {};

  pb::BlockMap& map = *attributes.mutable_block_map();
  pb::BlockMap::Counter& counter = get_or_add_counter(map, end_block);
  SHOAL_ASSIGN(const std::vector<BlockRange> ranges,
               list_ranges(state, attributes, {counter.end_block() + 1, end_block}, kMaxChangedRangeCount));
  for (const BlockRange& range : ranges) {
    if (range.begin == 0 || range.end > end_block) continue;
    counter.set_end_block(range.end);
    counter.set_block_count(counter.block_count() + (range.end - range.begin));
  }
  if (ranges.size() == kMaxChangedRangeCount) {
    put_inode(state, inode);
    return ErrorCode::kBlocked;
  }
  map.set_other_block_count(counter.block_count());
  map.clear_counters();
  map.set_stale_end_block(end_block + 1);
  if (!ranges.empty() && ranges.back().end > end_block) {
    if (ranges.back().begin == 0) map.clear_prefix_block_count();
    insert_range(state, attributes, {ranges.back().begin, end_block});
  }
  return {};
}

Status remove_stale_ranges(SetState& state, pb::Inode& inode) {
  const std::uint64_t end_block = inode.attributes().block_map().stale_end_block();
  if (end_block == 0) return {};
  SHOAL_ASSIGN(const bool is_complete, remove_range_records(state, inode.attributes().inode_id(), end_block));
  if (!is_complete) return ErrorCode::kBlocked;
  inode.mutable_attributes()->mutable_block_map()->clear_stale_end_block();
  put_inode(state, inode);
  return {};
}

Result<bool> remove_block_ranges(SetState& state, InodeId inode_id) {
  return remove_range_records(state, inode_id, 0);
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
