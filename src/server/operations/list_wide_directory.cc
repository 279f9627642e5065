// Returns one page of a directory's entries, at a timestamp or a version.
#include "base/common/safety_rule.h"
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/admission/reply_size.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/listing.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const pb::ListWideDirectory& listing = request.list_wide_directory();
  SHOAL_TRY(require(listing.limit() != 0, "a listing has limit=0"));
  SHOAL_TRY(validate_limit("limit", listing.limit(), kMaxListingPageSize));
  return validate_limit("timestamp", listing.timestamp(), request.clock());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const pb::ListWideDirectory& listing = request.list_wide_directory();
  const InodeId directory_id = listing.listing().directory_id();
  reads.entry_range_lock = {.directory_id = directory_id, .timestamp = listing.timestamp()};
  const bool is_narrow = listing.is_narrow() && !listing.has_version();
  reads.add_prefix(make_key(is_narrow ? Table::kNarrowEntry : Table::kWideEntry, directory_id));
  if (!listing.has_version())
    reads.add_prefix(make_key(is_narrow ? Table::kRemovedNarrowEntry : Table::kRemovedEntry, directory_id));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return list_wide_entries(context.state, request.list_wide_directory(), SlotSet(request.slots()),
                           *context.response.mutable_listing_page());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (const pb::ListWideDirectory& listing = call.request.list_wide_directory(); listing.has_timestamp()) {
    leader.garbage_collector.renew_pin(listing.listing());
    if (is_enforced(SafetyRule::kRaiseClockBeforeListing))
      SHOAL_CO_TRY(co_await raise_clock(leader.context, listing.timestamp()));
  }
  co_return co_await serve_read(leader, call);
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& /*state*/) {
  return std::min(request.list_wide_directory().limit(), kMaxListingPageSize) * kTypicalEntrySize;
}

}  // namespace

constinit const Operation kListWideDirectoryOperation{
    .operation_case = pb::SetRequest::kListWideDirectory,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
