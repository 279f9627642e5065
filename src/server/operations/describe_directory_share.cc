// Returns the version and the estimated size of this set's part of a wide directory.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/listing.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kWideEntry, request.describe_directory_share()));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  SHOAL_ASSIGN(
      *context.response.mutable_directory_share(),
      describe_directory_share(context.state, request.describe_directory_share(), SlotSet(request.slots())));
  return {};
}

}  // namespace

constinit const Operation kDescribeDirectoryShareOperation{
    .operation_case = pb::SetRequest::kDescribeDirectoryShare,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
