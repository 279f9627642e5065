// Returns the entry of a name, with its attributes if this set can read them without waiting.
#include <sys/stat.h>

#include "namespace/entries.h"
#include "routing/leased_read.h"
#include "rpc/admission_signal.h"
#include "server/operation_list.h"
#include "server/record_reads.h"
#include "server/serving.h"

namespace shoal {
namespace {

Status look_up_name(SetState& state, const pb::EntryName& name, pb::Outcome& outcome) {
  SHOAL_ASSIGN(std::optional<pb::Entry> entry, find_entry(state, name));
  if (!entry) {
    SHOAL_TRY(check_directory_layout(state, name, outcome));
    return ErrorCode::kNotFound;
  }
  SHOAL_ASSIGN(std::optional<pb::Attributes> attributes, find_settled_attributes(state, entry->inode_id()));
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
  return look_up_name(context.state, request.lookup(), *context.response.mutable_outcome());
}

// A proxy's clients go on to read the file. So with a shared entry, it gets a lease on the attributes too,
// and on content that needs no admission.
Task<Status> serve_proxy_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await serve_read(leader, call));
  pb::SetResponse& response = call.reply.response;
  const pb::Attributes& attributes = response.outcome().attributes();
  if (!response.has_lease() || !S_ISREG(attributes.mode())) co_return {};
  std::vector<LeasedRead> reads{
      {.inode_id = attributes.inode_id(), .operation = pb::SetRequest::kGetAttributes}};
  if (attributes.size() <= kBaseWindowSize)
    reads.push_back({.inode_id = attributes.inode_id(), .operation = pb::SetRequest::kReadChunk});
  pb::SetRequest request = make_owner_request(reads.back());
  request.set_slot_epoch(UINT64_MAX);
  request.set_session_id(call.request.session_id());
  *request.mutable_lease_request() = call.request.lease_request();
  SetReply file;
  LeaderCall file_call{call.connection_id, request, {}, file};
  const Status status = co_await find_operation(request)->serve(leader, file_call);
  const pb::LeaseGrant& grant = file.response.lease();
  if (!status || grant.session_epoch() != response.lease().session_epoch() || grant.has_lifetime_ms())
    co_return {};
  for (const LeasedRead& read : reads) {
    pb::PrefetchedRead& prefetched = *response.mutable_lease()->add_prefetched_reads();
    *prefetched.mutable_read() = encode_leased_read(read);
    *prefetched.mutable_outcome() = file.response.outcome();
  }
  *response.mutable_payload_offsets() = file.response.payload_offsets();
  call.reply.payloads = std::move(file.payloads);
  co_return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return call.request.lease_request().proxy_set_id() == kNoSet ? serve_read(leader, call)
                                                               : serve_proxy_request(leader, call);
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
