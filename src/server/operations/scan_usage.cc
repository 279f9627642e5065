// Returns one page of the bytes of content in each slot.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/migration/usage_scan.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& /*request*/, const SetState& /*state*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kBlob));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(*context.response.mutable_usage_page(), scan_usage(context.state, request.scan_usage()));
  return {};
}

}  // namespace

constinit const Operation kScanUsageOperation{
    .operation_case = pb::SetRequest::kScanUsage,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
