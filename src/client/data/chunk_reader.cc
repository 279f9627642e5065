#include "client/data/chunk_reader.h"

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "routing/chunk_content.h"

namespace shoal {
namespace {

Task<SetReply> call_read(Session& session, InodeId inode_id, ChunkRange range,
                         std::uint64_t fence_epoch = 0) {
  pb::SetRequest request;
  pb::ReadChunk& read = *request.mutable_read_chunk();
  read.set_inode_id(inode_id);
  read.set_chunk_index(range.index);
  read.set_offset(range.bytes.begin);
  read.set_length(range.get_length());
  read.set_fence_epoch(fence_epoch);
  SetReply reply =
      co_await session.replicas.read_chunk(get_chunk_slot(inode_id, range.index), std::move(request));
  for (const Bytes& payload : reply.payloads) session.content.add_fetched_bytes(payload.size());
  co_return reply;
}

// Asks the server, since a lease may have expired during the read.
Task<Status> check_not_truncated(Session& session, const pb::Attributes& attributes) {
  pb::Attributes current;
  SHOAL_CO_TRY(co_await read_first_chunk(session, attributes.inode_id(), {}, current));
  const bool is_same =
      current.stripes().last_truncation_epoch() == attributes.stripes().last_truncation_epoch();
  co_return is_same ? Status() : ErrorCode::kStaleDataEpoch;
}

}  // namespace

Task<Result<Bytes>> read_first_chunk(Session& session, InodeId inode_id, Interval range,
                                     pb::Attributes& attributes) {
  const pb::Attributes* shared = session.leases.find_shared_attributes(inode_id);
  const LeasedRead read{.inode_id = inode_id, .operation = pb::SetRequest::kReadChunk};
  // A proxy returns the whole file, which does not pay for a small part of a large one.
  const std::uint64_t max_fetch_size =
      std::max<std::uint64_t>(256 * kKiB, 16 * std::uint64_t{range.end - range.begin});
  if (shared != nullptr && shared->size() <= kMaxLeasedContentSize &&
      (shared->size() <= max_fetch_size || session.leases.find_valid_lease(read))) {
    SetReply reply = co_await session.leases.read_shared(read);
    SHOAL_CO_TRY(reply.get_status());
    attributes = std::move(*reply.response.mutable_outcome()->mutable_attributes());
    if (const std::uint64_t size = attributes.size(); size <= kMaxLeasedContentSize) {
      const auto end = static_cast<std::uint32_t>(std::min<std::uint64_t>(size, range.end));
      if (range.begin >= end) co_return Bytes();
      co_return assemble_chunk_content(reply, {0, end}).slice(range.begin, end - range.begin);
    }
  }
  SetReply reply = co_await call_read(session, inode_id, {0, range});
  SHOAL_CO_TRY(reply.get_status());
  attributes = std::move(*reply.response.mutable_outcome()->mutable_attributes());
  range.end = std::clamp<std::uint64_t>(attributes.size(), range.begin, range.end);
  co_return assemble_chunk_content(reply, range);
}

Task<Result<Bytes>> read_chunk_range(Session& session, pb::Attributes attributes, ChunkRange range) {
  if (range.index == 0) {
    pb::Attributes current;
    SHOAL_CO_ASSIGN(Bytes content,
                    co_await read_first_chunk(session, attributes.inode_id(), range.bytes, current));
    if (get_inode_version(current) != get_inode_version(attributes)) co_return ErrorCode::kStaleDataEpoch;
    co_return content;
  }
  const pb::StripeState& stripes = attributes.stripes();
  if (!IntervalSet(stripes.reserved_bounds()).contains(range.index))
    co_return assemble_chunk_content({}, range.bytes);
  const bool needs_fence =
      get_fenced_chunks(stripes).contains(range.index) && is_enforced(SafetyRule::kFenceChunkBeforeRead);
  const SetReply reply =
      co_await call_read(session, attributes.inode_id(), range, needs_fence ? stripes.fence_epoch() : 0);
  SHOAL_CO_TRY(reply.get_status());
  Bytes content = assemble_chunk_content(
      reply, range.bytes, get_visible_length(stripes, range.index, reply.response.chunk_epoch()));
  // The chunk may have been removed or trimmed since, and would then read as zeros.
  if (!reply.response.has_chunk_epoch() || reply.response.chunk_epoch() > stripes.data_epoch()) {
    SHOAL_CO_TRY(co_await check_not_truncated(session, attributes));
  }
  co_return content;
}

}  // namespace shoal
