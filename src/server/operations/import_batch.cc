// Stores one batch of records of a move to this set, or discards one of a cancelled move.
#include <algorithm>

#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  const auto blob_count = std::ranges::count_if(
      request.import_batch().records(),
      [](const pb::Record& record) { return record.has_value() && is_blob_key(record.key()); });
  SHOAL_TRY(require(blob_count == std::ssize(context.payloads),
                    "an import needs one payload for each blob: blob_count={} payload_count={}", blob_count,
                    context.payloads.size()));
  return validate_file_uses(request.moved_file_uses());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::ImportBatch& batch = request.import_batch();
  reads.keys.push_back(make_key(Table::kImport, batch.move().epoch(), batch.move().source_set_id()));
  reads.keys.push_back(make_cancelled_epoch_key(batch.move().source_set_id()));
  if (batch.move().has_cancellation()) reads.add_prefix(make_key(Table::kImport));
  for (const pb::Record& record : batch.records()) {
    const Table table = get_table(record.key());
    if (table == Table::kRetry || table == Table::kInode || batch.previous().scan_finished())
      reads.keys.push_back(record.key());
  }
  if (batch.has_source_revival_version() || batch.move().has_cancellation()) {
    for (const Table table : kSlotTables) reads.add_prefix(make_key(table));
  }
  if (batch.has_handoff()) reads.add_mirrored_tables();
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SHOAL_ASSIGN(*context.response.mutable_move_status(), context.moves.import_batch(request.import_batch()));
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  std::optional<pb::FileUses> uses;
  if (call.request.has_moved_file_uses()) uses = call.request.moved_file_uses();
  call.request.clear_moved_file_uses();
  // Such a batch stores nothing. After kNoSpace, a source that has lost its handoff would cancel the move.
  if (leader.context.moves.has_passed(call.request.import_batch().move()))
    call.request.mutable_import_batch()->set_uses_reserve(true);
  SHOAL_CO_TRY(co_await serve_proposal(leader, call));
  const pb::ImportBatch& batch = call.request.import_batch();
  if (!call.reply.response.move_status().transferred()) co_return {};
  if (uses) leader.file_uses.import_moved_uses(*uses, batch.move());
  if (uses) leader.watches.import_watches(*uses, batch.move().epoch());
  if (!batch.is_handed_off()) co_return {};
  // After a successful reply the source removes its copy, and cannot send it again to a revived set.
  const ReplicationChecker::CheckId check_id(batch.move().source_set_id(), batch.move().epoch());
  co_return co_await leader.replication_checker.wait_for_all_voters(check_id);
}

void classify_space(const pb::SetRequest& request, const SpaceContext& /*context*/, SpaceCost& cost) {
  const pb::ImportBatch& batch = request.import_batch();
  const bool adds_data =
      !batch.uses_reserve() && std::ranges::any_of(batch.records(), &pb::Record::has_value);
  cost.space_class = adds_data ? SpaceClass::kNewData : SpaceClass::kCompletion;
}

}  // namespace

constinit const Operation kImportBatchOperation{
    .operation_case = pb::SetRequest::kImportBatch,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .size_class = SizeClass::kServerTransfer,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
