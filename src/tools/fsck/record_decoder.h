// Decodes the records of a scan and checks the invariants that concern one record.
#pragma once

#include <compare>
#include <optional>

#include "proto/migration.pb.h"
#include "state/namespace/keys.h"
#include "tools/fsck/report.h"

namespace shoal::fsck {

struct BlobName {
  Slot slot = 0;
  std::uint64_t id = 0;

  friend auto operator<=>(const BlobName&, const BlobName&) = default;
};

struct ChunkName {
  InodeId inode_id = 0;
  ChunkIndex index = 0;
};

struct BlockRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

class RecordVisitor {
 public:
  virtual ~RecordVisitor() = default;

  virtual void visit_inode(const pb::Attributes& attributes) = 0;
  virtual void visit_entry(const EntryKeyParts& key, bool is_wide, const pb::Entry& entry) = 0;
  // For the chunks after the first.
  virtual void visit_chunk(ChunkName chunk, const pb::Chunk& record) = 0;
  virtual void visit_blob(BlobName blob, std::uint64_t size) = 0;
  // Once for each blob that the extents of `chunk` name. `end` is the least size that covers them.
  virtual void visit_blob_reference(BlobName blob, std::uint64_t end, ChunkName chunk) = 0;
  virtual void visit_orphan(InodeId inode_id, Timestamp unlinked_at) = 0;
  virtual void visit_intent(const pb::Intent& intent) = 0;
  // Until the widening finishes, sets may hold outdated copies of its directory's entries.
  virtual void visit_aborted_widening(const pb::Widening& widening) = 0;
};

// Passes the content of `record` to `visitor`, unless it cannot be decoded. Returns its first fault.
std::optional<Fault> decode_record(const pb::Record& record, RecordVisitor& visitor);

// See FsckOptions.widening_directory_ids.
bool is_ignored_record(const pb::Record& record, const FsckOptions& options);

// Absent if the record of Table::kBlockRange is malformed.
std::optional<BlockRange> parse_block_range(const pb::Record& record);

// The number of entries that must name the inode.
std::uint32_t get_expected_reference_count(const pb::Attributes& attributes);

}  // namespace shoal::fsck
