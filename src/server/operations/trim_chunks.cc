// Applies a file's truncations to its later chunks, or removes them.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/file_data.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const pb::TrimChunks& trim = request.trim_chunks();
  return validate_items(request, trim.chunk_indexes(),
                        [&](ChunkIndex index) { return get_chunk_slot(trim.inode_id(), index); });
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::TrimChunks& trim = request.trim_chunks();
  for (const ChunkIndex index : trim.chunk_indexes())
    reads.keys.push_back(make_chunk_key(trim.inode_id(), index));
  if (trim.chunk_indexes().empty()) reads.add_prefix(make_key(Table::kChunk));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  const RetentionTable::Backdating backdating(context.state.retentions, request.trim_chunks().unlinked_at());
  return trim_chunks(context.state, request.trim_chunks(), get_request_slots(request));
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_proposal(leader, call));
  leader.chunk_collector.record_chunk_changes(call.request);
  // Unlike a write, a trim is also served between an uncertain election and the end of its recovery.
  if (const pb::SetIdentity& identity = leader.context.state.get_identity(); identity.has_uncertain_after())
    call.reply.response.mutable_description()->mutable_identity()->set_uncertain_after(
        identity.uncertain_after());
  co_return {};
}

}  // namespace

constinit const Operation kTrimChunksOperation{
    .operation_case = pb::SetRequest::kTrimChunks,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
