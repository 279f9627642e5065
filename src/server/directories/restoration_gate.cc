#include "server/directories/restoration_gate.h"

#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

std::vector<InodeId> list_wide_directories(const pb::SetRequest& request) {
  if (request.lookup().wide()) return {request.lookup().directory_id()};
  if (request.has_describe_directory_share()) return {request.describe_directory_share()};
  if (request.has_detach_directory()) return {request.detach_directory()};
  if (const pb::ListWideDirectory& listing = request.list_wide_directory();
      request.has_list_wide_directory() && (!listing.is_narrow() || listing.has_version())) {
    return {listing.listing().directory_id()};
  }
  std::vector<InodeId> directory_ids;
  for (const pb::EntryName& name : request.read_batch().names()) {
    if (name.wide()) directory_ids.push_back(name.directory_id());
  }
  return directory_ids;
}

}  // namespace

Result<bool> RestorationGate::may_lack_entries(InodeId directory_id) {
  const Timestamp* restored_at = restoration_times_.find(directory_id);
  // A restoration covers only the slots that this set owned at its start.
  if (restored_at != nullptr && *restored_at >= context_.state.get_identity().last_acquired_at())
    return false;
  pb::Attachment attachment;
  attachment.set_directory_id(directory_id);
  attachment.set_requested_at(UINT64_MAX);  // The latest widening has the most restorable slots.
  return has_restorable_slots(context_.state, attachment);
}

Result<InodeId> RestorationGate::find_unrestored_directory(const pb::SetRequest& request) {
  if (context_.log.get_revival_version() == 0) return InodeId{0};
  for (const InodeId directory_id : list_wide_directories(request)) {
    SHOAL_ASSIGN(const bool is_unrestored, may_lack_entries(directory_id));
    if (is_unrestored) return directory_id;
  }
  return InodeId{0};
}

Task<Status> RestorationGate::restore_directory(InodeId directory_id) {
  if (!context_.is_ownership_verified()) co_return ErrorCode::kUnavailable;
  const Timestamp started_at = context_.state.get_clock();
  const Result<pb::Attachment> attachment = co_await attachments_.fetch_attachment(directory_id);
  const ErrorCode code = attachment.code();
  // Nothing can be restored unless the home has a wide directory.
  if (!attachment && code != ErrorCode::kNotFound && code != ErrorCode::kNotDirectory &&
      code != ErrorCode::kInvalidArgument) {
    co_return ErrorCode::kUnavailable;
  }
  restoration_times_[directory_id] = attachment ? attachment->requested_at() : started_at;
  co_return {};
}

}  // namespace shoal
