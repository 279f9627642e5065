#include "tools/fsck/namespace_check.h"

#include <algorithm>

#include "base/runtime/async.h"
#include "tools/fsck/checksum_pass.h"
#include "tools/fsck/fault_paths.h"
#include "tools/fsck/reference_counter.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

// One scan misses the entry of a file that is renamed continuously with a probability of about 1/e.
constexpr int kConfirmingScanCount = 16;
constexpr int kMaxScanCount = 2 * kConfirmingScanCount;
constexpr Duration kScanInterval = 50ms;

using Selector = std::function<bool(const ObjectName&)>;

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

Task<Result<Scan>> scan_objects(Router& router, const FsckOptions& options, Selector is_selected) {
  SHOAL_CO_ASSIGN(const SetDescriptions before, co_await describe_sets(router));
  ReferenceCounter counter(std::move(is_selected));
  const auto count_references = [&](SetId /*set_id*/, const RecordPage& page) -> Task<Status> {
    options.count_records(page.size());
    for (const pb::Record& record : page) {
      if (!is_ignored_record(record, options)) decode_record(record, counter);
    }
    co_return {};
  };
  SHOAL_CO_TRY(co_await scan_volume(router, options.page_size, count_references));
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

Task<Status> check_objects(Router& router, const FsckOptions& options, Selector is_selected,
                           FsckReport& report) {
  EventLoop& loop = router.get_loop();
  SuspectList suspects(report);
  std::optional<MonotonicTime> unsettled_since;
  const MonotonicTime deadline = loop.now() + options.settle_timeout;
  for (int settled_count = 0; settled_count < kMaxScanCount;) {
    ++report.scan_count;
    SHOAL_CO_ASSIGN(Scan scan, co_await scan_objects(router, options, is_selected));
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
    SHOAL_CO_ASSIGN(Buckets buckets, co_await run_checksum_pass(router, options, report));
    SHOAL_CO_ASSIGN(const SetDescriptions after, co_await describe_sets(router));
    if (!deadline) deadline = loop.now() + options.settle_timeout;
    report.may_have_missed_slots = !has_stable_owners(before, after);
    if (!report.may_have_missed_slots || loop.now() >= *deadline) co_return buckets;
    const std::uint64_t scan_count = report.scan_count;
    report = initial_report;
    report.scan_count = scan_count;
    co_await sleep_for(loop, kScanInterval);
  }
}

}  // namespace

Task<Status> check_namespace(Router& router, FsckOptions options, FsckReport& report) {
  SHOAL_CO_ASSIGN(const Buckets buckets, co_await compute_buckets(router, options, report));
  for (const auto& [begin, end] : buckets.group_suspects(options.max_tracked_object_count)) {
    const auto is_selected = [&buckets, begin, end](const ObjectName& name) {
      const std::size_t index =
          std::visit([&buckets](auto value) { return buckets.find_index(value); }, name);
      return begin <= index && index < end && buckets.is_suspect(index);
    };
    SHOAL_CO_TRY(co_await check_objects(router, options, is_selected, report));
    if (options.is_fenced) report.faults.clear();
    if (!options.consume_fault || report.faults.size() <= FsckReport::kMaxListedFaultCount) continue;
    SHOAL_CO_TRY(co_await add_fault_paths(router, options.page_size, report));
    for (const Fault& fault : std::exchange(report.faults, {})) options.consume_fault(fault);
  }
  co_return {};
}

bool has_stable_owners(const SetDescriptions& before, const SetDescriptions& after) {
  return std::ranges::equal(before, after, [&after](const auto& earlier, const auto& later) {
    return !is_handing_off(after, later.first) &&
           earlier.second.identity().SerializeAsString() == later.second.identity().SerializeAsString();
  });
}

}  // namespace shoal::fsck
