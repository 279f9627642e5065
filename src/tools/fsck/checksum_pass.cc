#include "tools/fsck/checksum_pass.h"

#include <sys/stat.h>

#include <set>

#include "tools/fsck/ancestor_check.h"
#include "tools/fsck/scan_checkpoint.h"

namespace shoal::fsck {
namespace {

enum FactType : std::uint8_t { kLink, kNarrowChild, kOrphan, kBlobSize, kRoot };

// What records require of an inode that does not count them.
struct Requirement {
  bool has_wide_entries = false;
  IntervalSet chunk_indexes;
  std::uint64_t data_epoch = 0;
  std::set<std::uint64_t> project_ids;  // Of the chunks with data.

  [[nodiscard]] bool is_met_by(const pb::Attributes& attributes) const {
    const bool is_wide = attributes.directory().spread() == pb::SPREAD_WIDE && attributes.link_count() > 0;
    return project_ids.size() == project_ids.count(attributes.project_id()) &&
           (is_wide || !has_wide_entries) && data_epoch <= attributes.stripes().data_epoch() &&
           IntervalSet(attributes.stripes().reserved_bounds()).contains(chunk_indexes);
  }
};

class PageChecker final : public RecordVisitor {
 public:
  PageChecker(Buckets& buckets, const FsckOptions& options, FsckReport& report)
      : buckets_(buckets), options_(options), report_(report) {}

  void visit_inode(const pb::Attributes& attributes) override {
    const InodeId id = attributes.inode_id();
    const std::size_t index = buckets_.find_index(id);
    const pb::DirectoryState& directory = attributes.directory();
    buckets_.add_fact(
        index, -std::int64_t{get_expected_reference_count(attributes)},
        {kLink, id, attributes.mode() & S_IFMT, directory.parent_id(), attributes.project_id()});
    if (attributes.link_count() == 0) buckets_.add_fact(index, -1, {kOrphan, id});
    observe_id(id);
    if ((attributes.is_suspect() || attributes.open_tail().is_abandoned()) && !options_.is_fenced)
      buckets_.mark_suspect(index);
    if (!attributes.has_directory()) {
      ++report_.file_count;
      return;
    }
    ++report_.directory_count;
    if (id == kRootInodeId) {
      buckets_.add_fact(index, -1, {kRoot});
    } else {
      parent_ids_.insert(directory.parent_id());
    }
    if (directory.spread() != pb::SPREAD_WIDE) {
      buckets_.add_fact(index, -std::int64_t{directory.entry_count()}, {kNarrowChild, id});
    }
    if (attributes.link_count() == 0) buckets_.mark_suspect(index);
  }

  void visit_entry(const EntryKeyParts& key, bool is_wide, const pb::Entry& entry) override {
    ++report_.entry_count;
    const InodeId parent_id = S_ISDIR(entry.file_type()) ? key.directory_id : 0;
    buckets_.add_fact(buckets_.find_index(entry.inode_id()), 1,
                      {kLink, entry.inode_id(), entry.file_type(), parent_id, entry.project_id()});
    if (is_wide) {
      requirements_[key.directory_id].has_wide_entries = true;
    } else {
      buckets_.add_fact(buckets_.find_index(key.directory_id), 1, {kNarrowChild, key.directory_id});
    }
  }

  void visit_chunk(ChunkName chunk, const pb::Chunk& record) override {
    Requirement& requirement = requirements_[chunk.inode_id];
    requirement.chunk_indexes.add(chunk.index);
    requirement.data_epoch = std::max(requirement.data_epoch, record.data_epoch());
    if (!record.extents().empty()) requirement.project_ids.insert(record.project_id());
    // Counts the chunk towards the memory of a later scan.
    buckets_.add_fact(buckets_.find_index(chunk.inode_id), 0, {chunk.inode_id});
  }

  // A blob whose end was overwritten or truncated is valid, but makes its bucket suspect.
  void visit_blob(BlobName blob, std::uint64_t size) override {
    report_.blob_bytes += size;
    observe_id(blob.id);
    buckets_.add_fact(buckets_.find_index(blob), -1, {kBlobSize, blob.slot, blob.id, size});
  }

  void visit_blob_reference(BlobName blob, std::uint64_t end, ChunkName /*chunk*/) override {
    buckets_.add_fact(buckets_.find_index(blob), 1, {kBlobSize, blob.slot, blob.id, end});
  }

  void visit_orphan(InodeId inode_id, Timestamp /*unlinked_at*/) override {
    ++report_.orphan_count;
    buckets_.add_fact(buckets_.find_index(inode_id), 1, {kOrphan, inode_id});
  }

  void visit_intent(const pb::Intent& /*intent*/) override { ++report_.intent_count; }

  void visit_aborted_widening(const pb::Widening& /*widening*/) override {}

  Task<Status> check_requirements(Router& router) {
    std::vector<InodeId> inode_ids;
    inode_ids.reserve(requirements_.size());
    for (const auto& [inode_id, requirement] : requirements_) inode_ids.push_back(inode_id);
    SHOAL_CO_ASSIGN(const auto attributes_by_id, co_await fetch_attributes(router, std::move(inode_ids)));
    for (const auto& [inode_id, requirement] : requirements_) {
      const auto found = attributes_by_id.find(inode_id);
      if (found == attributes_by_id.end() || !requirement.is_met_by(found->second)) {
        buckets_.mark_suspect(buckets_.find_index(inode_id));
      }
    }
    co_return {};
  }

  [[nodiscard]] const std::set<InodeId>& get_parent_ids() const { return parent_ids_; }
  [[nodiscard]] std::uint64_t get_max_counter() const { return max_counter_; }

 private:
  void observe_id(std::uint64_t id) {
    max_counter_ = std::max(max_counter_, id - get_first_hash(get_slot(id)));
  }

  Buckets& buckets_;
  const FsckOptions& options_;
  FsckReport& report_;
  std::map<InodeId, Requirement> requirements_;
  std::set<InodeId> parent_ids_;
  std::uint64_t max_counter_ = 0;
};

// `descriptions` are later than the scan, and counters never decrease.
void check_id_counters(const std::map<SetId, std::uint64_t>& max_counters,
                       const SetDescriptions& descriptions, FsckReport& report) {
  for (const auto& [set_id, description] : descriptions) {
    const auto found = max_counters.find(set_id);
    const std::uint64_t last_id = std::max(description.counters().last_id(), kRootInodeId);
    if (found == max_counters.end() || found->second <= last_id) continue;
    report.add_fault({FaultKind::kIdCounter, fmt::format("replica set {} holds id {} but has last_id={}",
                                                         set_id, found->second, last_id)});
  }
}

}  // namespace

Task<Result<Buckets>> run_checksum_pass(Router& router, const FsckOptions& options, FsckReport& report) {
  Buckets buckets(options.bucket_count);
  const pb::ScanState& state = options.checkpoint->get_state();
  if (!state.has_buckets()) buckets.add_fact(buckets.find_index(kRootInodeId), 1, {kRoot});
  buckets.import_buckets(state.buckets());
  report.cyclic_directory_ids.insert(state.cyclic_directory_ids().begin(),
                                     state.cyclic_directory_ids().end());
  options.count_records(state.record_count());
  if (state.has_object_scan()) co_return buckets;
  AncestorCheck ancestor_check(router, options.max_tracked_object_count, report);
  std::map<SetId, std::uint64_t> max_counters;
  const auto check_page = [&](SetId set_id, const RecordPage& page) -> Task<Status> {
    options.count_records(page.size());
    PageChecker checker(buckets, options, report);
    for (const pb::Record& record : page) {
      if (is_ignored_record(record, options)) continue;
      if (const std::optional<Fault> fault = decode_record(record, checker)) {
        report.add_fault({fault->kind, fmt::format("replica set {}: {}", set_id, fault->message)});
      }
    }
    max_counters[set_id] = std::max(max_counters[set_id], checker.get_max_counter());
    for (const InodeId parent_id : checker.get_parent_ids()) {
      SHOAL_CO_TRY(co_await ancestor_check.check_ancestors(parent_id));
    }
    co_return co_await checker.check_requirements(router);
  };
  ++report.scan_count;
  const auto export_state = [&](pb::ScanState& output) {
    export_checksum_pass(buckets, report, output);
    return true;
  };
  SHOAL_CO_TRY(co_await options.checkpoint->scan_volume(router, options.page_size, check_page, kScannedTables,
                                                        export_state));
  SHOAL_CO_ASSIGN(const SetDescriptions descriptions, co_await describe_sets(router));
  report.set_count = descriptions.size();
  check_id_counters(max_counters, descriptions, report);
  co_return buckets;
}

void export_checksum_pass(const Buckets& buckets, const FsckReport& report, pb::ScanState& state) {
  *state.mutable_buckets() = buckets.export_buckets();
  state.mutable_cyclic_directory_ids()->Assign(report.cyclic_directory_ids.begin(),
                                               report.cyclic_directory_ids.end());
}

}  // namespace shoal::fsck
