// The options and the result of a volume check.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/units.h"

namespace shoal {

struct Fault;
namespace fsck {
class ScanCheckpoint;
}  // namespace fsck

struct FsckOptions {
  bool scrub = false;                 // Every replica also verifies the checksums of its file data.
  bool require_all_replicas = false;  // A replica that is down or being rebuilt is a fault.
  // How long an inconsistency may wait for a transaction, a move or a lagging replica.
  Duration settle_timeout = 60s;

  // These three bound the memory of a check.
  std::uint32_t page_size = 4096;
  std::size_t bucket_count = std::size_t{1} << 20;
  std::size_t max_tracked_object_count = std::size_t{1} << 20;
  // If set, it takes the listed faults, with their paths, whenever the report has more than
  // kMaxListedFaultCount. The report keeps only later ones.
  std::function<void(const Fault&)> consume_fault{};
  // True in a recovery, when only intents can change names. It needs neither suspect files nor a list of
  // faults.
  bool is_fenced = false;
  // For a repair: the Widening records and the wide entries of these directories are ignored.
  std::set<std::uint64_t> widening_directory_ids{};
  fsck::ScanCheckpoint* checkpoint = nullptr;  // Only with is_fenced.
  // Called with the number of records in each page of a scan.
  std::function<void(std::size_t)> count_records = [](std::size_t /*record_count*/) {};
};

enum class FaultKind : std::uint8_t {
  kSlotOwnership,
  kMalformedRecord,
  kMisplacedRecord,
  kIdCounter,
  kMissingInode,
  kFileType,
  kLinkCount,
  kParent,
  kUnreachableDirectory,
  kMissingDirectory,
  kEntryTable,
  kEntryCount,
  kMissingBlob,
  kShortBlob,
  kBlobReferenceCount,
  kUnreservedChunk,
  kInconsistentContent,
  kSuspectContent,
  kIncompleteFile,
  kMissingOrphanRecord,
  kProjectId,
  kProjectUsage,
  kSuspectProject,
  kStalledOperation,
  kReplicaMismatch,
  kReplicaUnavailable,
  kHistory,
};

std::string_view get_fault_name(FaultKind kind);

struct Fault {
  FaultKind kind = FaultKind::kMalformedRecord;
  std::string message;
  std::uint64_t inode_id = 0;     // Of the affected file or directory. 0 if it has no name.
  std::set<std::string> paths{};  // Those that name inode_id.

  friend bool operator==(const Fault&, const Fault&) = default;
};

// An inode whose names disagree with its link count or its parent id.
struct MisnamedInode {
  std::uint64_t inode_id = 0;
  std::uint32_t file_type = 0;
  std::uint32_t link_count = 0;
  std::uint64_t parent_id = 0;
  std::int64_t change_time = 0;
  std::uint64_t unlinked_at = 0;                               // Of its orphan record.
  std::vector<std::pair<std::uint64_t, std::string>> names{};  // Each with the id of its directory.

  [[nodiscard]] bool lacks_links() const { return !S_ISDIR(file_type) && names.size() > link_count; }

  friend bool operator==(const MisnamedInode&, const MisnamedInode&) = default;
};

struct FsckReport {
  static constexpr std::size_t kMaxListedFaultCount = 1000;
  static constexpr std::size_t kMaxMisnamedInodeCount = 100'000;

  void add_fault(Fault fault);
  void add_misnamed_inode(MisnamedInode inode);
  [[nodiscard]] bool is_clean() const { return fault_count == 0; }
  [[nodiscard]] bool has_repairable_names() const {
    return !misnamed_inodes.empty() || !cyclic_directory_ids.empty() || !lost_wide_directories.empty();
  }
  [[nodiscard]] bool is_complete() const { return unverified_count == 0 && !may_have_missed_slots; }

  std::uint64_t fault_count = 0;
  std::vector<Fault> faults;  // The first kMaxListedFaultCount, and all that have an inode_id.
  std::set<std::string> unrepairable_blob_keys;

  // The faults that a repair acts on.
  std::vector<MisnamedInode> misnamed_inodes;    // At most kMaxMisnamedInodeCount.
  std::set<std::uint64_t> cyclic_directory_ids;  // One of each cycle.
  // They have wide entries, but are missing or narrow. With the project in an entry that names each.
  std::map<std::uint64_t, std::optional<std::uint64_t>> lost_wide_directories;

  // These are not faults.
  std::map<std::string, std::uint64_t> repaired_blob_counts;  // By server name. No count is 0.
  std::vector<std::string> skipped_replicas;                  // Down or being rebuilt, and so not compared.
  std::uint64_t leaked_chunk_count = 0;                       // Chunks of removed inodes.
  std::uint64_t unverified_count = 0;  // Inodes, blobs and slots that were changing during every scan.
  bool may_have_missed_slots = false;  // Slots changed their owner during every scan.

  std::uint64_t set_count = 0;
  std::uint64_t directory_count = 0;
  std::uint64_t file_count = 0;  // Every inode other than a directory.
  std::uint64_t entry_count = 0;
  std::uint64_t blob_bytes = 0;
  std::uint64_t orphan_count = 0;
  std::uint64_t intent_count = 0;
  std::uint64_t scan_count = 0;
};

}  // namespace shoal
