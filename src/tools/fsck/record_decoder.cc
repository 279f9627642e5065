#include "tools/fsck/record_decoder.h"

#include <sys/stat.h>

#include <charconv>
#include <map>

#include "base/common/escape.h"
#include "protocol/inode_number.h"
#include "state/history/versions.h"

namespace shoal::fsck {
namespace {

constexpr std::size_t kSlotPrefixSize = 1 + sizeof(std::uint16_t);
constexpr std::size_t kIdSize = sizeof(std::uint64_t);

Fault make_fault(FaultKind kind, const pb::Record& record, std::string_view problem) {
  return {kind, fmt::format("record \"{}\": {}", escape_name(record.key()), problem)};
}

Fault make_decoding_fault(const pb::Record& record) {
  return make_fault(FaultKind::kMalformedRecord, record, "the key or the value cannot be decoded");
}

std::optional<Fault> decode_extents(const pb::Record& record, ChunkName name, const pb::Chunk& chunk,
                                    RecordVisitor& visitor) {
  std::map<std::uint64_t, std::uint64_t> blob_ends;
  std::uint64_t previous_end = 0;
  bool is_valid = true;
  for (const pb::Extent& extent : chunk.extents()) {
    is_valid = is_valid && extent.offset() >= previous_end && extent.length() > 0;
    previous_end = std::uint64_t{extent.offset()} + extent.length();
    std::uint64_t& end = blob_ends[extent.blob_id()];
    end = std::max(end, std::uint64_t{extent.blob_offset()} + extent.length());
  }
  const Slot slot = get_chunk_slot(name.inode_id, name.index);
  for (const auto& [blob_id, end] : blob_ends) visitor.visit_blob_reference({slot, blob_id}, end, name);
  if (is_valid && previous_end <= kChunkSize) return std::nullopt;
  return make_fault(FaultKind::kMalformedRecord, record, "extents are empty, overlap or exceed the chunk");
}

std::optional<Fault> decode_inode(const pb::Record& record, RecordVisitor& visitor) {
  pb::Inode inode;
  if (record.key().size() != 1 + kIdSize || !inode.ParseFromString(record.value())) {
    return make_decoding_fault(record);
  }
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.inode_id() != parse_inode_id(record.key())) {
    return make_fault(FaultKind::kMisplacedRecord, record,
                      fmt::format("it holds inode {}", encode_inode_number(attributes.inode_id())));
  }
  if (S_ISDIR(attributes.mode()) != attributes.has_directory()) {
    return make_fault(FaultKind::kMalformedRecord, record,
                      fmt::format("mode={:#o} contradicts the directory state", attributes.mode()));
  }
  visitor.visit_inode(attributes);
  return decode_extents(record, {attributes.inode_id(), 0}, inode.first_chunk(), visitor);
}

std::optional<Fault> decode_entry(const pb::Record& record, RecordVisitor& visitor) {
  pb::Entry entry;
  if (record.key().size() < 1 + 2 * kIdSize || !entry.ParseFromString(record.value())) {
    return make_decoding_fault(record);
  }
  const EntryKeyParts key = parse_entry_key(record.key());
  visitor.visit_entry(key, get_table(record.key()) == Table::kWideEntry, entry);
  if (const Status status = validate_name(key.name); !status) {
    return make_fault(FaultKind::kMalformedRecord, record, status.error().message);
  }
  if (key.hash == hash_name(key.directory_id, key.name)) return std::nullopt;
  return make_fault(FaultKind::kMisplacedRecord, record, "the hash in the key is not the hash of the name");
}

std::optional<Fault> decode_chunk(const pb::Record& record, RecordVisitor& visitor) {
  pb::Chunk chunk;
  if (record.key().size() != kSlotPrefixSize + kIdSize + sizeof(ChunkIndex) ||
      !chunk.ParseFromString(record.value())) {
    return make_decoding_fault(record);
  }
  const ChunkName name{read_big_endian<InodeId>(record.key(), kSlotPrefixSize),
                       read_big_endian<ChunkIndex>(record.key(), kSlotPrefixSize + kIdSize)};
  // The epoch of all of the file's chunks in one slot.
  if (name.index == 0 && chunk.extents().empty() && chunk.data_epoch() != 0) return std::nullopt;
  if (name.index == 0 || record.key() != make_chunk_key(name.inode_id, name.index)) {
    return make_fault(FaultKind::kMisplacedRecord, record,
                      fmt::format("chunk {} of inode {} does not belong at this key", name.index,
                                  encode_inode_number(name.inode_id)));
  }
  visitor.visit_chunk(name, chunk);
  return decode_extents(record, name, chunk, visitor);
}

std::optional<Fault> decode_blob(const pb::Record& record, RecordVisitor& visitor) {
  std::uint64_t size = 0;
  const std::string& text = record.value();
  if (record.key().size() != kSlotPrefixSize + kIdSize ||
      std::from_chars(text.data(), text.data() + text.size(), size).ec != std::errc()) {
    return make_decoding_fault(record);
  }
  visitor.visit_blob({read_big_endian<std::uint16_t>(record.key(), 1),
                      read_big_endian<std::uint64_t>(record.key(), kSlotPrefixSize)},
                     size);
  return std::nullopt;
}

// The history refers to a blob that no live chunk has.
std::optional<Fault> decode_version_index(const pb::Record& record, RecordVisitor& visitor) {
  pb::VersionInfo info;
  if (record.key().size() <= make_index_key({.key = make_inode_key(0)}).size() - kIdSize ||
      !info.ParseFromString(record.value()))
    return make_decoding_fault(record);
  const std::string_view key = parse_index_key(record.key()).key;
  if (!is_blob_key(key)) return std::nullopt;
  if (key.size() != kSlotPrefixSize + kIdSize) return make_decoding_fault(record);
  visitor.visit_blob_reference(
      {read_big_endian<std::uint16_t>(key, 1), read_big_endian<std::uint64_t>(key, kSlotPrefixSize)},
      get_listed_blob_size(record.key(), info), {});
  return std::nullopt;
}

std::optional<Fault> decode_orphan(const pb::Record& record, RecordVisitor& visitor) {
  if (record.key().size() != 1 + sizeof(Timestamp) + kIdSize) return make_decoding_fault(record);
  visitor.visit_orphan(parse_inode_id(record.key()), read_big_endian<Timestamp>(record.key(), 1));
  return std::nullopt;
}

std::optional<Fault> decode_widening(const pb::Record& record, RecordVisitor& visitor) {
  pb::Widening widening;
  if (!widening.ParseFromString(record.value())) return make_decoding_fault(record);
  if (widening.attempt_index() != 0) visitor.visit_aborted_widening(widening);
  return std::nullopt;
}

std::optional<Fault> decode_intent(const pb::Record& record, RecordVisitor& visitor) {
  pb::Intent intent;
  if (record.key().size() < kSlotPrefixSize || !intent.ParseFromString(record.value())) {
    return make_decoding_fault(record);
  }
  visitor.visit_intent(intent);
  const Slot slot = get_step_slot(intent.step());
  if (slot == read_big_endian<std::uint16_t>(record.key(), 1)) return std::nullopt;
  return make_fault(FaultKind::kMisplacedRecord, record, fmt::format("its step concerns slot {}", slot));
}

}  // namespace

std::optional<Fault> decode_record(const pb::Record& record, RecordVisitor& visitor) {
  switch (get_table(record.key())) {
    case Table::kInode:
      return decode_inode(record, visitor);
    case Table::kNarrowEntry:
    case Table::kWideEntry:
      return decode_entry(record, visitor);
    case Table::kChunk:
      return decode_chunk(record, visitor);
    case Table::kBlob:
      return decode_blob(record, visitor);
    case Table::kBlockRange:
      return parse_block_range(record) ? std::nullopt : std::optional(make_decoding_fault(record));
    case Table::kVersionIndex:
      return decode_version_index(record, visitor);
    case Table::kOrphan:
      return decode_orphan(record, visitor);
    case Table::kWidening:
      return decode_widening(record, visitor);
    case Table::kIntent:
      return decode_intent(record, visitor);
    default:
      return std::nullopt;
  }
}

bool is_ignored_record(const pb::Record& record, const FsckOptions& options) {
  const Table table = get_table(record.key());
  return (table == Table::kWideEntry || table == Table::kWidening) && record.key().size() > kIdSize &&
         options.widening_directory_ids.contains(read_big_endian<InodeId>(record.key(), 1));
}

std::optional<BlockRange> parse_block_range(const pb::Record& record) {
  if (record.key().size() != 1 + 2 * kIdSize || record.value().size() != kIdSize) return std::nullopt;
  return BlockRange{read_big_endian<std::uint64_t>(record.value(), 0),
                    read_big_endian<std::uint64_t>(record.key(), 1 + kIdSize)};
}

std::uint32_t get_expected_reference_count(const pb::Attributes& attributes) {
  if (attributes.inode_id() == kRootInodeId) return 0;
  return attributes.has_directory() ? std::min(attributes.link_count(), 1U) : attributes.link_count();
}

}  // namespace shoal::fsck
