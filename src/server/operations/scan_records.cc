// Returns one page of the raw records of this set's slots.
#include <algorithm>

#include "protocol/protocol_limits.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxScanBytes = 4 * kMiB;

Status scan_records(SetState& state, const pb::ScanRecords& request, pb::SetResponse& response) {
  const std::string end = std::min(request.end(), std::string(1, static_cast<char>(kFirstReservedKeyPrefix)));
  std::uint32_t remaining_count = std::clamp(request.limit(), 1U, kMaxListingPageSize);
  std::size_t byte_count = 0;
  return state.store.scan(request.begin(), end, [&](std::string_view key, std::string_view value) {
    if (remaining_count-- == 0 || byte_count >= kMaxScanBytes) {
      response.set_next_key(std::string(key));
      return false;
    }
    const std::optional<Slot> slot = find_record_slot(key, value);
    if (!slot || !state.owns(*slot)) return true;
    if (get_table(key) == Table::kNarrowEntry &&
        has_obsolete_entries(state, parse_entry_key(key).directory_id))
      return true;
    pb::Record& record = *response.add_records();
    record.set_key(std::string(key));
    record.set_value(is_blob_key(key) ? std::to_string(state.store.get_blob_size(value))
                                      : std::string(value));
    byte_count += key.size() + value.size();
    return true;
  });
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.ranges.push_back({request.scan_records().begin(), request.scan_records().end()});
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return scan_records(context.state, request.scan_records(), context.response);
}

// A revived set may have records of slots that it has handed off.
Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  if (!leader.context.is_ownership_verified()) co_return ErrorCode::kUnavailable;
  co_return co_await serve_read(leader, call);
}

}  // namespace

constinit const Operation kScanRecordsOperation{
    .operation_case = pb::SetRequest::kScanRecords,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
