#include "tools/fsck/report.h"

#include <algorithm>
#include <utility>

#include "protocol/placement.h"

namespace shoal {

std::string_view get_fault_name(FaultKind kind) {
  switch (kind) {
    case FaultKind::kSlotOwnership:
      return "slot_ownership";
    case FaultKind::kHistory:
      return "history";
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
    case FaultKind::kSuspectContent:
      return "suspect_content";
    case FaultKind::kIncompleteFile:
      return "incomplete_file";
    case FaultKind::kMissingOrphanRecord:
      return "missing_orphan_record";
    case FaultKind::kProjectId:
      return "project_id";
    case FaultKind::kProjectUsage:
      return "project_usage";
    case FaultKind::kSuspectProject:
      return "suspect_project";
    case FaultKind::kStalledOperation:
      return "stalled_operation";
    case FaultKind::kReplicaMismatch:
      return "replica_mismatch";
    case FaultKind::kReplicaUnavailable:
      return "replica_unavailable";
  }
  return "unknown";
}

// Half of the list is kept for the files that could be freed, so that no other fault hides all of them.
void FsckReport::add_misnamed_inode(MisnamedInode inode) {
  if (misnamed_inodes.size() < kMaxMisnamedInodeCount / (inode.lacks_links() ? 1 : 2))
    misnamed_inodes.push_back(std::move(inode));
}

void FsckReport::add_fault(Fault fault) {
  if (fault.kind != FaultKind::kIncompleteFile) ++fault_count;
  if (fault.inode_id != 0 || fault_count <= kMaxListedFaultCount) faults.push_back(std::move(fault));
}

}  // namespace shoal
