// Starts or ends a page lease, or changes the pages that it holds.
#include "protocol/file_cache_rules.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"
#include "state/namespace/page_leases.h"

namespace shoal {
namespace {

bool is_read_only(const pb::SetRequest& request) {
  return request.change_page_lease().action() != pb::ChangePageLease::START_WRITABLE;
}

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.change_page_lease().inode_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("page_bound_count", request.change_page_lease().bounds_size(), kMaxPageBoundCount);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::ChangePageLease& change = request.change_page_lease();
  const bool fences_leases = !change.fenced_lease_ids().empty();
  reads.inode_access = {.inode_id = change.inode_id(),
                        .uses_content = true,
                        .changes_attributes = change.action() == pb::ChangePageLease::START_WRITABLE ||
                                              change.action() == pb::ChangePageLease::END || fences_leases};
  if (fences_leases) reads.add_block_map(change.inode_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return change_page_lease(context.state, request, context.outcome);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  co_await leader.page_leases.change_lease(call.connection_id, call.request, call.reply.response);
  pb::Outcome& outcome = *call.reply.response.mutable_outcome();
  if (leader.file_watches.finish_mutation(call.request, outcome))
    co_await leader.file_watches.notify_watchers(call.request, outcome);
  co_return {};
}

// The refusal of a writable lease raises SIGBUS before any store. Once a file has one, a refusal would lose
// stores or fail reads.
void classify_space(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost) {
  const pb::ChangePageLease& change = request.change_page_lease();
  const Result<pb::Inode> inode = get_inode(context.state, change.inode_id());
  if (!inode) return;
  const pb::PageLease* lease = find_page_lease(*inode, change.lease_id());
  if (change.action() == pb::ChangePageLease::START_WRITABLE && (lease == nullptr || !lease->is_writable())) {
    cost.hole_bytes = 0;  // CheckHoleSpace decides on each page fault in a hole.
  } else if (change.action() == pb::ChangePageLease::NOTIFY_WATCHERS) {
    cost.space_class = SpaceClass::kCompletion;
  } else if (lease != nullptr || inode->attributes().has_writable_pages() ||
             change.lease_id() == inode->suspected_lease_id()) {
    cost.space_class = classify_lease_change(cost);
  }
}

}  // namespace

constinit const Operation kChangePageLeaseOperation{
    .operation_case = pb::SetRequest::kChangePageLease,
    .roles = kWriterRoles,
    .is_read_only = is_read_only,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
