#include "tools/fsck/block_map_repair.h"

#include "protocol/stripes.h"
#include "state/namespace/keys.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

constexpr std::size_t kMaxConcurrentFileCount = 16;

using ChunkList = std::vector<std::pair<ChunkIndex, pb::Chunk>>;

Task<Status> map_extents(Session& session, const pb::Attributes& attributes, ChunkIndex index,
                         const pb::Chunk& chunk) {
  const std::uint64_t start = get_chunk_start(index);
  const std::uint32_t visible_length = get_visible_length(attributes.stripes(), index, chunk.data_epoch());
  IntervalSet offsets;
  for (const pb::Extent& extent : chunk.extents())
    offsets.add({extent.offset(), std::min(extent.offset() + extent.length(), visible_length)});
  for (const Interval& range : offsets.get_intervals()) {
    const std::uint64_t end = std::min(start + range.end, attributes.size());
    if (start + range.begin >= end || end <= attributes.block_map().prefix_block_count() * kFileBlockSize)
      continue;
    pb::SetRequest request;
    pb::ReserveChunks& reservation = *request.mutable_reserve_chunks();
    reservation.set_inode_id(attributes.inode_id());
    reservation.mutable_written_range()->set_begin(start + range.begin);
    reservation.mutable_written_range()->set_end(end);
    const SetReply reply =
        co_await session.call_mutation(get_slot(attributes.inode_id()), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
  }
  co_return {};
}

Task<Status> repair_file(Session& session, InodeId inode_id, std::optional<pb::Attributes> attributes,
                         const ChunkList& chunks) {
  if (!attributes) {
    SHOAL_CO_ASSIGN(attributes, co_await fetch_stored_attributes(session.router, inode_id));
  }
  if (!attributes || !attributes->is_suspect()) co_return {};
  for (const auto& [index, chunk] : chunks)
    SHOAL_CO_TRY(co_await map_extents(session, *attributes, index, chunk));
  co_return {};
}

Task<Status> repair_page(Session& session, const RecordPage& page) {
  std::map<InodeId, ChunkList> chunks_by_id;
  std::vector<InodeId> inode_ids;
  for (const pb::Record& record : page) {
    pb::Chunk chunk;
    if (record.key().size() != make_chunk_key(0, 0).size() || !chunk.ParseFromString(record.value()) ||
        chunk.extents().empty())
      continue;
    const ChunkKeyParts key = parse_chunk_key(record.key());
    if (!chunks_by_id.contains(key.inode_id)) inode_ids.push_back(key.inode_id);
    chunks_by_id[key.inode_id].emplace_back(key.index, std::move(chunk));
  }
  SHOAL_CO_ASSIGN(const auto attributes_by_id,
                  co_await fetch_attributes(session.router, std::move(inode_ids)));
  std::vector<Task<Status>> repairs;
  for (const auto& [inode_id, chunks] : chunks_by_id) {
    const auto found = attributes_by_id.find(inode_id);
    repairs.push_back(
        repair_file(session, inode_id,
                    found == attributes_by_id.end() ? std::nullopt : std::optional(found->second), chunks));
  }
  for (const Status& status :
       co_await await_all(session.get_loop(), std::move(repairs), kMaxConcurrentFileCount))
    SHOAL_CO_TRY(status);
  co_return {};
}

}  // namespace

Task<Status> repair_block_maps(Session& session, std::uint32_t page_size) {
  static constexpr std::array kTables = {Table::kChunk};
  const auto handle_page = [&session](SetId /*set_id*/, const RecordPage& page) {
    return repair_page(session, page);
  };
  return scan_volume(session.router, page_size, handle_page, kTables);
}

}  // namespace shoal::fsck
