#include "fuse/writeback_errors.h"

namespace shoal {

void WritebackErrors::record_error(InodeId inode_id, const Status& status) {
  errors_[inode_id] = {.status = status, .sequence = ++last_sequence_};
  mount_status_ = status;
}

WritebackErrors::Cursor WritebackErrors::get_initial_cursor(InodeId inode_id) const {
  const auto error = errors_.find(inode_id);
  return error != errors_.end() && error->second.is_reported ? error->second.sequence : 0;
}

Status WritebackErrors::find_error(InodeId inode_id, Cursor cursor) const {
  const auto error = errors_.find(inode_id);
  return error != errors_.end() && error->second.sequence > cursor ? error->second.status : Status();
}

Status WritebackErrors::take_error(InodeId inode_id, Cursor& cursor) {
  Status status = find_error(inode_id, std::exchange(cursor, last_sequence_));
  if (!status) errors_[inode_id].is_reported = true;
  return status;
}

void WritebackErrors::remove_reported_error(InodeId inode_id) {
  if (get_initial_cursor(inode_id) != 0) errors_.erase(inode_id);
}

Status WritebackErrors::find_unreported_error() const {
  for (const auto& [inode_id, error] : errors_) {
    if (!error.is_reported) return error.status;
  }
  return {};
}

}  // namespace shoal
