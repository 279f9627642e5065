// Returns this set's last changes of wide directories to their collector; see
// server/directories/share_poller.h.
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  SHOAL_TRY(
      validate_limit("directory_count", request.poll_shares().directory_ids_size(), kMaxBatchItemCount));
  return validate_limit("min_clock", request.poll_shares().min_clock(), request.clock());
}

// The gate sees one directory at a time.
void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const InodeId directory_id : request.poll_shares().directory_ids()) {
    reads.entry_range_lock = {.directory_id = directory_id, .timestamp = request.poll_shares().min_clock()};
    reads.keys.push_back(make_key(Table::kDirectoryTime, directory_id));
  }
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await raise_clock(leader.context, call.request.poll_shares().min_clock()));
  pb::SetRequest read = call.request;
  // A present intent may belong to a call that has returned. Waiting for later ones could starve the read.
  read.mutable_poll_shares()->set_min_clock(leader.context.state.get_clock());
  for (const InodeId directory_id : call.request.poll_shares().directory_ids()) {
    read.mutable_poll_shares()->clear_directory_ids();
    read.mutable_poll_shares()->add_directory_ids(directory_id);
    SHOAL_CO_TRY(co_await leader.wait_until_readable(read));
    SHOAL_CO_ASSIGN(*call.reply.response.add_share_changes(),
                    get_last_share_change(leader.context.state, directory_id));
  }
  co_return {};
}

}  // namespace

constinit const Operation kPollSharesOperation{
    .operation_case = pb::SetRequest::kPollShares,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .serve = serve_request,
};

}  // namespace shoal
