// Returns the entry of a name, with its attributes if this set can read them without waiting.
#include "server/leases/lookup_watch.h"
#include "server/leases/owner_prefetch.h"
#include "server/service/operation_list.h"
#include "server/service/record_reads.h"
#include "state/namespace/entries.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

Status look_up_name(SetState& state, const pb::EntryName& name, std::uint64_t reader_id,
                    pb::Outcome& outcome) {
  SHOAL_ASSIGN(std::optional<pb::Entry> entry, find_entry(state, name));
  if (!entry) {
    SHOAL_TRY(check_directory_layout(state, name, outcome));
    return ErrorCode::kNotFound;
  }
  SHOAL_ASSIGN(std::optional<pb::Attributes> attributes,
               find_settled_attributes(state, entry->inode_id(), reader_id));
  if (attributes) *outcome.mutable_attributes() = *std::move(attributes);
  *outcome.mutable_entry() = *std::move(entry);
  return {};
}

Slot get_request_slot(const pb::SetRequest& request) { return get_entry_slot(request.lookup()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_name(request.lookup().name());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.locks.push_back({.key = make_entry_key(request.lookup()), .is_exclusive = false});
  // A lock on the directory may be that of its creation.
  reads.locks.push_back({.key = make_inode_key(request.lookup().directory_id()), .is_exclusive = false});
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return look_up_name(context.state, request.lookup(), get_sender_id(request),
                      *context.response.mutable_outcome());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_read_with_prefetch(leader, call));
  if (call.request.has_watch_interest()) co_await add_watch_and_content(leader, call);
  co_return {};
}

}  // namespace

constinit const Operation kLookupOperation{
    .operation_case = pb::SetRequest::kLookup,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
