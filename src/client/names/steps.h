// Builds the steps of namespace operations, and runs the sequences that several operations share.
#pragma once

#include "client/names/transaction.h"

namespace shoal {

using RemovalPurpose = pb::Step::RemoveEntry::Purpose;

pb::Step make_remove_entry(pb::EntryName name, RemovalPurpose purpose, InodeId removed_inode_id = 0);
pb::Step make_insert_entry(pb::EntryName name, InodeId inode_id, std::uint32_t file_type,
                           ProjectId project_id);
pb::Step make_drop_link(InodeId inode_id);
pb::Step make_remove_directory(InodeId directory_id);

// Returns the entry that the transaction's latest step found, if any.
std::optional<pb::Entry> get_examined_entry(const Transaction& transaction);

// Prepares dropping a link of a file that a hint named. Succeeds if the file has no link: either the hint is
// outdated, which the step for the entry detects, or a revival has lost the file.
Task<Status> prepare_drop_link(Transaction& transaction, InodeId inode_id);

// Prepares the removal of a directory, and checks that it is empty and stays so. Succeeds if it is missing.
Task<Status> prepare_remove_directory(Transaction& transaction, InodeId directory_id);

}  // namespace shoal
