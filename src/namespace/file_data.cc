#include "namespace/file_data.h"

#include <algorithm>

#include "common/safety_rule.h"
#include "layout/stripes.h"
#include "namespace/extents.h"
#include "namespace/inodes.h"
#include "namespace/records.h"

namespace shoal {
namespace {

// Beyond this many reserved intervals, the two nearest are joined.
constexpr std::size_t kMaxReservedIntervalCount = 256;

// Writes the payload at `offset`, or else clears `hole_length` bytes there.
Status modify_chunk(SetState& state, Slot slot, pb::Chunk& chunk, std::uint32_t offset,
                    std::uint32_t payload_size, std::uint32_t hole_length) {
  if (payload_size + hole_length == 0) return {};
  if (chunk.extents_size() >= kMaxExtentCount) return ErrorCode::kFragmented;
  clear_range(state, slot, chunk, {offset, offset + hole_length});
  write_payload(state, slot, chunk, {offset, offset + payload_size});
  return {};
}

// Hides the bytes from `size` on in every later chunk, and refuses the writes that are in progress.
void truncate_stripes(SetState& state, pb::Attributes& attributes, std::uint64_t size) {
  pb::StripeState& stripes = *attributes.mutable_stripes();
  stripes.set_data_epoch(stripes.data_epoch() + 1);
  stripes.set_last_truncation_epoch(stripes.data_epoch());
  stripes.set_append_pending(false);
  auto& truncations = *stripes.mutable_truncations();
  while (!truncations.empty() && truncations.rbegin()->size() >= size) truncations.RemoveLast();
  pb::Truncation& truncation = *truncations.Add();
  truncation.set_epoch(stripes.data_epoch());
  truncation.set_size(size);
  state.store.put(make_key(Table::kTruncated, attributes.inode_id()), {});
}

void add_reservation(pb::StripeState& stripes, Interval chunk_indexes) {
  IntervalSet reserved(stripes.reserved_bounds());
  reserved.add({std::max(chunk_indexes.begin, 1U), chunk_indexes.end});
  const std::span<const Interval> intervals = reserved.get_intervals();
  if (intervals.size() > kMaxReservedIntervalCount) {
    Interval smallest_gap{0, UINT32_MAX};
    for (std::size_t index = 1; index < intervals.size(); ++index) {
      const Interval gap{intervals[index - 1].end, intervals[index].begin};
      if (gap.end - gap.begin < smallest_gap.end - smallest_gap.begin) smallest_gap = gap;
    }
    reserved.add(smallest_gap);
  }
  *stripes.mutable_reserved_bounds() = reserved.to_bounds();
}

void apply_truncations(SetState& state, Slot slot, pb::Chunk& chunk, ChunkIndex chunk_index,
                       const pb::StripeState& stripes) {
  clear_range(state, slot, chunk, {get_visible_length(stripes, chunk_index, chunk.data_epoch()), kChunkSize});
  chunk.set_data_epoch(std::max(chunk.data_epoch(), stripes.data_epoch()));
}

void save_inode(SetState& state, pb::Inode& inode, pb::Outcome& outcome) {
  put_inode(state, inode);
  *outcome.mutable_attributes() = std::move(*inode.mutable_attributes());
}

}  // namespace

Status write_inode(SetState& state, const pb::WriteInode& request, std::uint32_t payload_size,
                   pb::Outcome& outcome) {
  SHOAL_ASSIGN(pb::Inode inode, get_regular_file(state, request.inode_id()));
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (request.has_data_epoch() && request.data_epoch() != attributes.stripes().data_epoch() &&
      is_enforced(SafetyRule::kCheckDataEpoch)) {
    return ErrorCode::kStaleDataEpoch;
  }
  if (request.finishes_append() && attributes.size() != request.offset()) return ErrorCode::kStaleDataEpoch;
  SHOAL_TRY(modify_chunk(state, get_slot(request.inode_id()), *inode.mutable_first_chunk(), request.offset(),
                         payload_size, request.hole_length()));
  if (request.finishes_append()) attributes.mutable_stripes()->set_append_pending(false);
  const std::uint64_t payload_end = payload_size == 0 ? 0 : request.offset() + payload_size;
  attributes.set_size(std::max({attributes.size(), payload_end, request.end()}));
  update_modification_time(attributes, state.get_clock());
  save_inode(state, inode, outcome);
  return {};
}

Status append_to_file(SetState& state, const pb::Append& request, std::uint32_t payload_size,
                      pb::Outcome& outcome) {
  SHOAL_ASSIGN(pb::Inode inode, get_regular_file(state, request.inode_id()));
  pb::Attributes& attributes = *inode.mutable_attributes();
  const std::uint64_t end = attributes.size() + request.length();
  if (end > kMaxFileSize) return ErrorCode::kFileTooLarge;
  outcome.set_offset(attributes.size());
  if (payload_size == request.length() && end <= kChunkSize) {
    pb::WriteInode write;
    write.set_inode_id(request.inode_id());
    write.set_offset(attributes.size());
    return write_inode(state, write, payload_size, outcome);
  }
  pb::StripeState& stripes = *attributes.mutable_stripes();
  if (!stripes.append_pending()) {
    stripes.set_data_epoch(stripes.data_epoch() + 1);
  } else if (stripes.data_epoch() == request.cancelled_epoch()) {
    truncate_stripes(state, attributes, attributes.size());
  } else {
    *outcome.mutable_attributes() = std::move(attributes);
    return ErrorCode::kConflict;
  }
  stripes.set_append_pending(true);
  add_reservation(stripes, {get_chunk_index(attributes.size()), get_chunk_index(end - 1) + 1});
  save_inode(state, inode, outcome);
  return ErrorCode::kNeedsTransaction;
}

Status reserve_chunks(SetState& state, const pb::ReserveChunks& request, pb::Outcome& outcome) {
  SHOAL_ASSIGN(pb::Inode inode, get_regular_file(state, request.inode_id()));
  pb::Attributes& attributes = *inode.mutable_attributes();
  // An appender must be the only writer in its epoch.
  if (attributes.stripes().append_pending()) truncate_stripes(state, attributes, attributes.size());
  add_reservation(*attributes.mutable_stripes(), {request.begin_index(), request.end_index()});
  save_inode(state, inode, outcome);
  return {};
}

Status write_chunk(SetState& state, const pb::WriteChunk& request, std::uint32_t payload_size) {
  const Slot slot = get_chunk_slot(request.inode_id(), request.chunk_index());
  pb::Chunk chunk = find_chunk(state, request.inode_id(), request.chunk_index()).value_or(pb::Chunk());
  if (request.stripes().data_epoch() < chunk.data_epoch() && is_enforced(SafetyRule::kCheckDataEpoch)) {
    return ErrorCode::kStaleDataEpoch;
  }
  if (chunk.extents_size() >= kMaxExtentCount) return ErrorCode::kFragmented;
  apply_truncations(state, slot, chunk, request.chunk_index(), request.stripes());
  const Status status =
      modify_chunk(state, slot, chunk, request.offset(), payload_size, request.hole_length());
  put_record(state.store, make_chunk_key(request.inode_id(), request.chunk_index()), chunk);
  return status;
}

void trim_chunks(SetState& state, const pb::TrimChunks& request) {
  for (const ChunkIndex chunk_index : request.chunk_indexes()) {
    const Slot slot = get_chunk_slot(request.inode_id(), chunk_index);
    const std::string key = make_chunk_key(request.inode_id(), chunk_index);
    pb::Chunk chunk = get_record<pb::Chunk>(state.store, key).value_or(pb::Chunk());
    if (request.has_stripes()) {
      // The record stays even if it is empty, to refuse delayed writes.
      apply_truncations(state, slot, chunk, chunk_index, request.stripes());
      put_record(state.store, key, chunk);
    } else {
      clear_range(state, slot, chunk, {0, kChunkSize});
      state.store.remove(key);
    }
  }
}

void finish_truncation(SetState& state, const pb::FinishTruncation& request) {
  Result<pb::Inode> inode = get_inode(state, request.inode_id());
  if (!inode) return;
  pb::StripeState& stripes = *inode->mutable_attributes()->mutable_stripes();
  if (stripes.fence_epoch() <= request.data_epoch()) stripes.clear_fence_epoch();
  auto& truncations = *stripes.mutable_truncations();
  truncations.erase(truncations.begin(),
                    std::ranges::upper_bound(truncations, request.data_epoch(), {}, &pb::Truncation::epoch));
  if (truncations.empty()) state.store.remove(make_key(Table::kTruncated, request.inode_id()));
  put_inode(state, *inode);
}

void defragment_chunk(SetState& state, const pb::DefragmentChunk& request) {
  std::optional<pb::Chunk> chunk = find_chunk(state, request.inode_id(), request.chunk_index());
  if (!chunk || hash_extents(*chunk) != request.extents_hash()) return;
  defragment(state, get_chunk_slot(request.inode_id(), request.chunk_index()), *chunk);
  if (request.chunk_index() != 0) {
    put_record(state.store, make_chunk_key(request.inode_id(), request.chunk_index()), *chunk);
    return;
  }
  update_inode(state, request.inode_id(),
               [&](pb::Inode& inode) { *inode.mutable_first_chunk() = *std::move(chunk); });
}

void fence_chunk_writes(SetState& state, InodeId inode_id) {
  Result<pb::Inode> inode = get_inode(state, inode_id);
  if (!inode || !inode->attributes().has_stripes()) return;
  pb::Attributes& attributes = *inode->mutable_attributes();
  truncate_stripes(state, attributes, attributes.size());
  attributes.mutable_stripes()->set_fence_epoch(attributes.stripes().data_epoch());
  put_inode(state, *inode);
}

bool is_being_fenced(SetState& state, InodeId inode_id) {
  const Result<pb::Inode> inode = get_inode(state, inode_id);
  return inode && inode->attributes().stripes().fence_epoch() != 0;
}

void resize_file(SetState& state, pb::Inode& inode, std::uint64_t size) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const std::uint64_t kept_size = std::min(size, attributes.size());
  clear_range(state, get_slot(attributes.inode_id()), *inode.mutable_first_chunk(),
              {static_cast<std::uint32_t>(std::min(kept_size, kChunkSize)), kChunkSize});
  if (attributes.has_stripes()) truncate_stripes(state, attributes, kept_size);
  attributes.set_size(size);
  update_modification_time(attributes, state.get_clock());
}

void remove_file(SetState& state, pb::Inode inode) {
  const pb::Attributes& attributes = inode.attributes();
  clear_range(state, get_slot(attributes.inode_id()), *inode.mutable_first_chunk(), {0, kChunkSize});
  state.store.remove(make_inode_key(attributes.inode_id()));
  if (!attributes.has_stripes()) return;
  const std::string key = make_key(Table::kTruncated, attributes.inode_id());
  if (attributes.stripes().reserved_bounds().empty()) {
    state.store.remove(key);
  } else {
    put_record(state.store, key, attributes.stripes());
  }
}

std::optional<pb::Chunk> find_chunk(SetState& state, InodeId inode_id, ChunkIndex chunk_index) {
  if (chunk_index != 0) return get_record<pb::Chunk>(state.store, make_chunk_key(inode_id, chunk_index));
  Result<pb::Inode> inode = get_inode(state, inode_id);
  if (!inode) return std::nullopt;
  return std::move(*inode->mutable_first_chunk());
}

}  // namespace shoal
