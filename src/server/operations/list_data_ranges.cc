// Returns the ranges of a file that hold data.
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/block_map.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.list_data_ranges().inode_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("limit", request.list_data_ranges().limit(), kMaxBatchItemCount);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.inode_access = {.inode_id = request.list_data_ranges().inode_id(), .uses_content = true};
  reads.add_block_map(request.list_data_ranges().inode_id());
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return list_data_ranges(context.state, request.list_data_ranges(), context.response);
}

}  // namespace

constinit const Operation kListDataRangesOperation{
    .operation_case = pb::SetRequest::kListDataRanges,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
