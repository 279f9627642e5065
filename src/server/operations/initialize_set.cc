// Gives a new set its options and first slots.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& /*request*/, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(kRootInodeId);
  reads.add_mirrored_tables();
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return context.state.initialize(request.initialize_set());
}

}  // namespace

constinit const Operation kInitializeSetOperation{
    .operation_case = pb::SetRequest::kInitializeSet,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
