// The losses of buffered writes and of stores to shared mappings, until fsync and syncfs have reported them.
//
// A mount's kernel is not told of them. It would give the error to the first call of any process on the file,
// and a close that takes it sends no FLUSH. The rules are those of Linux's errseq_t: each handle reports a
// file's error once, and a handle that is opened later reports it if no other has.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/common/result.h"
#include "protocol/placement.h"

namespace shoal {

class WritebackErrors {
 public:
  // The sequence numbers of the last errors that a handle's calls need not report.
  struct Cursor {
    std::uint64_t sync_sequence = 0;
    std::uint64_t close_sequence = 0;
  };

  // For buffered writes, whose open tail keeps readers from the file.
  void record_error(InodeId inode_id, const Status& status);
  // The same for stores to a mapping, which have no tail.
  void record_lost_stores(InodeId inode_id, const Status& status);
  [[nodiscard]] Cursor get_initial_cursor(InodeId inode_id) const;
  // For close, which consumes nothing, because another process may share the handle. It omits the errors from
  // before the open.
  [[nodiscard]] Status find_error(InodeId inode_id, Cursor cursor) const;
  // For fsync.
  Status take_error(InodeId inode_id, Cursor& cursor);
  // For rename and link. After record_lost_stores, it fails with kIo until fsync has reported the file's
  // error, or record_emptied_file.
  [[nodiscard]] Status check_publication(InodeId inode_id) const;
  // For this session's truncation to 0 bytes.
  void record_emptied_file(InodeId inode_id) { unpublishable_ids_.erase(inode_id); }
  [[nodiscard]] bool may_refuse_publication() const { return !unpublishable_ids_.empty(); }
  // Call it when the file's last handle is removed.
  void remove_reported_error(InodeId inode_id);
  // Returns an error that no fsync has reported.
  [[nodiscard]] Status find_unreported_error() const;

 private:
  struct FileError {
    Status status;
    std::uint64_t sequence = 0;
    bool is_reported = false;
  };

  [[nodiscard]] Status find_error_after(InodeId inode_id, std::uint64_t sequence) const;

  absl::flat_hash_map<InodeId, FileError> errors_;
  absl::flat_hash_set<InodeId> unpublishable_ids_;  // Each of them has an unreported error.
  std::uint64_t last_sequence_ = 0;
};

}  // namespace shoal
