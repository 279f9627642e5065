// Makes this set ask a wide directory's home before its next change; see server/directories/share_leases.h.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/listing.h"
#include "state/namespace/records.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  // The resolution of an intent needs no attachment.
  reads.entry_range_lock = {.directory_id = request.lease_share()};
  reads.keys.push_back(make_key(Table::kAttachment, request.lease_share()));
  reads.keys.push_back(make_key(Table::kDirectoryTime, request.lease_share()));
  if (request.returns_entries()) reads.add_prefix(make_key(Table::kWideEntry, request.lease_share()));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SHOAL_ASSIGN(*context.outcome.mutable_decision(),
               get_last_share_change(context.state, request.lease_share()));
  return lease_share(context.state, request.lease_share());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_proposal(leader, call));
  pb::SetResponse& response = call.reply.response;
  if (!call.request.returns_entries() || !call.reply.get_status()) co_return {};
  // The home allows no attachment before it has this reply, but a handoff can have followed the entry.
  SHOAL_CO_TRY(leader.context.state.check_ownership(call.request));
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    if (std::cmp_equal(response.entries_size(), DirectoryCopy::kMaxEntryCount)) {
      response.clear_entries();
      response.mutable_next_entry_cursor();
      return false;
    }
    const auto entry = parse_record<pb::Entry>(value);
    pb::NamedEntry& listed = *response.add_entries();
    listed.set_name(std::string(parse_entry_key(key).name));
    listed.set_inode_id(entry.inode_id());
    listed.set_file_type(entry.file_type());
    return true;
  };
  co_return scan_entries(leader.context.state, Table::kWideEntry,
                         {.directory_id = call.request.lease_share()}, SlotSet(call.request.slots()),
                         add_entry);
}

}  // namespace

constinit const Operation kLeaseShareOperation{
    .operation_case = pb::SetRequest::kLeaseShare,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
