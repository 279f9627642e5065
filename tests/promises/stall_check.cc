#include "promises/stall_check.h"

#include <algorithm>
#include <sstream>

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

// Returns a copy of `call` for each of its calls of the file system, with that call's interval.
std::vector<Call> split_call(const Call& call) {
  std::vector<Call> parts{call};
  if (!call.result.starts_with(kCallOffsetsLabel)) return parts;
  std::istringstream offsets(call.result.substr(0, call.result.find(' ')).substr(kCallOffsetsLabel.size()));
  for (std::string offset_ms; std::getline(offsets, offset_ms, ',');) {
    const Duration start_time = call.start_time + 1ms * std::stoll(offset_ms);
    parts.back().end_time = start_time;
    parts.emplace_back(call).start_time = start_time;
  }
  return parts;
}

}  // namespace

void check_stalls(const std::vector<const Call*>& calls, const std::vector<const Call*>& faults,
                  std::vector<Violation>& violations) {
  for (const Call* call : calls) {
    if (call->kind == CallKind::kFault || call->end_time - call->start_time <= kLoadAllowance) continue;
    for (const Call& part : split_call(*call)) {
      const Duration duration = part.end_time - part.start_time;
      Duration limit = kLoadAllowance;
      if (is_in_workload(part, "unlinked") && part.operation == "open-read") limit += kMaxUnlinkedReadDelay;
      for (const Call* fault : faults) limit += get_allowed_delay(part, *fault);
      if (duration <= limit) continue;
      violations.push_back(
          {"stalled-call", fmt::format("duration_ms={} limit_ms={}", duration / 1ms, limit / 1ms), {call}});
    }
  }
}

}  // namespace shoal::promises
