#include "tools/fsck/report.h"

#include <algorithm>
#include <utility>

#include "protocol/placement.h"

namespace shoal {

std::string_view get_fault_name(FaultKind kind) {
  switch (kind) {
    case FaultKind::kSlotOwnership:
      return "slot_ownership";
    case FaultKind::kMalformedRecord:
      return "malformed_record";
    case FaultKind::kMisplacedRecord:
      return "misplaced_record";
    case FaultKind::kIdCounter:
      return "id_counter";
    case FaultKind::kMissingInode:
      return "missing_inode";
    case FaultKind::kFileType:
      return "file_type";
    case FaultKind::kLinkCount:
      return "link_count";
    case FaultKind::kParent:
      return "parent";
    case FaultKind::kUnreachableDirectory:
      return "unreachable_directory";
    case FaultKind::kMissingDirectory:
      return "missing_directory";
    case FaultKind::kEntryTable:
      return "entry_table";
    case FaultKind::kEntryCount:
      return "entry_count";
    case FaultKind::kMissingBlob:
      return "missing_blob";
    case FaultKind::kShortBlob:
      return "short_blob";
    case FaultKind::kBlobReferenceCount:
      return "blob_reference_count";
    case FaultKind::kUnreservedChunk:
      return "unreserved_chunk";
    case FaultKind::kInconsistentContent:
      return "inconsistent_content";
    case FaultKind::kMissingOrphanRecord:
      return "missing_orphan_record";
    case FaultKind::kStalledOperation:
      return "stalled_operation";
    case FaultKind::kReplicaMismatch:
      return "replica_mismatch";
    case FaultKind::kReplicaUnavailable:
      return "replica_unavailable";
  }
  return "unknown";
}

void FsckReport::add_fault(Fault fault) {
  ++fault_count;
  if (fault.inode_id != 0 || fault_count <= kMaxListedFaultCount) faults.push_back(std::move(fault));
}

void FsckReport::add_unsafe_file(std::uint64_t inode_id) {
  min_unsafe_file_id = std::min(min_unsafe_file_id, inode_id - get_first_hash(get_slot(inode_id)));
}

}  // namespace shoal
