#include "routing/observed_positions.h"

namespace shoal {
namespace {

// Frequent requests that change no file. An omission only makes requests larger.
bool is_frequent_read(const pb::SetRequest& request) {
  switch (request.operation_case()) {
    case pb::SetRequest::kDescribeDirectoryShare:
    case pb::SetRequest::kDescribeSet:
    case pb::SetRequest::kGetAttributes:
    case pb::SetRequest::kGetInode:
    case pb::SetRequest::kGetManyAttributes:
    case pb::SetRequest::kGetPermissions:
    case pb::SetRequest::kGetUsage:
    case pb::SetRequest::kHeartbeat:
    case pb::SetRequest::kListDataRanges:
    case pb::SetRequest::kListNarrowDirectory:
    case pb::SetRequest::kListWideDirectory:
    case pb::SetRequest::kLookup:
    case pb::SetRequest::kPing:
    case pb::SetRequest::kProxyRead:
    case pb::SetRequest::kReadBatch:
    case pb::SetRequest::kReadChunk:
    case pb::SetRequest::kRenewHandles:
    case pb::SetRequest::kRenewLeases:
    case pb::SetRequest::kRenewSession:
    case pb::SetRequest::kRenewCoverage:
    case pb::SetRequest::kScanRecords:
      return true;
    default:
      return false;
  }
}

}  // namespace

void ObservedPositions::prepare_attempt(pb::SetRequest& request) const {
  request.clear_positions();
  if (is_frequent_read(request)) {
    unlogged.export_set(request.set_id(), *request.mutable_positions());
  } else {
    unlogged.export_all(*request.mutable_positions());
  }
}

bool ObservedPositions::record_reply(const pb::SetRequest& request, const pb::SetResponse& response) {
  if (!response.has_position()) return true;
  if (log_ends.has_dropped(response.position())) return false;
  unlogged.raise_position(response.position());
  if (!response.has_logged_positions()) return true;
  for (const pb::SetPosition& position : request.positions()) {
    if (position.set_id() != response.position().set_id()) unlogged.remove_covered(position);
  }
  return true;
}

}  // namespace shoal
