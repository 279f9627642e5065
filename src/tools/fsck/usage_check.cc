#include "tools/fsck/usage_check.h"

#include "base/common/escape.h"
#include "base/common/hash.h"
#include "base/runtime/async.h"
#include "state/projects/project_records.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

constexpr std::array kProjectTables = {Table::kProject, Table::kProjectUsage};
constexpr std::array kInodeTables = {Table::kInode};
constexpr std::size_t kMaxConcurrentSlotCount = 64;
constexpr int kMaxAttemptCount = 32;
// An inode can change and change back between two scans, so one mismatch proves nothing.
constexpr int kConfirmingAttemptCount = 4;

using AmountVisitor = absl::FunctionRef<void(const std::string& key, const pb::ProjectUsage& usage)>;

// Visits what `record` contributes to each key of kProjectTables: an inode adds, and the key's record
// subtracts.
void visit_amounts(const pb::Record& record, AmountVisitor visitor) {
  pb::ProjectUsage one_record;
  one_record.set_files(1);
  if (get_table(record.key()) != Table::kInode) {
    // A Project record can also belong to the root of the volume, which is outside every project.
    if (record.key() == make_project_key(kRootInodeId)) return;
    pb::ProjectUsage row;
    const bool is_row =
        get_table(record.key()) == Table::kProjectUsage && row.ParseFromString(record.value());
    pb::ProjectUsage negated;
    add_usage(negated, is_row ? row : one_record, -1);
    return visitor(record.key(), negated);
  }
  pb::Inode inode;
  if (!inode.ParseFromString(record.value()) || inode.attributes().project_id() == kNoProject) return;
  visitor(make_usage_key(inode.attributes()), get_charged_usage(inode.attributes()));
  if (is_project_root(inode.attributes()))
    visitor(make_project_key(inode.attributes().inode_id()), one_record);
}

// It is linear in `usage`, so the checksums of a consistent slot add up to 0.
std::uint64_t compute_checksum(const std::string& key, const pb::ProjectUsage& usage) {
  std::uint64_t checksum = 0;
  for (std::uint64_t seed = 0; const std::int64_t amount :
                               {usage.bytes(), usage.files(), usage.unlinked_bytes(), usage.unlinked_files()})
    checksum += (hash_bytes(key, ++seed) | 1) * static_cast<std::uint64_t>(amount);
  return checksum;
}

struct SlotScan {
  std::map<std::string, pb::ProjectUsage> sums;  // By key of kProjectTables.
  std::uint64_t record_hash = 0;                 // Of the records that contribute.
};

Task<Status> scan_table(Router& router, Slot slot, Table table, SlotScan& scan) {
  const std::string prefix = make_key(table, to_key_field(slot));
  for (std::string begin = prefix; !begin.empty();) {
    SHOAL_CO_ASSIGN(const pb::SetResponse page,
                    co_await scan_slot(router, slot, begin, get_prefix_end(prefix)));
    for (const pb::Record& record : page.records()) {
      visit_amounts(record, [&](const std::string& key, const pb::ProjectUsage& usage) {
        add_usage(scan.sums[key], usage);
        scan.record_hash += hash_bytes(record.value());
      });
    }
    begin = page.next_key();
  }
  co_return {};
}

Fault describe_difference(Slot slot, const std::string& key, const pb::ProjectUsage& difference) {
  if (get_table(key) == Table::kProject && key.size() == 1 + sizeof(ProjectId)) {
    return {FaultKind::kProjectUsage,
            fmt::format("project {} has {}", parse_inode_id(key),
                        difference.files() > 0 ? "a root but no record" : "a record but no root")};
  }
  if (key.size() != kUsageKeySize)
    return {FaultKind::kMalformedRecord,
            fmt::format("record \"{}\": the key cannot be decoded", escape_name(key))};
  const UsageKeyParts parts = parse_usage_key(key);
  return {FaultKind::kProjectUsage,
          fmt::format("the inodes of project {} with uid={} gid={} in slot {} exceed their usage row by {}",
                      parts.project_id, parts.uid, parts.gid, slot, difference.ShortDebugString())};
}

void check_project_mark(const pb::Record& record, FsckReport& report) {
  pb::Project project;
  if (get_table(record.key()) != Table::kProject || !project.ParseFromString(record.value()) ||
      !project.is_suspect())
    return;
  report.add_fault({FaultKind::kSuspectProject,
                    fmt::format("project {} may have lost changes of its limits, its policy or its snapshots",
                                project.project_id()),
                    project.project_id()});
}

// A mismatch counts only if the rows were read between two equal scans of the inodes.
Task<Status> check_slot(Router& router, Slot slot, FsckReport& report) {
  std::vector<Fault> suspected_faults;
  for (int attempt_index = 0, repeat_count = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    SlotScan scan;
    SHOAL_CO_TRY(co_await scan_table(router, slot, Table::kInode, scan));
    const std::uint64_t inode_hash = scan.record_hash;
    for (const Table table : kProjectTables) SHOAL_CO_TRY(co_await scan_table(router, slot, table, scan));
    std::vector<Fault> faults;
    for (const auto& [key, difference] : scan.sums) {
      if (!is_zero(difference)) faults.push_back(describe_difference(slot, key, difference));
    }
    if (faults.empty()) co_return {};
    SlotScan later_scan;
    SHOAL_CO_TRY(co_await scan_table(router, slot, Table::kInode, later_scan));
    if (later_scan.record_hash != inode_hash) continue;
    repeat_count = faults == suspected_faults ? repeat_count + 1 : 1;
    suspected_faults = std::move(faults);
    if (repeat_count < kConfirmingAttemptCount) continue;
    for (Fault& fault : suspected_faults) report.add_fault(std::move(fault));
    co_return {};
  }
  ++report.unverified_count;
  co_return {};
}

}  // namespace

Task<Status> check_project_usage(Router& router, const FsckOptions& options, FsckReport& report) {
  std::map<Slot, std::uint64_t> checksums;
  const auto add_page = [&](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
    options.count_records(page.size());
    for (const pb::Record& record : page) {
      check_project_mark(record, report);
      visit_amounts(record, [&](const std::string& key, const pb::ProjectUsage& usage) {
        checksums[*find_record_slot(key, std::nullopt)] += compute_checksum(key, usage);
      });
    }
    co_return {};
  };
  SHOAL_CO_TRY(co_await scan_volume(router, options.page_size, add_page, kProjectTables));
  if (checksums.empty()) co_return {};
  SHOAL_CO_TRY(co_await scan_volume(router, options.page_size, add_page, kInodeTables));
  std::vector<Task<Status>> checks;
  for (const auto& [slot, checksum] : checksums) {
    if (checksum != 0) checks.push_back(check_slot(router, slot, report));
  }
  for (const Status& status :
       co_await await_all(router.get_loop(), std::move(checks), kMaxConcurrentSlotCount))
    SHOAL_CO_TRY(status);
  co_return {};
}

}  // namespace shoal::fsck
