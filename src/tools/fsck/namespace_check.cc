#include "tools/fsck/namespace_check.h"

#include <algorithm>

#include "base/runtime/async.h"
#include "tools/fsck/checksum_pass.h"
#include "tools/fsck/fault_paths.h"
#include "tools/fsck/reference_counter.h"
#include "tools/fsck/scan_checkpoint.h"

namespace shoal::fsck {
namespace {

// One scan misses the entry of a file that is renamed continuously with a probability of about 1/e.
constexpr int kConfirmingScanCount = 16;
constexpr int kMaxScanCount = 2 * kConfirmingScanCount;
constexpr Duration kScanInterval = 50ms;

using Selector = std::function<bool(const ObjectName&)>;

using StateExporter = std::function<bool(pb::ScanState&)>;

struct Scan {
  absl::btree_map<ObjectName, Finding> findings;
  std::optional<Timestamp> oldest_intent_time;
  bool is_snapshot = false;
  bool spans_handoff = false;  // Some slots had no owner from its start to its end.
  bool has_all_slots = false;
};

struct Suspect {
  Finding finding;
  Timestamp found_at = 0;
  int repeat_count = 0;
};

// True if the destination of the set's move has not taken over the slots that the set has handed off.
bool is_handing_off(const SetDescriptions& descriptions, SetId set_id) {
  const pb::OutgoingMove& outgoing = descriptions.at(set_id).outgoing_move();
  if (outgoing.phase() != pb::MOVE_PHASE_HANDED_OFF) return false;
  const auto destination = descriptions.find(outgoing.move().destination().id());
  return destination == descriptions.end() ||
         !has_taken_over(destination->second.identity().assignments(), outgoing.move());
}

bool is_unchanged(const SetDescriptions& before, const SetDescriptions& after) {
  return std::ranges::equal(before, after, [&after](const auto& earlier, const auto& later) {
    return earlier.first == later.first &&
           earlier.second.counters().clock() == later.second.counters().clock() &&
           !is_handing_off(after, later.first);
  });
}

bool has_common_handoff(const SetDescriptions& before, const SetDescriptions& after) {
  return std::ranges::any_of(before, [&](const auto& earlier) {
    const auto later = after.find(earlier.first);
    return later != after.end() && is_handing_off(before, earlier.first) &&
           is_handing_off(after, earlier.first) &&
           earlier.second.outgoing_move().move().epoch() == later->second.outgoing_move().move().epoch();
  });
}

bool has_no_pending_change(const SetDescriptions& before, const SetDescriptions& after) {
  return has_stable_owners(before, after) &&
         std::ranges::all_of(before, [](const auto& set) { return set.second.intent_count() == 0; });
}

// The checkpoint holds the records that the counter has used, so that a continued scan can count them again.
Task<Result<Scan>> scan_objects(Router& router, const FsckOptions& options, Selector is_selected,
                                StateExporter export_state) {
  SHOAL_CO_ASSIGN(const SetDescriptions before, co_await describe_sets(router));
  ScanCheckpoint& checkpoint = *options.checkpoint;
  checkpoint.validate_state(before, options.widening_directory_ids);
  bool is_record_used = false;
  ReferenceCounter counter([&](const ObjectName& name) {
    const bool is_used = is_selected(name);
    is_record_used |= is_used;
    return is_used;
  });
  auto& used_records = *checkpoint.get_state().mutable_object_scan()->mutable_records();
  for (const pb::ScanState::ObjectScan::Record& used : used_records) {
    pb::Record record;
    record.set_key(used.key());
    record.set_value(used.value());
    decode_record(record, counter);
  }
  const auto count_references = [&](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
    options.count_records(page.size());
    for (const pb::Record& record : page) {
      is_record_used = false;
      if (!is_ignored_record(record, options)) decode_record(record, counter);
      if (!is_record_used || !checkpoint.is_enabled()) continue;
      pb::ScanState::ObjectScan::Record& used = *used_records.Add();
      used.set_key(record.key());
      used.set_value(record.value());
    }
    co_return {};
  };
  const auto export_snapshot = [&](pb::ScanState& state) {
    return has_no_pending_change(before, before) && !counter.get_oldest_intent_time() && export_state(state);
  };
  SHOAL_CO_TRY(co_await checkpoint.scan_volume(router, options.page_size, count_references, kScannedTables,
                                               export_snapshot));
  checkpoint.get_state().clear_object_scan();
  SHOAL_CO_ASSIGN(const SetDescriptions after, co_await describe_sets(router));
  co_return Scan{
      .findings = counter.get_findings(),
      .oldest_intent_time = counter.get_oldest_intent_time(),
      .is_snapshot = !counter.get_oldest_intent_time() &&
                     (options.is_fenced ? has_no_pending_change(before, after) : is_unchanged(before, after)),
      .spans_handoff = has_common_handoff(before, after),
      .has_all_slots = has_stable_owners(before, after)};
}

// Decides, scan by scan, which findings are faults.
class SuspectList {
 public:
  explicit SuspectList(FsckReport& report) : report_(report) {}

  // `clock` is at least every timestamp that the scan saw. Returns false if a transaction or a move that
  // is still pending may explain a finding.
  bool add_scan(Scan scan, Timestamp clock) {
    absl::btree_map<ObjectName, Suspect> suspects;
    bool is_settled = true;
    if (!scan.has_all_slots) {
      // The scan may have missed these objects.
      for (const auto& [name, suspect] : suspects_) {
        if (!scan.findings.contains(name)) suspects.emplace(name, Suspect{suspect.finding, clock});
      }
    }
    for (auto& [name, finding] : scan.findings) {
      Suspect suspect{std::move(finding), clock};
      if (const auto known = suspects_.find(name);
          known != suspects_.end() && known->second.finding == suspect.finding) {
        suspect = std::move(known->second);
        const bool is_pending =
            scan.spans_handoff || scan.oldest_intent_time.value_or(UINT64_MAX) <= suspect.found_at;
        is_settled = is_settled && !is_pending;
        if (!is_pending) ++suspect.repeat_count;
      }
      if (scan.is_snapshot || suspect.repeat_count == kConfirmingScanCount) {
        report_finding(name, std::move(suspect.finding));
      } else {
        suspects.emplace(name, std::move(suspect));
      }
    }
    suspects_ = std::move(suspects);
    return is_settled;
  }

  [[nodiscard]] bool contains(const ObjectName& name) const { return suspects_.contains(name); }
  [[nodiscard]] std::size_t size() const { return suspects_.size(); }

 private:
  void report_finding(const ObjectName& name, Finding finding) {
    report_.leaked_chunk_count += finding.leaked_chunk_count;
    for (Fault& fault : finding.faults) report_.add_fault(std::move(fault));
    if (finding.misnamed_inode) report_.add_misnamed_inode(*std::move(finding.misnamed_inode));
    if (finding.is_lost_wide_directory)
      report_.lost_wide_directories[std::get<InodeId>(name)] = finding.named_project_id;
  }

  FsckReport& report_;
  absl::btree_map<ObjectName, Suspect> suspects_;
};

// Only the first scan calls `export_state`.
Task<Status> check_objects(Router& router, const FsckOptions& options, Selector is_selected,
                           StateExporter export_state, FsckReport& report) {
  EventLoop& loop = router.get_loop();
  SuspectList suspects(report);
  std::optional<MonotonicTime> unsettled_since;
  const MonotonicTime deadline = loop.now() + options.settle_timeout;
  for (int settled_count = 0; settled_count < kMaxScanCount;) {
    ++report.scan_count;
    SHOAL_CO_ASSIGN(Scan scan, co_await scan_objects(router, options, is_selected, export_state));
    export_state = [](pb::ScanState& /*state*/) { return false; };
    // The first scan selects the suspects of all later ones.
    if (suspects.size() == 0 && !scan.has_all_slots && !report.may_have_missed_slots) {
      report.may_have_missed_slots = loop.now() >= deadline;
      co_await sleep_for(loop, kScanInterval);
      continue;
    }
    if (suspects.add_scan(std::move(scan), router.get_clock())) {
      ++settled_count;
      unsettled_since.reset();
    } else if (!unsettled_since) {
      unsettled_since = loop.now();
    } else if (loop.now() - *unsettled_since > options.settle_timeout) {
      report.add_fault(
          {FaultKind::kStalledOperation,
           fmt::format("a transaction, widening or handoff did not finish within settle_timeout={}s",
                       options.settle_timeout / 1s)});
      break;
    }
    if (suspects.size() == 0) break;
    is_selected = [&suspects](const ObjectName& name) { return suspects.contains(name); };
    co_await sleep_for(loop, kScanInterval);
  }
  report.unverified_count += suspects.size();
  co_return {};
}

// Repeats the checksum pass, for up to settle_timeout, until no slot moves during it.
Task<Result<Buckets>> compute_buckets(Router& router, const FsckOptions& options, FsckReport& report) {
  EventLoop& loop = router.get_loop();
  const FsckReport initial_report = report;
  std::optional<MonotonicTime> deadline;
  while (true) {
    SHOAL_CO_ASSIGN(const SetDescriptions before, co_await describe_sets(router));
    options.checkpoint->validate_state(before, options.widening_directory_ids);
    SHOAL_CO_ASSIGN(Buckets buckets, co_await run_checksum_pass(router, options, report));
    SHOAL_CO_ASSIGN(const SetDescriptions after, co_await describe_sets(router));
    if (!deadline) deadline = loop.now() + options.settle_timeout;
    report.may_have_missed_slots = !has_stable_owners(before, after);
    if (!report.may_have_missed_slots || loop.now() >= *deadline) co_return buckets;
    const std::uint64_t scan_count = report.scan_count;
    report = initial_report;
    options.checkpoint->get_state().Clear();
    report.scan_count = scan_count;
    co_await sleep_for(loop, kScanInterval);
  }
}

// The group of an interrupted scan is the first.
std::vector<std::pair<std::size_t, std::size_t>> list_groups(const Buckets& buckets,
                                                             const FsckOptions& options) {
  const pb::ScanState::ObjectScan& scan = options.checkpoint->get_state().object_scan();
  std::vector<std::pair<std::size_t, std::size_t>> groups;
  if (scan.end() != 0) groups.emplace_back(scan.begin(), scan.end());
  for (const auto& [begin, end] : {std::pair<std::size_t, std::size_t>(scan.end(), options.bucket_count),
                                   std::pair<std::size_t, std::size_t>(0, scan.begin())}) {
    std::ranges::copy(buckets.group_suspects(begin, end, options.max_tracked_object_count),
                      std::back_inserter(groups));
  }
  return groups;
}

// Checks the objects of the suspect buckets in [begin, end), and clears the buckets that need no repair.
Task<Status> check_group(Router& router, const FsckOptions& options, Buckets& buckets, std::size_t begin,
                         std::size_t end, FsckReport& report) {
  const auto is_selected = [&buckets, begin, end](const ObjectName& name) {
    const std::size_t index = std::visit([&buckets](auto value) { return buckets.find_index(value); }, name);
    return begin <= index && index < end && buckets.is_suspect(index);
  };
  const auto export_state = [&](pb::ScanState& state) {
    export_checksum_pass(buckets, report, state);
    state.mutable_object_scan()->set_begin(begin);
    state.mutable_object_scan()->set_end(end);
    return report.is_complete();
  };
  SHOAL_CO_TRY(co_await check_objects(router, options, is_selected, export_state, report));
  std::set<std::size_t> kept_indexes;
  for (const MisnamedInode& inode : report.misnamed_inodes)
    kept_indexes.insert(buckets.find_index(inode.inode_id));
  for (const auto& [directory_id, project_id] : report.lost_wide_directories)
    kept_indexes.insert(buckets.find_index(directory_id));
  for (std::size_t index = begin; index < end; ++index) {
    if (!kept_indexes.contains(index)) buckets.clear_bucket(index);
  }
  co_return {};
}

}  // namespace

Task<Status> check_namespace(Router& router, FsckOptions options, FsckReport& report) {
  ScanCheckpoint disabled_checkpoint;
  if (options.checkpoint == nullptr) options.checkpoint = &disabled_checkpoint;
  SHOAL_CO_ASSIGN(Buckets buckets, co_await compute_buckets(router, options, report));
  for (const auto& [begin, end] : list_groups(buckets, options)) {
    SHOAL_CO_TRY(co_await check_group(router, options, buckets, begin, end, report));
    if (options.is_fenced) report.faults.clear();
    if (!options.consume_fault || report.faults.size() <= FsckReport::kMaxListedFaultCount) continue;
    SHOAL_CO_TRY(co_await add_fault_paths(router, options.page_size, report));
    for (const Fault& fault : std::exchange(report.faults, {})) options.consume_fault(fault);
  }
  if (report.is_complete() && !report.has_repairable_names()) co_return {};
  co_return co_await options.checkpoint->discard_state();
}

bool has_stable_owners(const SetDescriptions& before, const SetDescriptions& after) {
  return std::ranges::equal(before, after, [&after](const auto& earlier, const auto& later) {
    return !is_handing_off(after, later.first) &&
           earlier.second.identity().SerializeAsString() == later.second.identity().SerializeAsString();
  });
}

}  // namespace shoal::fsck
