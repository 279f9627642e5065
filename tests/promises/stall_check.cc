#include "promises/stall_check.h"

#include <algorithm>

#include "promises/call_timer.h"

namespace shoal::promises {
namespace {

constexpr Duration kFailoverDelay = 3600ms;  // The election, and the wait for the former leader's leases.
constexpr Duration kSpaceReturnDelay = 34s;
// For queueing behind other calls on a saturated machine, which no document bounds.
constexpr Duration kLoadAllowance = 15s;

bool is_in_workload(const Call& call, std::string_view prefix) {
  return call.object.find(fmt::format("/{}", prefix)) != std::string::npos;
}

// Returns how long the grants of a client that does not answer can delay `call`.
Duration get_grant_lifetime(const Call& call) {
  if (is_in_workload(call, "lock-")) return 21s;
  return is_in_workload(call, "mapped-") ? 12s : 3s;
}

Duration get_allowed_delay(const Call& call, const Call& fault) {
  // The part of the call between the fault's start and `recovery_duration` after its end.
  const auto get_overlap = [&](Duration recovery_duration) {
    return std::max(Duration(), std::min(call.end_time, fault.end_time + recovery_duration) -
                                    std::max(call.start_time, fault.start_time));
  };
  const auto limit_overlap = [&](Duration limit) { return std::min(get_overlap(limit), limit); };
  if (fault.object == kNoMajority) return get_overlap(kFailoverDelay);
  if (fault.object == kDiskFull) return limit_overlap(kSpaceReturnDelay);
  if (fault.client.empty()) return limit_overlap(kFailoverDelay);
  // A mount is also killed together with all servers, whose outage then lasts for the fault's interval.
  const Duration lifetime = get_grant_lifetime(call);
  return fault.client == call.client || fault.object == kClientKilled ? get_overlap(lifetime)
                                                                      : limit_overlap(lifetime);
}

Duration get_longest_duration(const Call& call) {
  if (!call.result.starts_with(kLongestCallLabel)) return call.end_time - call.start_time;
  return 1ms * std::stoll(call.result.substr(kLongestCallLabel.size()));
}

}  // namespace

void check_stalls(const std::vector<const Call*>& calls, const std::vector<const Call*>& faults,
                  std::vector<Violation>& violations) {
  for (const Call* call : calls) {
    const Duration duration = get_longest_duration(*call);
    if (call->kind == CallKind::kFault || duration <= kLoadAllowance) continue;
    Duration limit = kLoadAllowance;
    if (is_in_workload(*call, "unlinked") && call->operation == "open-read") limit += kMaxUnlinkedReadDelay;
    for (const Call* fault : faults) limit += get_allowed_delay(*call, *fault);
    if (duration <= limit) continue;
    violations.push_back(
        {"stalled-call", fmt::format("duration_ms={} limit_ms={}", duration / 1ms, limit / 1ms), {call}});
  }
}

}  // namespace shoal::promises
