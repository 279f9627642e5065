#include "tools/fsck/block_map_repair.h"

#include "protocol/nonzero_blocks.h"
#include "protocol/stripes.h"
#include "routing/chunk_content.h"
#include "state/namespace/keys.h"
#include "tools/fsck/record_decoder.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

constexpr std::size_t kMaxConcurrentFileCount = 16;

using ChunkList = std::vector<std::pair<ChunkIndex, pb::Chunk>>;

std::optional<pb::Chunk> parse_chunk_with_data(const pb::Record& record) {
  pb::Chunk chunk;
  if (record.key().size() != make_chunk_key(0, 0).size() || !chunk.ParseFromString(record.value()) ||
      chunk.extents().empty())
    return std::nullopt;
  return chunk;
}

// `begin` and `end` are byte offsets.
Task<Result<bool>> is_mapped(Router& router, const pb::Attributes& attributes, std::uint64_t begin,
                             std::uint64_t end) {
  const std::uint64_t end_block = count_file_blocks(end);
  if (!attributes.has_block_map() || end_block <= attributes.block_map().prefix_block_count()) co_return true;
  const InodeId inode_id = attributes.inode_id();
  const std::uint64_t end_block_limit = get_end_block_limit(attributes.block_map());
  if (end_block >= end_block_limit) co_return false;
  SHOAL_CO_ASSIGN(
      const pb::SetResponse page,
      co_await scan_slot(router, get_slot(inode_id), make_key(Table::kBlockRange, inode_id, end_block),
                         make_key(Table::kBlockRange, inode_id, end_block_limit), /*page_size=*/1));
  if (page.records().empty()) co_return false;
  const std::optional<BlockRange> blocks = parse_block_range(page.records(0));
  co_return blocks && blocks->begin <= begin / kFileBlockSize;
}

// `offsets` and the result are relative to the chunk. Returns the intervals that the map does not wholly
// include.
Task<Result<IntervalSet>> find_unmapped_intervals(Router& router, const pb::Attributes& attributes,
                                                  ChunkIndex index, const IntervalSet& offsets) {
  const std::uint64_t start = get_chunk_start(index);
  IntervalSet unmapped;
  for (const Interval& range : offsets.get_intervals()) {
    SHOAL_CO_ASSIGN(const bool has_blocks,
                    co_await is_mapped(router, attributes, start + range.begin, start + range.end));
    if (!has_blocks) unmapped.add(range);
  }
  co_return unmapped;
}

// Returns `offsets` without the blocks of zeros. Unreadable content counts as data: it must neither become a
// hole nor stop a recovery.
Task<IntervalSet> exclude_zero_blocks(Router& router, InodeId inode_id, ChunkIndex index,
                                      const IntervalSet& offsets) {
  if (offsets.empty()) co_return offsets;
  const Interval range{0, offsets.get_intervals().back().end};
  pb::SetRequest request;
  pb::ReadChunk& read = *request.mutable_read_chunk();
  read.set_inode_id(inode_id);
  read.set_chunk_index(index);
  read.set_length(range.end);
  const SetReply reply = co_await router.call_slot(get_chunk_slot(inode_id, index), std::move(request));
  if (!reply.get_status()) co_return offsets;
  co_return offsets.intersect(find_nonzero_blocks(assemble_chunk_content(reply, range).view()));
}

Task<Status> map_extents(Session& session, const pb::Attributes& attributes, ChunkIndex index,
                         const pb::Chunk& chunk) {
  const std::uint64_t start = get_chunk_start(index);
  if (start >= attributes.size()) co_return {};
  const auto visible_length = static_cast<std::uint32_t>(std::min<std::uint64_t>(
      get_visible_length(attributes.stripes(), index, chunk.data_epoch()), attributes.size() - start));
  IntervalSet offsets;
  for (const pb::Extent& extent : chunk.extents())
    offsets.add({extent.offset(), std::min(extent.offset() + extent.length(), visible_length)});
  // The first comparison with the map avoids reading most chunks of undamaged files.
  SHOAL_CO_ASSIGN(offsets, co_await find_unmapped_intervals(session.router, attributes, index, offsets));
  offsets = co_await exclude_zero_blocks(session.router, attributes.inode_id(), index, offsets);
  SHOAL_CO_ASSIGN(offsets, co_await find_unmapped_intervals(session.router, attributes, index, offsets));
  for (const Interval& range : offsets.get_intervals()) {
    pb::SetRequest request;
    pb::ReserveChunks& reservation = *request.mutable_reserve_chunks();
    reservation.set_inode_id(attributes.inode_id());
    reservation.mutable_written_range()->set_begin(start + range.begin);
    reservation.mutable_written_range()->set_end(start + range.end);
    const SetReply reply =
        co_await session.call_mutation(get_slot(attributes.inode_id()), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
  }
  co_return {};
}

Task<Status> repair_file(Session& session, InodeId inode_id, std::optional<pb::Attributes> attributes,
                         const ChunkList& chunks, bool repairs_all_files) {
  if (!attributes) {
    SHOAL_CO_ASSIGN(attributes, co_await fetch_stored_attributes(session.router, inode_id));
  }
  if (!attributes || !(repairs_all_files || attributes->is_suspect())) co_return {};
  for (const auto& [index, chunk] : chunks)
    SHOAL_CO_TRY(co_await map_extents(session, *attributes, index, chunk));
  co_return {};
}

Task<Status> repair_page(Session& session, const RecordPage& page, bool repairs_all_files) {
  std::map<InodeId, ChunkList> chunks_by_id;
  std::vector<InodeId> inode_ids;
  for (const pb::Record& record : page) {
    std::optional<pb::Chunk> chunk = parse_chunk_with_data(record);
    if (!chunk) continue;
    const ChunkKeyParts key = parse_chunk_key(record.key());
    if (!chunks_by_id.contains(key.inode_id)) inode_ids.push_back(key.inode_id);
    chunks_by_id[key.inode_id].emplace_back(key.index, *std::move(chunk));
  }
  SHOAL_CO_ASSIGN(const auto attributes_by_id,
                  co_await fetch_attributes(session.router, std::move(inode_ids)));
  std::vector<Task<Status>> repairs;
  for (const auto& [inode_id, chunks] : chunks_by_id) {
    const auto found = attributes_by_id.find(inode_id);
    repairs.push_back(repair_file(
        session, inode_id, found == attributes_by_id.end() ? std::nullopt : std::optional(found->second),
        chunks, repairs_all_files));
  }
  for (const Status& status :
       co_await await_all(session.get_loop(), std::move(repairs), kMaxConcurrentFileCount))
    SHOAL_CO_TRY(status);
  co_return {};
}

Task<Status> map_slot_extents(Session& session, const pb::Attributes& attributes, Slot slot) {
  const std::string first_key = make_slot_epoch_key(slot, attributes.inode_id());
  const std::string end = get_prefix_end(first_key.substr(0, first_key.size() - sizeof(ChunkIndex)));
  for (std::string cursor = first_key; !cursor.empty();) {
    SHOAL_CO_ASSIGN(const pb::SetResponse page, co_await scan_slot(session.router, slot, cursor, end));
    for (const pb::Record& record : page.records()) {
      if (const std::optional<pb::Chunk> chunk = parse_chunk_with_data(record))
        SHOAL_CO_TRY(co_await map_extents(session, attributes, parse_chunk_key(record.key()).index, *chunk));
    }
    cursor = page.next_key();
  }
  co_return {};
}

SlotSet get_chunk_slots(const pb::Attributes& attributes) {
  const IntervalSet indexes = get_possible_chunks(attributes);
  if (indexes.count_values() > kSlotCount) return kAllSlots;
  SlotSet slots;
  for (const Interval& interval : indexes.get_intervals()) {
    for (ChunkIndex index = std::max(interval.begin, 1U); index < interval.end; ++index)
      slots.add(get_chunk_slot(attributes.inode_id(), index));
  }
  return slots;
}

}  // namespace

Task<Status> repair_block_map(Session& session, const pb::Attributes& attributes) {
  const SlotSet slots = get_chunk_slots(attributes);
  for (const Interval& interval : slots.get_intervals()) {
    for (Slot slot = interval.begin; slot < interval.end; ++slot)
      SHOAL_CO_TRY(co_await map_slot_extents(session, attributes, slot));
  }
  co_return {};
}

Task<Status> repair_block_maps(Session& session, std::uint32_t page_size, bool repairs_all_files) {
  static constexpr std::array kTables = {Table::kChunk};
  const auto handle_page = [&session, repairs_all_files](SetId /*set_id*/, const RecordPage& page) {
    return repair_page(session, page, repairs_all_files);
  };
  return scan_volume(session.router, page_size, handle_page, kTables);
}

}  // namespace shoal::fsck
