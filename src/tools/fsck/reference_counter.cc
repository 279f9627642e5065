#include "tools/fsck/reference_counter.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/common/escape.h"
#include "protocol/inode_number.h"

namespace shoal::fsck {
namespace {

template <typename... Arguments>
void add_fault(Finding& finding, FaultKind kind, fmt::format_string<Arguments...> format,
               Arguments&&... arguments) {
  finding.faults.push_back({kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace

ReferenceCounter::ReferenceCounter(std::function<bool(const ObjectName&)> is_selected)
    : is_selected_(std::move(is_selected)) {
  if (is_selected_(kRootInodeId)) inodes_.try_emplace(kRootInodeId);
}

void ReferenceCounter::visit_inode(const pb::Attributes& attributes) {
  if (is_selected_(attributes.inode_id())) inodes_[attributes.inode_id()].attributes = attributes;
}

void ReferenceCounter::visit_entry(const EntryKeyParts& key, bool is_wide, const pb::Entry& entry) {
  if (is_selected_(key.directory_id)) {
    InodeCounts& directory = inodes_[key.directory_id];
    ++(is_wide ? directory.wide_entry_count : directory.narrow_entry_count);
  }
  if (!is_selected_(entry.inode_id())) return;
  // While a directory widens, its entries are in both tables. The references are a sorted set of names.
  Reference reference{key.directory_id, std::string(key.name), entry.file_type(), entry.created_at(),
                      entry.project_id()};
  std::vector<Reference>& references = inodes_[entry.inode_id()].references;
  const auto get_name = [](const Reference& value) { return std::tie(value.directory_id, value.name); };
  const auto position = std::ranges::lower_bound(references, get_name(reference), {}, get_name);
  if (position == references.end() || get_name(*position) != get_name(reference)) {
    references.insert(position, std::move(reference));
  }
}

void ReferenceCounter::visit_chunk(ChunkName chunk, const pb::Chunk& record) {
  if (!is_selected_(chunk.inode_id)) return;
  InodeCounts& inode = inodes_[chunk.inode_id];
  inode.chunk_indexes.add(chunk.index);
  inode.max_chunk_epoch = std::max(inode.max_chunk_epoch, record.data_epoch());
  if (!record.extents().empty()) inode.chunk_project_ids.insert(record.project_id());
}

void ReferenceCounter::visit_blob(BlobName blob, std::uint64_t size) {
  if (is_selected_(blob)) blobs_[blob].size = size;
}

void ReferenceCounter::visit_blob_reference(BlobName blob, std::uint64_t end, ChunkName chunk) {
  if (!is_selected_(blob)) return;
  BlobCounts& counts = blobs_[blob];
  ++counts.reference_count;
  counts.referenced_end = std::max(counts.referenced_end, end);
  counts.chunk = chunk;
}

void ReferenceCounter::visit_orphan(InodeId inode_id, Timestamp unlinked_at) {
  if (is_selected_(inode_id)) inodes_[inode_id].unlinked_at = unlinked_at;
}

void ReferenceCounter::visit_intent(const pb::Intent& intent) {
  oldest_intent_time_ = std::min(oldest_intent_time_.value_or(UINT64_MAX), intent.prepared_at());
}

void ReferenceCounter::visit_aborted_widening(const pb::Widening& widening) {
  oldest_intent_time_ = std::min(oldest_intent_time_.value_or(UINT64_MAX), widening.first_aborted_at());
}

absl::btree_map<ObjectName, Finding> ReferenceCounter::get_findings() const {
  absl::btree_map<ObjectName, Finding> findings;
  for (const auto& [inode_id, inode] : inodes_) {
    Finding finding = evaluate_inode(inode_id, inode);
    for (Fault& fault : finding.faults) fault.inode_id = inode.references.empty() ? 0 : inode_id;
    if (finding != Finding()) findings[inode_id] = std::move(finding);
  }
  for (const auto& [name, blob] : blobs_) {
    Finding finding = evaluate_blob(name, blob);
    for (Fault& fault : finding.faults) fault.inode_id = blob.chunk.inode_id;
    if (finding != Finding()) findings[name] = std::move(finding);
  }
  return findings;
}

Finding ReferenceCounter::evaluate_inode(InodeId inode_id, const InodeCounts& inode) const {
  Finding finding;
  check_references(inode_id, inode, finding);
  check_entries(inode_id, inode, finding);
  finding.misnamed_inode = find_misnamed_inode(inode);
  finding.is_lost_wide_directory =
      inode.wide_entry_count > 0 &&
      (!inode.attributes || inode.attributes->directory().spread() == pb::SPREAD_NARROW);
  if (finding.is_lost_wide_directory && !inode.references.empty())
    finding.named_project_id = inode.references.front().project_id;
  if (!inode.attributes) {
    if (inode_id == kRootInodeId)
      add_fault(finding, FaultKind::kMissingInode, "the root directory is missing");
    finding.leaked_chunk_count = inode.chunk_indexes.count_values();
    return finding;
  }
  if (inode.attributes->is_suspect() && inode.attributes->link_count() != 0)
    add_fault(finding, FaultKind::kSuspectContent, "inode {} may have lost data",
              encode_inode_number(inode_id));
  if (inode.attributes->open_tail().is_abandoned() && inode.attributes->link_count() != 0)
    add_fault(finding, FaultKind::kIncompleteFile, "inode {} lacks the last writes of client {:016x}",
              encode_inode_number(inode_id), inode.attributes->open_tail().session_id());
  if (!IntervalSet(inode.attributes->stripes().reserved_bounds()).contains(inode.chunk_indexes)) {
    add_fault(finding, FaultKind::kUnreservedChunk,
              "inode {} has chunks outside its reserved ranges: change_time={}",
              encode_inode_number(inode_id), inode.attributes->change_time());
  }
  if (const std::uint64_t epoch = inode.attributes->stripes().data_epoch(); inode.max_chunk_epoch > epoch) {
    add_fault(finding, FaultKind::kInconsistentContent,
              "inode {} has data_epoch={}, and a chunk with data_epoch={}: change_time={}",
              encode_inode_number(inode_id), epoch, inode.max_chunk_epoch, inode.attributes->change_time());
  }
  for (const std::uint64_t project_id : inode.chunk_project_ids) {
    if (project_id == inode.attributes->project_id()) continue;
    add_fault(finding, FaultKind::kProjectId, "inode {} of project {} has a chunk of project {}",
              encode_inode_number(inode_id), inode.attributes->project_id(), project_id);
  }
  if (inode.attributes->link_count() == 0 && !inode.unlinked_at) {
    add_fault(finding, FaultKind::kMissingOrphanRecord, "inode {} has no links and no orphan record",
              encode_inode_number(inode_id));
  }
  return finding;
}

void ReferenceCounter::check_references(InodeId inode_id, const InodeCounts& inode, Finding& finding) {
  for (const Reference& reference : inode.references) {
    const auto add_entry_fault = [&](FaultKind kind, std::string_view problem) {
      add_fault(finding, kind, "entry \"{}\" of directory {} (created_at={}) names inode {}, {}",
                escape_name(reference.name), encode_inode_number(reference.directory_id),
                reference.created_at, encode_inode_number(inode_id), problem);
    };
    if (!inode.attributes) {
      add_entry_fault(FaultKind::kMissingInode, "which is missing");
    } else if ((inode.attributes->mode() & S_IFMT) != reference.file_type) {
      add_entry_fault(FaultKind::kFileType, fmt::format("whose mode {:#o} is not of the entry's type {:#o}",
                                                        inode.attributes->mode(), reference.file_type));
    } else if (inode.attributes->project_id() != reference.project_id) {
      add_entry_fault(FaultKind::kProjectId,
                      fmt::format("whose project {} is not the entry's project {}",
                                  inode.attributes->project_id(), reference.project_id));
    } else if (inode.attributes->has_directory() &&
               inode.attributes->directory().parent_id() != reference.directory_id) {
      add_entry_fault(FaultKind::kParent,
                      fmt::format("whose parent is {}", inode.attributes->directory().parent_id()));
    }
  }
  if (!inode.attributes) return;
  const std::uint32_t expected_count = get_expected_reference_count(*inode.attributes);
  if (inode.references.size() == expected_count) return;
  const bool is_unreachable = inode.attributes->has_directory() && inode.references.empty();
  add_fault(finding, is_unreachable ? FaultKind::kUnreachableDirectory : FaultKind::kLinkCount,
            "inode {} is named by {} entries instead of {}: change_time={}", encode_inode_number(inode_id),
            inode.references.size(), expected_count, inode.attributes->change_time());
}

std::optional<MisnamedInode> ReferenceCounter::find_misnamed_inode(const InodeCounts& inode) {
  if (!inode.attributes) return std::nullopt;
  const pb::Attributes& attributes = *inode.attributes;
  const std::uint32_t expected_count = get_expected_reference_count(attributes);
  const InodeId parent_id = attributes.directory().parent_id();
  if ((expected_count == 0 && attributes.has_directory()) ||
      (inode.references.size() == expected_count &&
       (parent_id == 0 || inode.references.front().directory_id == parent_id))) {
    return std::nullopt;
  }
  MisnamedInode misnamed{.inode_id = attributes.inode_id(),
                         .file_type = attributes.mode() & S_IFMT,
                         .link_count = attributes.link_count(),
                         .parent_id = parent_id,
                         .change_time = attributes.change_time(),
                         .unlinked_at = inode.unlinked_at.value_or(0)};
  for (const Reference& reference : inode.references)
    misnamed.names.emplace_back(reference.directory_id, reference.name);
  return misnamed;
}

void ReferenceCounter::check_entries(InodeId inode_id, const InodeCounts& inode, Finding& finding) {
  if (!inode.attributes || !inode.attributes->has_directory() || inode.attributes->link_count() == 0) {
    if (const std::uint64_t count = inode.narrow_entry_count + inode.wide_entry_count; count > 0) {
      add_fault(finding, FaultKind::kMissingDirectory, "{} entries belong to directory {}, which is missing",
                count, encode_inode_number(inode_id));
    }
    return;
  }
  const pb::DirectoryState& directory = inode.attributes->directory();
  const bool is_wide = directory.spread() == pb::SPREAD_WIDE;
  if (is_wide ? inode.narrow_entry_count > 0
              : directory.spread() == pb::SPREAD_NARROW && inode.wide_entry_count > 0) {
    add_fault(finding, FaultKind::kEntryTable, "directory {} with {} has entries in the {} table",
              encode_inode_number(inode_id), pb::Spread_Name(directory.spread()),
              is_wide ? "narrow" : "wide");
  }
  if (!is_wide && inode.narrow_entry_count != directory.entry_count()) {
    add_fault(finding, FaultKind::kEntryCount,
              "directory {} has {} entries but entry_count={}: change_time={}", encode_inode_number(inode_id),
              inode.narrow_entry_count, directory.entry_count(), inode.attributes->change_time());
  }
}

Finding ReferenceCounter::evaluate_blob(BlobName name, const BlobCounts& blob) {
  Finding finding;
  if (blob.reference_count != 1) {
    add_fault(finding, FaultKind::kBlobReferenceCount, "blob {} of slot {} is referenced by {} chunks",
              name.id, name.slot, blob.reference_count);
  } else if (!blob.size) {
    add_fault(finding, FaultKind::kMissingBlob,
              "chunk {} of inode {} names blob {} of slot {}, which is missing", blob.chunk.index,
              encode_inode_number(blob.chunk.inode_id), name.id, name.slot);
  } else if (*blob.size < blob.referenced_end) {
    add_fault(finding, FaultKind::kShortBlob,
              "chunk {} of inode {} needs {} bytes of blob {} of slot {}, which has {}", blob.chunk.index,
              encode_inode_number(blob.chunk.inode_id), blob.referenced_end, name.id, name.slot, *blob.size);
  }
  return finding;
}

}  // namespace shoal::fsck
