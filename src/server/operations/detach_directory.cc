// Confirms for a wide directory's removal that the slots hold none of its entries.
#include "namespace/wide_directories.h"
#include "server/operation_list.h"
#include "server/serving.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.entry_range_lock = {.directory_id = request.detach_directory()};
  reads.add_prefix(make_key(Table::kWideEntry, request.detach_directory()));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return detach_directory(context.state, request.detach_directory(), SlotSet(request.slots()));
}

}  // namespace

constinit const Operation kDetachDirectoryOperation{
    .operation_case = pb::SetRequest::kDetachDirectory,
    .roles = kWriterRoles,
    .slot_scope = SlotScope::kSlotList,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
