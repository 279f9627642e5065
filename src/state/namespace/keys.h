// The keys of a replica set's Store. Integers are big-endian. This layout is part of the disk format.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/big_endian.h"
#include "protocol/placement.h"
#include "protocol/transaction_id.h"
#include "storage/store.h"

namespace shoal {

constexpr std::uint32_t kSetFormatVersion = 1;

// The first byte of a key.
enum class Table : char {
  // Records that belong to a slot and move with it. state/history/versions.h describes the first six.
  kChunkVersion = '1',
  kInodeVersion = '2',
  kNarrowEntryVersion = '3',
  kWideEntryVersion = '4',
  kVersionIndex = '5',
  kHistorySize = '6',
  kSnapshotCatalog = '7',     // project id -> SnapshotCatalog
  kBlob = kBlobKeyPrefix,     // slot, blob id -> blob
  kDeferredAccess = 'a',      // inode id -> AdvanceAccessTime without its inode_id
  kBlockRange = 'b',          // inode id, end block -> first block
  kChunk = 'c',               // slot, inode id, chunk index -> Chunk; index 0 has the epoch of the whole slot
  kDecision = 'd',            // slot, transaction id -> Decision
  kLeaseRecord = 'e',         // inode id, holder id -> LeaseRecord
  kWidening = 'g',            // directory id -> Widening
  kRemovedEntry = 'h',        // directory id, name hash, name, NUL, removal timestamp -> Entry
  kInode = 'i',               // inode id -> Inode
  kFileLocks = 'k',           // inode id, session id -> HeldFileLocks
  kLeaseMark = 'l',           // slot, key of an entry or inode -> LeaseMark
  kRemovedNarrowEntry = 'm',  // As kRemovedEntry, in the directory's home slot
  kNarrowEntry = 'n',         // directory id, name hash, name -> Entry
  kOrphan = 'o',              // timestamp of the last unlink, inode id -> empty
  kProject = 'p',             // project id -> Project
  kRetry = 'r',               // session id, channel -> RetryRecord
  kIntent = 't',              // slot, transaction id, step index -> Intent
  kProjectUsage = 'u',        // slot, project id, uid, gid -> ProjectUsage
  kWideEntry = 'w',           // directory id, name hash, name -> Entry
  kTruncated = 'x',  // inode id -> empty while its chunks need work, or a removed inode's StripeState

  // Records that belong to the set.
  kAttachment = 'A',     // directory id -> AttachmentRecord of wide_directories.cc
  kCounters = 'C',       // -> SetCounters
  kEvictedClient = 'E',  // client id -> empty
  kDetachTime = 'F',     // bucket of the directory id -> timestamp of the last detach
  kImport = 'I',         // move epoch, source set id -> ImportProgress
  kProxyClient = 'L',    // client id -> LeaseRecord
  kIdentity = 'M',       // -> SetIdentity
  kInodeCount = 'N',     // -> InodeCount
  kOutgoingMove = 'O',   // -> OutgoingMove
  kListingPin = 'P',     // directory id, listing id -> ListingPin
  kRetention = 'R',      // project id -> Retention
  kMoveChecksum = 'S',   // -> MoveChecksum
  kDirectoryTime = 'T',  // directory id -> timestamp of this set's last change of the wide directory
  kAbsentKey = 'V',      // -> the last argument of record_absence
  kChangeLog = 'Y',      // change id -> key; without a change id -> the last change id
};

// In key order.
constexpr std::array kSlotTables = {Table::kChunkVersion,
                                    Table::kInodeVersion,
                                    Table::kNarrowEntryVersion,
                                    Table::kWideEntryVersion,
                                    Table::kVersionIndex,
                                    Table::kHistorySize,
                                    Table::kSnapshotCatalog,
                                    Table::kBlob,
                                    Table::kDeferredAccess,
                                    Table::kBlockRange,
                                    Table::kChunk,
                                    Table::kDecision,
                                    Table::kLeaseRecord,
                                    Table::kWidening,
                                    Table::kRemovedEntry,
                                    Table::kInode,
                                    Table::kFileLocks,
                                    Table::kLeaseMark,
                                    Table::kRemovedNarrowEntry,
                                    Table::kNarrowEntry,
                                    Table::kOrphan,
                                    Table::kProject,
                                    Table::kRetry,
                                    Table::kIntent,
                                    Table::kProjectUsage,
                                    Table::kWideEntry,
                                    Table::kTruncated};

struct EntryKeyParts {
  InodeId directory_id = 0;
  std::uint64_t hash = 0;
  std::string_view name;
};

struct ChunkKeyParts {
  Slot slot = 0;
  InodeId inode_id = 0;
  ChunkIndex index = 0;
};

// Returns the table's byte followed by `fields`.
template <std::unsigned_integral... Fields>
std::string make_key(Table table, Fields... fields) {
  std::string key(1, static_cast<char>(table));
  (append_big_endian(key, fields), ...);
  return key;
}

inline Table get_table(std::string_view key) { return static_cast<Table>(key.empty() ? '\0' : key.front()); }
inline bool holds_removed_entries(Table table) {
  return table == Table::kRemovedEntry || table == Table::kRemovedNarrowEntry;
}
inline std::uint16_t to_key_field(Slot slot) { return static_cast<std::uint16_t>(slot); }

// Returns the least key that is greater than every key with `prefix`.
std::string get_prefix_end(std::string prefix);

std::string make_inode_key(InodeId inode_id);
std::string make_entry_key(Table table, const EntryKeyParts& parts);
std::string make_entry_key(const pb::EntryName& name);
std::string make_removed_entry_key(const pb::EntryName& name, Timestamp removed_at);
std::string make_chunk_key(InodeId inode_id, ChunkIndex chunk_index);
// The record whose epoch holds for every chunk of the file in `slot`. No later chunk has index 0.
std::string make_slot_epoch_key(Slot slot, InodeId inode_id);
std::string make_locks_key(InodeId inode_id, std::uint64_t session_id);
std::string make_detach_time_key(InodeId directory_id);
std::string make_retry_key(std::uint64_t session_id, std::uint32_t channel);
std::string make_blob_key(Slot slot, std::uint64_t blob_id);
std::string make_decision_key(Slot slot, TransactionId transaction_id);
// Without the step index, which follows as 32 bits.
std::string make_intent_prefix(Slot slot, TransactionId transaction_id);

// For the four entry tables. The result refers to `key`.
EntryKeyParts parse_entry_key(std::string_view key);
ChunkKeyParts parse_chunk_key(std::string_view key);
Timestamp parse_removal_time(std::string_view removed_entry_key);
// For kDecision and kIntent.
TransactionId parse_transaction_id(std::string_view key);
// For kDeferredAccess, kWidening, kInode, kOrphan and kTruncated, whose keys end with it.
InodeId parse_inode_id(std::string_view key);

// Returns the position of the 16-bit slot in the table's keys, if they have one.
std::optional<std::size_t> find_slot_offset(Table table);
// Returns the slot of a record. Absent for a record of the set, and for a retry record without its value.
std::optional<Slot> find_record_slot(std::string_view key, std::optional<std::string_view> value);

}  // namespace shoal
