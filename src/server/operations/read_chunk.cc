// Returns a range of a chunk, or the blobs that hold it.
#include "rpc/admission_signal.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/record_reads.h"
#include "server/service/serving.h"
#include "state/namespace/file_data.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_chunk_slot(request.read_chunk().inode_id(), request.read_chunk().chunk_index());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_chunk_range(request.read_chunk().offset(), request.read_chunk().length());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::ReadChunk& read = request.read_chunk();
  if (read.chunk_index() == 0) {
    reads.inode_access = {.inode_id = read.inode_id(), .uses_content = true};
  } else {
    reads.keys.push_back(make_chunk_key(read.inode_id(), read.chunk_index()));
  }
}

// Only what decides on a lease. This read does not wait for an intent, whose resolution changes the
// attributes without a recall.
Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  if (request.read_chunk().chunk_index() != 0) return {};
  SHOAL_ASSIGN(std::optional<pb::Attributes> attributes,
               find_settled_attributes(context.state, request.read_chunk().inode_id()));
  if (attributes) *context.response.mutable_outcome()->mutable_attributes() = *std::move(attributes);
  return {};
}

// The request for a watch can be the only one of an open, also after the file's unlink.
void record_open_file(SetLeader& leader, const LeaderCall& call) {
  leader.file_uses.record_reply(call.connection_id, call.request, call.reply.response);
  const pb::Attributes& attributes = call.reply.response.outcome().attributes();
  if (attributes.link_count() == 0) leader.garbage_collector.renew_handle(attributes.inode_id());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::ReadChunk& read = call.request.read_chunk();
  if (read.fence_epoch() != 0) SHOAL_CO_TRY(co_await leader.chunk_collector.apply_fence(read));
  // A lease must be granted before the content is awaited.
  SHOAL_CO_TRY(
      co_await (call.request.has_lease_request() ? serve_read(leader, call) : begin_read(leader, call)));
  const Status status = co_await read_chunk(leader.context.state, read, call.reply);
  if (!status) call.reply.response.clear_lease();
  if (status && call.request.has_watch_interest()) record_open_file(leader, call);
  co_return status;
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& state) {
  const pb::ReadChunk& read = request.read_chunk();
  SHOAL_ASSIGN(const std::optional<pb::Chunk> chunk, find_chunk(state, read.inode_id(), read.chunk_index()));
  std::size_t byte_count = 0;
  if (!chunk) return byte_count;
  for (const pb::Extent& extent : chunk->extents()) {
    const std::uint32_t begin = std::max(extent.offset(), read.offset());
    const std::uint32_t end = std::min(extent.offset() + extent.length(), read.offset() + read.length());
    if (begin < end) byte_count += end - begin;
  }
  return read.returns_blob_ranges() && byte_count >= read.min_referenced_bytes() ? 0 : byte_count;
}

bool has_small_reply(const pb::SetRequest& request) {
  const pb::ReadChunk& read = request.read_chunk();
  return read.length() <= kBaseWindowSize ||
         (read.returns_blob_ranges() && read.min_referenced_bytes() <= kBaseWindowSize);
}

}  // namespace

constinit const Operation kReadChunkOperation{
    .operation_case = pb::SetRequest::kReadChunk,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
    .has_small_reply = has_small_reply,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
