#include "client/data/file_holes.h"

#include "client/client.h"
#include "client/data/write_queue.h"
#include "protocol/chunk_range.h"

namespace shoal {
namespace {

// Programs such as grep ask for the first hole of every large file. After this many chunks full of data, the
// rest of a reserved interval is reported as data too, which lseek allows.
constexpr ChunkIndex kMaxHoleSearchChunkCount = 256;

// Returns the bytes of `range` that lie in blocks with data.
Task<Result<IntervalSet>> fetch_extents(Session& session, const pb::Attributes& attributes,
                                        ChunkRange range) {
  pb::SetRequest request;
  pb::ReadChunk& read = *request.mutable_read_chunk();
  read.set_inode_id(attributes.inode_id());
  read.set_chunk_index(range.index);
  read.set_length(kChunkSize);
  read.set_returns_blob_ranges(true);
  const SetReply reply = co_await session.router.call_slot(get_chunk_slot(attributes.inode_id(), range.index),
                                                           std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  const pb::SetResponse& response = reply.response;
  const auto& blobs = response.blob_ranges().ranges();
  const std::uint64_t visible_length =
      range.index == 0 ? kChunkSize
                       : get_visible_length(attributes.stripes(), range.index, response.chunk_epoch());
  IntervalSet extents;
  for (int index = 0; index < std::min(blobs.size(), response.payload_offsets_size()); ++index) {
    const std::uint64_t begin = response.payload_offsets(index);
    const std::uint64_t end = std::min(begin + blobs[index].length(), visible_length);
    if (begin >= end) continue;
    extents.add({static_cast<std::uint32_t>(begin / kFileBlockSize * kFileBlockSize),
                 static_cast<std::uint32_t>(count_file_blocks(end) * kFileBlockSize)});
  }
  co_return extents.intersect(IntervalSet(range.bytes));
}

// For a file without a block map, whose holes within a chunk only that chunk records.
Task<Result<std::uint64_t>> search_chunks(Session& session, const pb::Attributes& attributes,
                                          std::uint64_t offset, SeekTarget target) {
  const IntervalSet indexes =
      get_possible_chunks(attributes).intersect(IntervalSet(get_chunk_indexes(offset, attributes.size())));
  if (target == SeekTarget::kData) {
    for (const Interval& interval : indexes.get_intervals()) {
      for (ChunkIndex index = interval.begin; index < interval.end; ++index) {
        const ChunkRange range = get_chunk_range(index, offset, attributes.size());
        SHOAL_CO_ASSIGN(const IntervalSet extents, co_await fetch_extents(session, attributes, range));
        if (!extents.empty()) co_return get_chunk_start(index) + extents.get_intervals().front().begin;
      }
    }
    co_return ErrorCode::kOutOfRange;
  }
  if (!indexes.contains(get_chunk_index(offset))) co_return offset;
  const Interval interval = indexes.get_intervals().front();
  const ChunkIndex end_index = std::min(interval.end, interval.begin + kMaxHoleSearchChunkCount);
  for (ChunkIndex index = interval.begin; index < end_index; ++index) {
    const ChunkRange range = get_chunk_range(index, offset, attributes.size());
    SHOAL_CO_ASSIGN(const IntervalSet extents, co_await fetch_extents(session, attributes, range));
    if (!extents.contains(range.bytes.begin)) co_return range.get_file_offset();
    if (!extents.contains(range.bytes))
      co_return get_chunk_start(index) + extents.get_intervals().front().end;
  }
  co_return std::min(get_chunk_start(interval.end), attributes.size());
}

}  // namespace

Task<Result<pb::SetResponse>> fetch_data_ranges(Session& session, InodeId inode_id, std::uint64_t offset,
                                                std::uint32_t limit) {
  pb::SetRequest request;
  pb::ListDataRanges& listing = *request.mutable_list_data_ranges();
  listing.set_inode_id(inode_id);
  listing.set_offset(offset);
  listing.set_limit(limit);
  SetReply reply = co_await session.router.call_slot(get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(reply.response);
}

Task<Result<std::uint64_t>> Client::seek_file(InodeId inode_id, std::uint64_t offset, SeekTarget target) {
  SHOAL_CO_TRY(co_await drain_buffered_writes(*session_, inode_id));
  SHOAL_CO_ASSIGN(const pb::SetResponse response, co_await fetch_data_ranges(*session_, inode_id, offset, 1));
  const auto& ranges = response.data_ranges();
  const pb::Attributes& attributes = response.outcome().attributes();
  if (!may_report_holes(attributes) && offset < attributes.size())
    co_return target == SeekTarget::kData ? offset : attributes.size();
  if (offset >= attributes.size() || (target == SeekTarget::kData && ranges.empty()))
    co_return ErrorCode::kOutOfRange;
  if (!attributes.has_block_map()) co_return co_await search_chunks(*session_, attributes, offset, target);
  if (target == SeekTarget::kData) co_return ranges[0].begin();
  co_return !ranges.empty() && ranges[0].begin() == offset ? ranges[0].end() : offset;
}

}  // namespace shoal
