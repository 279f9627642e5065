// Builds the steps of namespace operations, and runs the sequences that several operations share.
#pragma once

#include "client/transaction.h"

namespace shoal {

using RemovalPurpose = pb::Step::RemoveEntry::Purpose;

pb::Step make_remove_entry(pb::EntryName name, RemovalPurpose purpose, InodeId removed_inode_id = 0);
pb::Step make_insert_entry(pb::EntryName name, InodeId inode_id, std::uint32_t file_type);
pb::Step make_drop_link(InodeId inode_id);
pb::Step make_remove_directory(InodeId directory_id);

// Returns the entry that the transaction's latest step found, if any.
std::optional<pb::Entry> get_examined_entry(const Transaction& transaction);

// Prepares dropping a link of a file that a hint named. Fails with kNeedsTransaction if the hint is outdated.
Task<Status> prepare_drop_link(Transaction& transaction, InodeId inode_id);

// Prepares the removal of a directory, and checks that it is empty and stays so.
Task<Status> prepare_remove_directory(Transaction& transaction, InodeId directory_id);

}  // namespace shoal
