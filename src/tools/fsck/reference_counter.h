// Collects, during one scan, everything that concerns selected inodes and blobs, and evaluates the
// invariants that span records.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <variant>

#include "protocol/interval_set.h"
#include "tools/fsck/record_decoder.h"

namespace shoal::fsck {

using ObjectName = std::variant<InodeId, BlobName>;

// What one scan found wrong with one object. Messages include the object's change time where a legal
// sequence of changes could otherwise give the same finding twice.
struct Finding {
  std::vector<Fault> faults;
  std::uint64_t leaked_chunk_count = 0;
  std::optional<MisnamedInode> misnamed_inode;
  bool is_lost_wide_directory = false;
  std::optional<std::uint64_t> named_project_id;  // Of a lost wide directory, from an entry that names it.

  friend bool operator==(const Finding&, const Finding&) = default;
};

class ReferenceCounter final : public RecordVisitor {
 public:
  explicit ReferenceCounter(std::function<bool(const ObjectName&)> is_selected);

  void visit_inode(const pb::Attributes& attributes) override;
  void visit_entry(const EntryKeyParts& key, bool is_wide, const pb::Entry& entry) override;
  void visit_chunk(ChunkName chunk, const pb::Chunk& record) override;
  void visit_blob(BlobName blob, std::uint64_t size) override;
  void visit_blob_reference(BlobName blob, std::uint64_t end, ChunkName chunk) override;
  void visit_orphan(InodeId inode_id, Timestamp unlinked_at) override;
  void visit_intent(const pb::Intent& intent) override;
  void visit_aborted_widening(const pb::Widening& widening) override;

  // Omits consistent objects.
  [[nodiscard]] absl::btree_map<ObjectName, Finding> get_findings() const;
  // Absent if the scan met no intent. An aborted widening counts as one.
  [[nodiscard]] std::optional<Timestamp> get_oldest_intent_time() const { return oldest_intent_time_; }

 private:
  struct Reference {
    InodeId directory_id = 0;
    std::string name;
    std::uint32_t file_type = 0;
    Timestamp created_at = 0;
    std::uint64_t project_id = 0;

    friend auto operator<=>(const Reference&, const Reference&) = default;
  };

  struct InodeCounts {
    std::optional<pb::Attributes> attributes;
    std::vector<Reference> references;
    std::uint64_t narrow_entry_count = 0;
    std::uint64_t wide_entry_count = 0;
    IntervalSet chunk_indexes;
    std::uint64_t max_chunk_epoch = 0;
    std::set<std::uint64_t> chunk_project_ids;  // Of the chunks with data.
    std::optional<Timestamp> unlinked_at;       // Of its orphan record.
  };

  struct BlobCounts {
    std::optional<std::uint64_t> size;
    std::uint32_t reference_count = 0;
    std::uint64_t referenced_end = 0;
    ChunkName chunk;
  };

  [[nodiscard]] Finding evaluate_inode(InodeId inode_id, const InodeCounts& inode) const;
  static void check_references(InodeId inode_id, const InodeCounts& inode, Finding& finding);
  static std::optional<MisnamedInode> find_misnamed_inode(const InodeCounts& inode);
  static void check_entries(InodeId inode_id, const InodeCounts& inode, Finding& finding);
  static Finding evaluate_blob(BlobName name, const BlobCounts& blob);

  std::function<bool(const ObjectName&)> is_selected_;
  absl::btree_map<InodeId, InodeCounts> inodes_;
  absl::btree_map<BlobName, BlobCounts> blobs_;
  std::optional<Timestamp> oldest_intent_time_;
};

}  // namespace shoal::fsck
