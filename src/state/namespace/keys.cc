#include "state/namespace/keys.h"

#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr std::size_t kEntryHashOffset = 1 + sizeof(InodeId);
constexpr std::size_t kEntryNameOffset = kEntryHashOffset + sizeof(std::uint64_t);
constexpr std::size_t kTransactionIdOffset = 1 + sizeof(std::uint16_t);

EntryKeyParts get_key_parts(const pb::EntryName& name) {
  return {name.directory_id(), hash_name(name.directory_id(), name.name()), name.name()};
}

}  // namespace

std::string get_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

std::string make_inode_key(InodeId inode_id) { return make_key(Table::kInode, inode_id); }

std::string make_entry_key(Table table, const EntryKeyParts& parts) {
  std::string key;
  key.reserve(kEntryNameOffset + parts.name.size());
  key += static_cast<char>(table);
  append_big_endian(key, parts.directory_id);
  append_big_endian(key, parts.hash);
  key += parts.name;
  return key;
}

std::string make_entry_key(const pb::EntryName& name) {
  return make_entry_key(name.wide() ? Table::kWideEntry : Table::kNarrowEntry, get_key_parts(name));
}

std::string make_removed_entry_key(const pb::EntryName& name, Timestamp removed_at) {
  std::string key =
      make_entry_key(name.wide() ? Table::kRemovedEntry : Table::kRemovedNarrowEntry, get_key_parts(name));
  key += '\0';
  append_big_endian(key, removed_at);
  return key;
}

std::string make_chunk_key(InodeId inode_id, ChunkIndex chunk_index) {
  return make_key(Table::kChunk, to_key_field(get_chunk_slot(inode_id, chunk_index)), inode_id, chunk_index);
}

std::string make_locks_key(InodeId inode_id, std::uint64_t session_id) {
  return make_key(Table::kFileLocks, inode_id, session_id);
}

std::string make_slot_epoch_key(Slot slot, InodeId inode_id) {
  return make_key(Table::kChunk, to_key_field(slot), inode_id, ChunkIndex{0});
}

std::string make_detach_time_key(InodeId directory_id) {
  // Directories share detach times, so that removed directories leave no records.
  constexpr std::uint64_t kDetachBucketCount = 4093;
  return make_key(Table::kDetachTime, static_cast<std::uint16_t>(directory_id % kDetachBucketCount));
}

std::string make_retry_key(std::uint64_t session_id, std::uint32_t channel) {
  return make_key(Table::kRetry, session_id, channel);
}

std::string make_blob_key(Slot slot, std::uint64_t blob_id) {
  return make_key(Table::kBlob, to_key_field(slot), blob_id);
}

std::string make_decision_key(Slot slot, TransactionId transaction_id) {
  return make_key(Table::kDecision, to_key_field(slot), transaction_id.session_id, transaction_id.sequence);
}

std::string make_intent_prefix(Slot slot, TransactionId transaction_id) {
  return make_key(Table::kIntent, to_key_field(slot), transaction_id.session_id, transaction_id.sequence);
}

EntryKeyParts parse_entry_key(std::string_view key) {
  std::string_view name = key.substr(kEntryNameOffset);
  if (holds_removed_entries(get_table(key))) name.remove_suffix(1 + sizeof(Timestamp));
  return {read_big_endian<InodeId>(key, 1), read_big_endian<std::uint64_t>(key, kEntryHashOffset), name};
}

Timestamp parse_removal_time(std::string_view removed_entry_key) {
  return read_big_endian<Timestamp>(removed_entry_key, removed_entry_key.size() - sizeof(Timestamp));
}

TransactionId parse_transaction_id(std::string_view key) {
  return {read_big_endian<std::uint64_t>(key, kTransactionIdOffset),
          read_big_endian<std::uint64_t>(key, kTransactionIdOffset + sizeof(std::uint64_t))};
}

ChunkKeyParts parse_chunk_key(std::string_view key) {
  return {read_big_endian<std::uint16_t>(key, 1), read_big_endian<InodeId>(key, 3),
          read_big_endian<ChunkIndex>(key, 3 + sizeof(InodeId))};
}

InodeId parse_inode_id(std::string_view key) {
  return read_big_endian<InodeId>(key, key.size() - sizeof(InodeId));
}

std::optional<std::size_t> find_slot_offset(Table table) {
  switch (table) {
    case Table::kChunkVersion:
    case Table::kInodeVersion:
    case Table::kNarrowEntryVersion:
    case Table::kSnapshotCatalog:
    case Table::kBlob:
    case Table::kDeferredAccess:
    case Table::kBlockRange:
    case Table::kChunk:
    case Table::kDecision:
    case Table::kLeaseRecord:
    case Table::kWidening:
    case Table::kInode:
    case Table::kFileLocks:
    case Table::kLeaseMark:
    case Table::kRemovedNarrowEntry:
    case Table::kNarrowEntry:
    case Table::kProject:
    case Table::kProjectUsage:
    case Table::kIntent:
    case Table::kTruncated:
      return 1;
    case Table::kVersionIndex:
      return 1 + sizeof(InodeId) + sizeof(std::uint32_t);
    case Table::kWideEntryVersion:
    case Table::kHistorySize:
    case Table::kRemovedEntry:
    case Table::kOrphan:
    case Table::kWideEntry:
      return kEntryHashOffset;
    default:
      return std::nullopt;
  }
}

std::optional<Slot> find_record_slot(std::string_view key, std::optional<std::string_view> value) {
  if (get_table(key) == Table::kRetry && value) return parse_record<pb::RetryRecord>(*value).slot();
  const std::optional<std::size_t> offset = find_slot_offset(get_table(key));
  if (!offset) return std::nullopt;
  return read_big_endian<std::uint16_t>(key, *offset);
}

}  // namespace shoal
