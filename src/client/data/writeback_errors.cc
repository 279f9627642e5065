#include "client/data/writeback_errors.h"

namespace shoal {

void WritebackErrors::record_error(InodeId inode_id, const Status& status) {
  errors_[inode_id] = {.status = status, .sequence = ++last_sequence_};
}

void WritebackErrors::record_lost_stores(InodeId inode_id, const Status& status) {
  record_error(inode_id, status);
  unpublishable_ids_.insert(inode_id);
}

WritebackErrors::Cursor WritebackErrors::get_initial_cursor(InodeId inode_id) const {
  const auto error = errors_.find(inode_id);
  return {.sync_sequence = error != errors_.end() && error->second.is_reported ? error->second.sequence : 0,
          .close_sequence = last_sequence_};
}

Status WritebackErrors::find_error(InodeId inode_id, Cursor cursor) const {
  return find_error_after(inode_id, cursor.close_sequence);
}

Status WritebackErrors::find_error_after(InodeId inode_id, std::uint64_t sequence) const {
  const auto error = errors_.find(inode_id);
  return error != errors_.end() && error->second.sequence > sequence ? error->second.status : Status();
}

Status WritebackErrors::take_error(InodeId inode_id, Cursor& cursor) {
  Status status = find_error_after(inode_id, cursor.sync_sequence);
  cursor = {last_sequence_, last_sequence_};
  if (status) return {};
  errors_[inode_id].is_reported = true;
  unpublishable_ids_.erase(inode_id);
  return status;
}

Status WritebackErrors::check_publication(InodeId inode_id) const {
  if (!unpublishable_ids_.contains(inode_id)) return {};
  return make_error(ErrorCode::kIo,
                    "inode {} has lost writes, so it needs an fsync or a truncation first: {}", inode_id,
                    errors_.at(inode_id).status.error().to_string());
}

void WritebackErrors::remove_reported_error(InodeId inode_id) {
  if (get_initial_cursor(inode_id).sync_sequence != 0) errors_.erase(inode_id);
}

Status WritebackErrors::find_unreported_error() const {
  for (const auto& [inode_id, error] : errors_) {
    if (!error.is_reported) return error.status;
  }
  return {};
}

}  // namespace shoal
