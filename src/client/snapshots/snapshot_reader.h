// Reads one snapshot of a project. A result is exact and never changes, so it may be cached without limit.
//
// Every call fails with kStaleHandle once a set has given up the snapshot. Permissions are not checked here.
// The reader and reference arguments outlive the tasks.
#pragma once

#include "client/client.h"
#include "client/walk/inode_selection.h"
#include "protocol/chunk_range.h"
#include "protocol/snapshots.h"

namespace shoal {

struct SnapshotInode {
  Attributes attributes;  // A directory has no parent_id and no subdirectory_count.
  std::string symlink_target;
  std::vector<std::pair<std::string, std::string>> extended_attributes;
  pb::StripeState stripes;
  bool is_suspect = false;
  // Null if the file had none. See SnapshotReader::check_complete, which clears the tail of a live writer.
  std::shared_ptr<pb::OpenTail> open_tail;
  // The inode's record has not changed since the end of this epoch. Its chunks may have, during an open
  // write.
  SnapshotEpoch change_epoch = 0;
};

struct SnapshotChunk {
  Bytes content;            // With zeros for holes.
  IntervalSet data_ranges;  // The offsets in the chunk that are no holes.
};

class SnapshotReader {
 public:
  SnapshotReader(Router& router, SnapshotId id) : router_(router), id_(id) {}

  [[nodiscard]] SnapshotId get_id() const { return id_; }
  [[nodiscard]] InodeId get_root_id() const { return id_.project_id == 0 ? kRootInodeId : id_.project_id; }
  [[nodiscard]] Router& get_router() const { return router_; }

  // Waits until the epoch has ended, and until the home and the owners of `slots` can serve it. Call it
  // first.
  Task<Status> wait_until_readable(SlotSet slots) const;

  // Only checks that the owner of `slot` can serve it. The reply is kWouldBlock until the epoch has ended.
  Task<SetReply> check_slot(Slot slot) const;

  // `inode_id` is the root or is named by an entry of the snapshot.
  Task<Result<SnapshotInode>> get_inode(InodeId inode_id) const;
  Task<Result<SnapshotInode>> look_up(const Attributes& directory, std::string name) const;
  [[nodiscard]] std::unique_ptr<DirectoryStream> open_directory(const Attributes& directory) const;
  // Leaves no inode undecided. See pb::ReadSnapshot::InodeBatch for `base_epoch`.
  Task<Result<InodeSelection>> select_inodes(std::vector<InodeId> inode_ids, const pb::InodeFilter& filter,
                                             std::optional<SnapshotEpoch> base_epoch = {}) const;
  // Returns the chunks of `file` that hold data, and at most a few thousand others.
  Task<Result<IntervalSet>> list_data_chunks(const SnapshotInode& file) const;
  // Fails with kIo if the file was incomplete. That includes a writer that had not lost its lease yet, but
  // has lost it since without another commit. The first call for such a file recalls that lease.
  Task<Status> check_complete(const SnapshotInode& file) const;
  // Requires a range below the file's size.
  Task<Result<SnapshotChunk>> read_chunk(const SnapshotInode& file, ChunkRange range) const;
  // Returns fewer than `length` bytes only at the end of the file.
  Task<Result<Bytes>> read_content(const SnapshotInode& file, std::uint64_t offset,
                                   std::uint64_t length) const;

 private:
  [[nodiscard]] pb::SetRequest make_request() const;

  Router& router_;
  SnapshotId id_;
};

}  // namespace shoal
