#include "client/file_holes.h"

#include "client/chunk_range.h"
#include "client/client.h"
#include "client/lookup.h"

namespace shoal {
namespace {

// Programs such as grep ask for the first hole of every large file. After this many chunks full of data,
// the rest of a reserved interval is reported as data too, which lseek allows.
constexpr ChunkIndex kMaxHoleSearchChunkCount = 256;

// Returns the indexes of the chunks that may hold data, between `offset` and the end of the file.
IntervalSet get_candidate_chunks(const pb::Attributes& attributes, std::uint64_t offset) {
  IntervalSet indexes(attributes.stripes().reserved_bounds());
  indexes.add(0);
  return indexes.intersect(IntervalSet(get_chunk_indexes(offset, attributes.size())));
}

// Returns the intervals of a chunk that hold data, within `range`.
Task<Result<IntervalSet>> fetch_extents(Session& session, const pb::Attributes& attributes,
                                        ChunkRange range) {
  pb::SetRequest request;
  request.set_write_lease_id(session.get_write_lease_id(attributes.inode_id()));
  pb::ReadChunk& read = *request.mutable_read_chunk();
  read.set_inode_id(attributes.inode_id());
  read.set_chunk_index(range.index);
  read.set_offset(range.bytes.begin);
  read.set_length(range.get_length());
  read.set_omits_content(true);
  const SetReply reply = co_await session.router.call_slot(get_chunk_slot(attributes.inode_id(), range.index),
                                                           std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  const IntervalSet extents(reply.response.extent_bounds());
  if (range.index == 0) co_return extents;
  const std::uint32_t visible_length =
      get_visible_length(attributes.stripes(), range.index, reply.response.chunk_epoch());
  co_return extents.intersect(IntervalSet({0, visible_length}));
}

Task<Result<std::uint64_t>> find_data(Session& session, const pb::Attributes& attributes,
                                      std::uint64_t offset) {
  const IntervalSet candidates = get_candidate_chunks(attributes, offset);
  for (const Interval& interval : candidates.get_intervals()) {
    for (ChunkIndex index = interval.begin; index < interval.end; ++index) {
      const ChunkRange range = get_chunk_range(index, offset, attributes.size());
      SHOAL_CO_ASSIGN(const IntervalSet extents, co_await fetch_extents(session, attributes, range));
      if (!extents.empty()) co_return get_chunk_start(index) + extents.get_intervals().front().begin;
    }
  }
  co_return ErrorCode::kOutOfRange;
}

Task<Result<std::uint64_t>> find_hole(Session& session, const pb::Attributes& attributes,
                                      std::uint64_t offset) {
  const IntervalSet candidates = get_candidate_chunks(attributes, offset);
  if (!candidates.contains(get_chunk_index(offset))) co_return offset;
  const Interval interval = candidates.get_intervals().front();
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

std::uint64_t get_unreserved_size(const pb::Attributes& attributes) {
  if (attributes.size() <= kChunkSize) return 0;
  const std::uint64_t reserved_size = get_candidate_chunks(attributes, 0).count_values() * kChunkSize;
  return attributes.size() - std::min(reserved_size, attributes.size());
}

Task<Result<std::uint64_t>> Client::seek_file(InodeId inode_id, std::uint64_t offset, SeekTarget target) {
  SHOAL_CO_ASSIGN(const pb::Attributes attributes, co_await fetch_attributes(*session_, inode_id));
  if (offset >= attributes.size()) co_return ErrorCode::kOutOfRange;
  co_return co_await (target == SeekTarget::kData ? find_data : find_hole)(*session_, attributes, offset);
}

}  // namespace shoal
