// Reads the state of every replica set from its leader. A scan is not a snapshot.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "routing/router.h"
#include "state/namespace/keys.h"

namespace shoal::fsck {

using SetDescriptions = std::map<SetId, pb::SetDescription>;
using RecordPage = google::protobuf::RepeatedPtrField<pb::Record>;
// Called concurrently for different sets.
using PageHandler = std::function<Task<Status>(SetId, const RecordPage&)>;

Task<Result<SetDescriptions>> describe_sets(Router& router);

// The tables that hold files, directories and intents.
constexpr std::array kScannedTables = {Table::kBlob,     Table::kBlockRange, Table::kChunk,
                                       Table::kWidening, Table::kInode,      Table::kNarrowEntry,
                                       Table::kOrphan,   Table::kIntent,     Table::kWideEntry};

Task<Status> scan_volume(Router& router, std::uint32_t page_size, PageHandler handle_page,
                         std::span<const Table> tables = kScannedTables);

// Omits inodes that are missing or locked by a transaction.
Task<Result<std::map<InodeId, pb::Attributes>>> fetch_attributes(Router& router,
                                                                 std::vector<InodeId> inode_ids);

}  // namespace shoal::fsck
