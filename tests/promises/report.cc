#include "promises/report.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "promises/checker.h"

namespace shoal::promises {
namespace {

constexpr std::size_t kExampleCount = 2;  // For each rule and workload.

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Empty for a call that belongs to no workload.
std::string get_workload_name(const Call& call) {
  const std::vector<std::string> components = absl::StrSplit(call.object, '/');
  return components.size() == 4 ? components[1] : "";
}

bool is_observation(CallKind kind) {
  return kind == CallKind::kObservation || kind == CallKind::kNonAtomicObservation ||
         kind == CallKind::kCachedObservation || kind == CallKind::kClaimObservation ||
         kind == CallKind::kAppendObservation || kind == CallKind::kSharedLock ||
         kind == CallKind::kIncrementObservation || kind == CallKind::kFileTime;
}

// Returns false if the record proves nothing about a workload.
bool print_call_counts(const std::vector<Call>& calls) {
  struct Counts {
    std::size_t call_count = 0;
    std::size_t change_count = 0;
    std::size_t observation_count = 0;
    Duration max_latency{};
  };
  std::map<std::string, Counts> counts_by_workload;
  for (const Call& call : calls) {
    const std::string workload = get_workload_name(call);
    if (workload.empty()) continue;
    Counts& counts = counts_by_workload[workload];
    ++counts.call_count;
    counts.max_latency = std::max(counts.max_latency, call.end_time - call.start_time);
    if (call.error_number != 0 || call.kind == CallKind::kStep || call.kind == CallKind::kSync) continue;
    ++(is_observation(call.kind) ? counts.observation_count : counts.change_count);
  }
  fmt::print("{:<20} {:>9} {:>9} {:>12} {:>9}\n", "workload", "calls", "changes", "observations", "max ms");
  bool is_covered = !counts_by_workload.empty();
  for (const auto& [workload, counts] : counts_by_workload) {
    fmt::print("{:<20} {:>9} {:>9} {:>12} {:>9.0f}\n", workload, counts.call_count, counts.change_count,
               counts.observation_count, to_milliseconds(counts.max_latency));
    is_covered = is_covered && counts.change_count > 0 && counts.observation_count > 0;
  }
  return is_covered;
}

bool overlaps(const Call& first, const Call& second) {
  return first.end_time >= second.start_time && first.start_time <= second.end_time;
}

// Listings, locks, delayed reads and multi-MiB transfers are slow without any fault, and a paused client's
// calls wait for the pause.
bool counts_as_stall(const Call& call, const std::vector<const Call*>& faults) {
  return call.kind != CallKind::kFault && call.operation != "list" && !call.object.empty() &&
         call.object.find("-striped/") == std::string::npos &&
         call.object.find("/unlinked") == std::string::npos &&
         call.object.find("/lock-") == std::string::npos &&
         std::ranges::none_of(faults, [&](const Call* fault) {
           return fault->client == call.client && overlaps(call, *fault);
         });
}

void print_stalls(const std::vector<Call>& calls) {
  std::vector<const Call*> faults;
  for (const Call& call : calls) {
    if (call.kind == CallKind::kFault) faults.push_back(&call);
  }
  fmt::print("\n{:<24} {:>10} {:>9} {:>9} {:>9}  {}\n", "fault", "duration s", "stall ms", "p99 ms", "max ms",
             "longest call");
  for (const Call* fault : faults) {
    std::vector<std::pair<Duration, const Call*>> latencies;
    Duration stall{};
    for (const Call& call : calls) {
      if (!overlaps(call, *fault) || !counts_as_stall(call, faults)) continue;
      latencies.emplace_back(call.end_time - call.start_time, &call);
      // Unlike a mount's calls, these wait for no kernel lock, and they reach every replica set.
      if (call.operation == "create" && call.client.find("-library-") != std::string::npos) {
        stall = std::max(stall, latencies.back().first);
      }
    }
    if (latencies.empty()) continue;
    std::ranges::sort(latencies);
    const auto& [max_latency, longest_call] = latencies.back();
    fmt::print("{:<24} {:>10.1f} {:>9.0f} {:>9.0f} {:>9.0f}  {} {} {}\n", fault->operation,
               to_milliseconds(fault->end_time - fault->start_time) / 1000, to_milliseconds(stall),
               to_milliseconds(latencies[latencies.size() * 99 / 100].first), to_milliseconds(max_latency),
               longest_call->client, longest_call->operation, longest_call->object);
  }
}

void print_request_counts(const std::vector<Call>& calls) {
  for (const Call& call : calls) {
    if (call.kind != CallKind::kRequestCount) continue;
    fmt::print("requests for {} missing names: client={} {}\n", call.version, call.client, call.result);
  }
}

void print_violations(const std::vector<Violation>& violations) {
  std::map<std::pair<std::string, std::string>, std::vector<const Violation*>> groups;
  for (const Violation& violation : violations) {
    groups[{violation.rule, get_workload_name(*violation.evidence[0])}].push_back(&violation);
  }
  for (const auto& [key, group] : groups) {
    fmt::print("\nVIOLATION rule={} workload={} count={}\n", key.first, key.second, group.size());
    for (std::size_t index = 0; index < std::min(group.size(), kExampleCount); ++index) {
      fmt::print("  {}\n", group[index]->explanation);
      for (const Call* call : group[index]->evidence) fmt::print("    {:.500}\n", format_call(*call));
    }
  }
}

Status load_records(const std::vector<std::filesystem::path>& paths, Duration clock_tolerance,
                    std::vector<Call>& calls) {
  for (const std::filesystem::path& path : paths) {
    SHOAL_ASSIGN(std::vector<Call> record, load_record(path));
    for (Call& call : record) {
      // A call takes effect at some time in its interval, but a lock is held for all of it.
      const bool is_lock = call.kind == CallKind::kExclusiveLock || call.kind == CallKind::kSharedLock;
      const Duration extension = is_lock ? -clock_tolerance : clock_tolerance;
      call.start_time -= extension;
      call.end_time += extension;
      calls.push_back(std::move(call));
    }
  }
  return {};
}

}  // namespace

Status check_records(const CheckOptions& options) {
  std::vector<Call> calls;
  SHOAL_TRY(load_records(options.record_paths, {}, calls));
  SHOAL_TRY(load_records(options.remote_record_paths, options.clock_tolerance, calls));
  const bool is_covered = print_call_counts(calls);
  print_stalls(calls);
  print_request_counts(calls);
  const std::vector<Violation> violations = check_calls(calls);
  print_violations(violations);
  fmt::print("\ncall_count={} violation_count={}\n", calls.size(), violations.size());
  if (!violations.empty()) return make_error(ErrorCode::kIo, "the record violates a promise");
  if (!is_covered) return make_error(ErrorCode::kIo, "a workload has no successful change or no observation");
  return {};
}

}  // namespace shoal::promises
