// Reads the state of every replica set from its leader. A scan is not a snapshot.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "protocol/protocol_limits.h"
#include "routing/router.h"
#include "state/namespace/keys.h"

namespace shoal::fsck {

using SetDescriptions = std::map<SetId, pb::SetDescription>;
using RecordPage = google::protobuf::RepeatedPtrField<pb::Record>;
using ScanCursors = std::map<SetId, std::string>;  // As ScanState.next_keys.
// Called concurrently for different sets.
using PageHandler = std::function<Task<Status>(SetId, const RecordPage&)>;

// For a session whose seeds are all servers of `layout`.
RouterOptions make_router_options(const VolumeLayout& layout, Duration request_timeout);

Task<Result<SetDescriptions>> describe_sets(Router& router);

// Returns the slots of the sets that may have lost changes since the last recovery.
SlotSet get_revived_slots(const SetDescriptions& descriptions);
SlotSet get_owned_slots(const pb::SetIdentity& identity);

// The tables that hold files, directories and intents.
constexpr std::array kScannedTables = {
    Table::kBlob,        Table::kBlockRange, Table::kChunk,  Table::kWidening,  Table::kInode,
    Table::kNarrowEntry, Table::kOrphan,     Table::kIntent, Table::kWideEntry, Table::kVersionIndex};

Task<Status> scan_volume(Router& router, std::uint32_t page_size, PageHandler handle_page,
                         std::span<const Table> tables = kScannedTables);

// Starts no page after `deadline`. Returns true if the scan has ended.
Task<Result<bool>> continue_scan(Router& router, std::uint32_t page_size, PageHandler handle_page,
                                 std::span<const Table> tables, ScanCursors& next_keys,
                                 MonotonicTime deadline);

// Returns the first page of the keys in [begin, end) that the owner of `slot` has.
Task<Result<pb::SetResponse>> scan_slot(Router& router, Slot slot, std::string begin, std::string end,
                                        std::uint32_t page_size = kMaxListingPageSize);

// Absent only if the inode is missing or malformed.
Task<Result<std::optional<pb::Attributes>>> fetch_stored_attributes(Router& router, InodeId inode_id);

// Omits inodes that are missing, locked or leased, and may omit those with large attributes.
Task<Result<std::map<InodeId, pb::Attributes>>> fetch_attributes(Router& router,
                                                                 std::vector<InodeId> inode_ids);

}  // namespace shoal::fsck
