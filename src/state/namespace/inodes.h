// Inode records: creation, link counts and extended attributes.
// A file whose last link is dropped stays readable as an orphan until the leader collects it.
#pragma once

#include <sys/stat.h>

#include "state/namespace/set_state.h"

namespace shoal {

inline bool is_directory(const pb::Inode& inode) { return S_ISDIR(inode.attributes().mode()); }

Result<std::optional<pb::Inode>> find_inode(SetState& state, InodeId inode_id);
// Returns no value for an inode of another type.
Result<std::optional<pb::Inode>> find_directory(SetState& state, InodeId directory_id);
// Fails with kNotFound.
Result<pb::Inode> get_inode(SetState& state, InodeId inode_id);
// Fails with kNotFound or kNotDirectory.
Result<pb::Inode> get_directory(SetState& state, InodeId directory_id);
// Fails with kStaleHandle if the inode is gone, or with the error of reading or writing its file type.
Result<pb::Inode> get_regular_file(SetState& state, InodeId inode_id);
void put_inode(SetState& state, const pb::Inode& inode);
// Removes only the inode's record, and the Project record of a project's root.
void remove_inode(SetState& state, const pb::Attributes& attributes);
// Saves the inode as `update` leaves it. Has no effect if the inode does not exist.
Status update_inode(SetState& state, InodeId inode_id, absl::FunctionRef<void(pb::Inode&)> update);

// Returns an inode with one link. It is not saved. `project_id` is that of the parent.
pb::Inode make_inode(const SetState& state, InodeId inode_id, InodeId parent_id, ProjectId project_id,
                     const pb::NewInode& new_inode, Timestamp timestamp);
void create_root_directory(SetState& state, bool counts_subdirectories);

// These ignore a `timestamp` before that of the last change, as the resolution of a transaction may have.
void update_change_time(const SetState& state, pb::Attributes& attributes, Timestamp timestamp);
void update_modification_time(const SetState& state, pb::Attributes& attributes, Timestamp timestamp);

// `difference` is 1 or -1. Has no effect unless `inode_id` is a linked file in one of the set's slots.
Status change_link_count(SetState& state, InodeId inode_id, int difference, Timestamp timestamp);
// Adds a link, also to an orphan, whose record has the timestamp `unlinked_at`.
Status restore_link(SetState& state, InodeId inode_id, Timestamp unlinked_at, Timestamp timestamp);

Status set_attributes(SetState& state, const pb::SetAttributes& request, pb::Outcome& outcome);
Status set_extended_attribute(SetState& state, const pb::SetExtendedAttribute& request);
// For a directory to which no set is attached, so that its home has the lease on all shares.
void mark_wide(const SetState& state, pb::DirectoryState& directory);

}  // namespace shoal
