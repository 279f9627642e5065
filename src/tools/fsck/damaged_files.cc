#include "tools/fsck/damaged_files.h"

#include "protocol/inode_number.h"
#include "state/history/versions.h"
#include "tools/fsck/fault_paths.h"
#include "tools/fsck/record_decoder.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

class BlobOwnerFinder final : public RecordVisitor {
 public:
  explicit BlobOwnerFinder(const std::set<std::string>& blob_keys) : blob_keys_(blob_keys) {}

  void visit_blob_reference(BlobName blob, std::uint64_t /*end*/, ChunkName chunk) override {
    // A blob of the history has no chunk.
    if (chunk.inode_id != 0 && blob_keys_.contains(make_blob_key(blob.slot, blob.id)))
      ++blob_counts_[chunk.inode_id];
  }

  void visit_inode(const pb::Attributes& /*attributes*/) override {}
  void visit_entry(const EntryKeyParts& /*key*/, bool /*is_wide*/, const pb::Entry& /*entry*/) override {}
  void visit_chunk(ChunkName /*chunk*/, const pb::Chunk& /*record*/) override {}
  void visit_blob(BlobName /*blob*/, std::uint64_t /*size*/) override {}
  void visit_orphan(InodeId /*inode_id*/, Timestamp /*unlinked_at*/) override {}
  void visit_intent(const pb::Intent& /*intent*/) override {}
  void visit_aborted_widening(const pb::Widening& /*widening*/) override {}

  [[nodiscard]] const std::map<InodeId, std::uint64_t>& get_blob_counts() const { return blob_counts_; }

 private:
  const std::set<std::string>& blob_keys_;
  std::map<InodeId, std::uint64_t> blob_counts_;
};

}  // namespace

Task<Status> add_damaged_files(Router& router, std::uint32_t page_size, FsckReport& report) {
  if (report.unrepairable_blob_keys.empty()) co_return {};
  BlobOwnerFinder finder(report.unrepairable_blob_keys);
  std::map<InodeId, std::uint64_t> history_blob_counts;  // By project.
  const auto find_owners = [&](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
    for (const pb::Record& record : page) {
      if (decode_record(record, finder) || get_table(record.key()) != Table::kVersionIndex) continue;
      const VersionName version = parse_index_key(record.key());
      if (report.unrepairable_blob_keys.contains(std::string(version.key)))
        ++history_blob_counts[version.project_id];
    }
    co_return {};
  };
  static constexpr std::array kExtentTables = {Table::kChunk, Table::kInode, Table::kVersionIndex};
  SHOAL_CO_TRY(co_await scan_volume(router, page_size, find_owners, kExtentTables));
  for (const auto& [inode_id, blob_count] : finder.get_blob_counts()) {
    report.add_fault({FaultKind::kReplicaUnavailable,
                      fmt::format("inode {} has damaged data: unrepairable_count={}",
                                  encode_inode_number(inode_id), blob_count),
                      inode_id});
  }
  for (const auto& [project_id, blob_count] : history_blob_counts) {
    report.add_fault({FaultKind::kReplicaUnavailable,
                      fmt::format("the snapshots of {} have damaged data: unrepairable_count={}",
                                  project_id == 0 ? "/" : fmt::format("project {}", project_id), blob_count),
                      project_id});
  }
  co_return co_await add_fault_paths(router, page_size, report);
}

}  // namespace shoal::fsck
