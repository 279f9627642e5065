#include "promises/checker.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <functional>
#include <map>
#include <system_error>

#include "promises/stall_check.h"
#include "promises/version_check.h"

namespace shoal::promises {
namespace {

using CallList = std::vector<const Call*>;  // In order of start time.
using Violations = std::vector<Violation>;

// A client that is out of contact for less than this keeps its locks and its page leases.
constexpr Duration kMinExpiryDuration = 12s;
// No workload keeps a mapping of a killed mount for this long.
constexpr Duration kMaxMappingAge = 45s;

CallList select_calls(const CallList& calls, std::initializer_list<CallKind> kinds) {
  CallList selected_calls;
  std::ranges::copy_if(calls, std::back_inserter(selected_calls),
                       [&](const Call* call) { return std::ranges::count(kinds, call->kind) > 0; });
  return selected_calls;
}

std::map<std::string_view, CallList> group_calls(const CallList& calls, std::string Call::* key) {
  std::map<std::string_view, CallList> groups;
  for (const Call* call : calls) groups[call->*key].push_back(call);
  return groups;
}

const Call* find_call(const CallList& calls, const std::function<bool(const Call&)>& predicate) {
  const auto position = std::ranges::find_if(calls, [&](const Call* call) { return predicate(*call); });
  return position == calls.end() ? nullptr : *position;
}

bool precedes(const Call& first, const Call& second) { return first.end_time < second.start_time; }

bool is_lost_claim(const Call& call) {
  return (call.kind == CallKind::kClaim && call.error_number == EEXIST) ||
         (call.kind == CallKind::kRemovalClaim &&
          call.error_number == (call.operation == "rmdir" ? ENOTEMPTY : ENOENT));
}

bool can_expire_grants(const Call& fault) {
  return fault.object == kClientIsolated && fault.end_time - fault.start_time >= kMinExpiryDuration;
}

// The errors that docs/guarantees.md allows.
bool is_error_allowed(const Call& call, const Call& fault) {
  if (precedes(call, fault) || precedes(fault, call)) return false;
  if (fault.object == kDiskFull) {
    constexpr auto kAllocatingOperations =
        std::to_array<std::string_view>({"create", "mkdir", "link", "symlink", "publish", "write",
                                         "locked-write", "append", "setxattr", "increment"});
    return call.error_number == ENOSPC &&
           (std::ranges::count(kAllocatingOperations, call.operation) > 0 || call.kind == CallKind::kSync);
  }
  if (call.client != fault.client || call.error_number != EIO) return false;
  if (fault.object == kClientKilled) return true;
  constexpr auto kFencedOperations =
      std::to_array<std::string_view>({"lock", "locked-read", "locked-write", "unlock", "msync"});
  return can_expire_grants(fault) &&
         (std::ranges::count(kFencedOperations, call.operation) > 0 ||
          call.kind == CallKind::kBufferedUpdate || call.kind == CallKind::kIncrement);
}

// An unlinked or replaced file stays readable only while its client is never out of contact for this long.
bool is_expired_open_file(const Call& call, const Call& fault, const CallList& calls) {
  constexpr Duration kContactTimeout = 20s;
  return call.error_number == ESTALE && call.operation == "open-read" && fault.object == kClientIsolated &&
         call.client == fault.client &&
         std::min(call.end_time, fault.end_time) - std::max(call.start_time, fault.start_time) >=
             kContactTimeout &&
         find_call(calls, [&](const Call& other) {
           return (other.operation == "rename" || other.operation == "publish" ||
                   other.operation == "unlink") &&
                  other.path == call.path && !precedes(other, call) && !precedes(call, other);
         }) != nullptr;
}

// One page fault can block its whole process until a dead mount's page lease has expired. A thread may thus
// first use its mapping of a killed mount after the fault has ended.
bool uses_mapping_of_killed_mount(const Call& call, const Call& fault) {
  return fault.object == kClientKilled && call.client == fault.client && precedes(fault, call) &&
         call.end_time - fault.end_time < kMaxMappingAge &&
         call.object.find("/mapped-") != std::string::npos &&
         call.result.ends_with(std::generic_category().message(ENOTCONN));
}

// The fence of a client that may have stored to a file fails the page faults of the mounts that shared it.
// A mount that has restarted since then shared nothing. The first request for a page of that client causes
// the fence, however late. So after the expiry of its lease, one successful load excludes SIGBUS for that
// word. So does a SIGBUS of that word before the caller's mapping was created.
bool uses_mapping_with_lost_stores(const Call& call, const Call& fault, const CallList& calls) {
  // The last renewal can precede the fault by 1 s, and a leader counts whole seconds.
  constexpr Duration kMinFenceDelay = kMinExpiryDuration - 2s;
  const auto is_writable_open_by_holder = [&](const Call& other) {
    return other.client == fault.client && other.operation == "open-read-write" && other.path == call.path &&
           !precedes(fault, other);
  };
  const auto is_restart_of_caller = [&](const Call& other) {
    return other.object == kClientKilled && other.client == call.client && !precedes(other, fault) &&
           precedes(other, call);
  };
  const auto is_load_after_expiry = [&](const Call& other) {
    return other.client == call.client && other.object == call.object && other.operation == "load" &&
           other.error_number == 0 && other.start_time - fault.end_time >= kMinExpiryDuration &&
           precedes(other, call);
  };
  const auto is_sigbus_of_earlier_mapping = [&](const Call& other) {
    return other.client == call.client && other.object == call.object && other.result == call.result &&
           precedes(fault, other) && call.start_time - other.end_time >= kMaxMappingAge;
  };
  return (fault.object == kClientKilled || can_expire_grants(fault)) &&
         call.result.ends_with(make_system_error(EIO, "SIGBUS").message) &&
         call.end_time - fault.start_time >= kMinFenceDelay &&
         find_call(calls, is_load_after_expiry) == nullptr &&
         find_call(calls, is_sigbus_of_earlier_mapping) == nullptr &&
         find_call(calls, is_writable_open_by_holder) != nullptr &&
         find_call(calls, is_restart_of_caller) == nullptr;
}

// Returns the first store that the msync or increment `sync` should save, or null.
const Call* find_first_unsynced_store(const Call& sync, const CallList& calls) {
  if (sync.kind == CallKind::kIncrement) return &sync;
  const Call* first_store = nullptr;
  for (const Call* other : calls) {
    if (other == &sync) break;
    if (other->object != sync.object || other->client != sync.client) continue;
    if (other->kind == CallKind::kSync) first_store = nullptr;
    if (other->kind == CallKind::kBufferedUpdate && first_store == nullptr) first_store = other;
  }
  return first_store;
}

// The next msync reports the stores that were lost during the isolation, however late it comes.
bool reports_fenced_store(const Call& call, const Call& fault, const CallList& calls) {
  if (call.operation != "msync" || call.error_number != EIO || !can_expire_grants(fault) ||
      call.client != fault.client || precedes(call, fault))
    return false;
  const Call* store = find_first_unsynced_store(call, calls);
  return store != nullptr && !precedes(fault, *store);
}

// True if the descriptor of `call` has made `report`, or was opened after it. An object's updates are
// sequential, so each descriptor is opened after the syncs of the previous one. Its open has a version.
bool follows_report(const Call& call, const Call& report, const CallList& calls) {
  const auto is_sync_or_open = [](const Call& other) {
    return other.kind == CallKind::kSync ||
           (other.version != 0 && (other.operation.starts_with("open") || other.operation == "create") &&
            other.kind == CallKind::kStep);
  };
  return find_call(calls, [&](const Call& other) {
           return is_sync_or_open(other) && other.object == call.object && precedes(other, call) &&
                  (&other == &report || precedes(report, other));
         }) != nullptr;
}

// As on a local file system, each descriptor of the file reports the loss once, unless it was opened after
// another has done so.
bool reports_loss_in_same_file(const Call& call, const Call& fault, const CallList& calls) {
  if ((call.operation != "fsync" && call.operation != "close") || call.error_number != EIO ||
      !can_expire_grants(fault) || call.client != fault.client || precedes(call, fault))
    return false;
  const Call* last_store = nullptr;  // Null once a sync has saved it, or `call` may not report its loss.
  const auto is_sync_of_store = [&](const Call& other) {
    return other.client == call.client && other.path == call.path && precedes(*last_store, other) &&
           (other.operation == "msync" || other.operation == "fsync");
  };
  // A successful sync has saved the store, unless another has reported its loss by then.
  const auto has_report_before = [&](const Call& sync) {
    return find_call(calls, [&](const Call& other) {
             return other.error_number == EIO && is_sync_of_store(other) && !precedes(sync, other);
           }) != nullptr;
  };
  for (const Call* other : calls) {
    if (other->client != call.client || other->path != call.path || !precedes(*other, call)) continue;
    const bool has_succeeded = other->error_number == 0;
    if (other->kind == CallKind::kBufferedUpdate && has_succeeded && !precedes(fault, *other))
      last_store = other;
    if (last_store == nullptr || !is_sync_of_store(*other)) continue;
    if (has_succeeded ? !has_report_before(*other)
                      : other->error_number == EIO && follows_report(call, *other, calls))
      last_store = nullptr;
  }
  return last_store != nullptr;
}

// The descriptor's write lease was revoked while it had a write that no sync had saved.
bool reports_lost_write(const Call& call, const Call& fault, const CallList& calls) {
  if ((call.operation != "write" && call.operation != "fsync" && call.operation != "close") ||
      call.error_number != EIO || !can_expire_grants(fault) || call.client != fault.client ||
      precedes(call, fault))
    return false;
  bool has_unsynced_write = false;
  for (const Call* other : calls) {
    if (other->client != call.client || other->object != call.object || !precedes(*other, call)) continue;
    if (other->operation == "write" && other->kind != CallKind::kUpdate && other->error_number == 0 &&
        !precedes(fault, *other))
      has_unsynced_write = true;
    if (other->operation == "fsync" || other->operation == "close") has_unsynced_write = false;
  }
  return has_unsynced_write;
}

// The writer was lost between a write and its sync, and so may have left its open tail.
bool uses_incomplete_file(const Call& call, const Call& fault, const CallList& calls) {
  if (call.error_number != EIO || precedes(call, fault) ||
      (fault.object != kClientKilled && !can_expire_grants(fault)))
    return false;
  bool has_unsynced_write = false;
  for (const Call* other : calls) {
    if (other->client != fault.client || other->object != call.object) continue;
    if (other->operation == "msync") return false;  // Stores to a mapping open no tail.
    if (precedes(fault, *other)) continue;
    if (other->operation == "write") has_unsynced_write = true;
    if ((other->operation == "fsync" || other->operation == "close") && precedes(*other, fault))
      has_unsynced_write = false;
  }
  return has_unsynced_write;
}

void check_errors(const CallList& calls, const CallList& faults, Violations& violations) {
  for (const Call* call : calls) {
    if (call->error_number == 0 || is_lost_claim(*call)) continue;
    if (find_call(faults, [&](const Call& fault) {
          return is_error_allowed(*call, fault) || is_expired_open_file(*call, fault, calls) ||
                 uses_mapping_of_killed_mount(*call, fault) || reports_fenced_store(*call, fault, calls) ||
                 uses_mapping_with_lost_stores(*call, fault, calls) ||
                 reports_loss_in_same_file(*call, fault, calls) || reports_lost_write(*call, fault, calls) ||
                 uses_incomplete_file(*call, fault, calls);
        }))
      continue;
    violations.push_back({"application-error", fmt::format("errno={}", call->error_number), {call}});
  }
}

void check_claims(const CallList& calls, Violations& violations) {
  const CallList claims = select_calls(calls, {CallKind::kClaim, CallKind::kRemovalClaim});
  const Call* winner = find_call(claims, [](const Call& claim) { return claim.error_number == 0; });
  // A claim that failed with another error than that of a loser may have taken effect.
  const auto can_be_owner = [&](const Call& claim, const Call& later_call) {
    return (winner != nullptr ? &claim == winner : !is_lost_claim(claim)) && !precedes(later_call, claim);
  };
  for (const Call* call : claims) {
    if (call->error_number == 0 && call != winner) {
      violations.push_back({"two-winners", "two exclusive calls succeeded", {call, winner}});
    }
    if (is_lost_claim(*call) &&
        !find_call(claims, [&](const Call& claim) { return can_be_owner(claim, *call); })) {
      violations.push_back({"no-winner", "a claim lost before any call can have succeeded", {call}});
    }
  }
  for (const Call* call : select_calls(calls, {CallKind::kClaimObservation})) {
    if (call->error_number != 0) continue;
    if (call->versions.empty()) {
      const Call* finished_claim = find_call(claims, [&](const Call& claim) {
        return (claim.error_number == 0 || is_lost_claim(claim)) && precedes(claim, *call);
      });
      if (finished_claim)
        violations.push_back({"stale-or-lost", "no claim has taken effect", {call, finished_claim}});
    } else if (call->versions.size() > 1 || !find_call(claims, [&](const Call& claim) {
                 return claim.version == call->versions[0].first && can_be_owner(claim, *call);
               })) {
      violations.push_back({"wrong-winner", "the file is not the winner's", {call}});
    }
  }
}

void check_append_observation(const Call& call, std::map<Version, const Call*> unseen_appends,
                              Violations& violations) {
  const Call* latest_append = nullptr;  // By start time, among the items so far.
  for (const VersionRange& item : call.versions) {
    const auto node = unseen_appends.extract(item.first);
    if (!node || precedes(call, *node.mapped())) {
      violations.push_back(
          {"invalid-append", fmt::format("damaged or repeated item={}", item.first), {&call}});
      return;
    }
    const Call* append = node.mapped();
    if (latest_append != nullptr && append->error_number == 0 && precedes(*append, *latest_append)) {
      violations.push_back(
          {"append-order", "an earlier append is later in the file", {&call, append, latest_append}});
    }
    if (latest_append == nullptr || append->start_time > latest_append->start_time) latest_append = append;
  }
  for (const auto& [item, append] : unseen_appends) {
    if (append->error_number != 0 || !precedes(*append, call)) continue;
    violations.push_back({"stale-or-lost", fmt::format("missing item={}", item), {&call, append}});
    return;
  }
}

void check_appends(const CallList& calls, Violations& violations) {
  std::map<Version, const Call*> appends;
  for (const Call* call : select_calls(calls, {CallKind::kAppend})) appends[call->version] = call;
  for (const Call* call : select_calls(calls, {CallKind::kAppendObservation})) {
    if (call->error_number == 0) check_append_observation(*call, appends, violations);
  }
}

void check_counter(const CallList& calls, Violations& violations) {
  for (const Call* call : calls) {
    const Call* greater_call = find_call(
        calls, [&](const Call& other) { return precedes(other, *call) && other.version > call->version; });
    if (greater_call)
      violations.push_back({"counter-regression", "the value decreased", {call, greater_call}});
  }
}

// The counter orders the critical sections: the shared ones that read N, then the one that increments N.
void check_locks(CallList sections, Violations& violations) {
  for (const Call* section : sections) {
    if (section->versions.empty()) violations.push_back({"invalid-state", "damaged counter", {section}});
  }
  std::erase_if(sections, [](const Call* section) { return section->versions.empty(); });
  std::ranges::sort(sections, {}, [](const Call* section) {
    return std::pair(section->versions[0].first, section->kind == CallKind::kExclusiveLock);
  });
  const Call* last_exclusive = nullptr;
  const Call* last_released = nullptr;
  for (const Call* section : sections) {
    const bool is_exclusive = section->kind == CallKind::kExclusiveLock;
    const Call* predecessor = is_exclusive ? last_released : last_exclusive;
    if (is_exclusive && last_exclusive != nullptr && last_exclusive->versions == section->versions) {
      violations.push_back({"lost-update", "two holders incremented one value", {section, last_exclusive}});
    } else if (predecessor != nullptr && !precedes(*predecessor, *section)) {
      violations.push_back(
          {"lock-conflict", "the holder of an earlier value had not unlocked", {section, predecessor}});
    }
    if (is_exclusive) last_exclusive = section;
    if (is_exclusive || last_released == nullptr || section->end_time > last_released->end_time)
      last_released = section;
  }
}

// A failed increment may or may not count.
void check_increments(CallList calls, Violations& violations) {
  const CallList increments = select_calls(calls, {CallKind::kIncrement});
  std::erase_if(calls, [](const Call* call) { return call->error_number != 0; });
  // By descending value, with an increment before the observations of its previous value.
  std::ranges::sort(calls, std::greater(), [](const Call* call) {
    return std::pair(call->versions.at(0).first, call->kind == CallKind::kIncrement);
  });
  const Call* last_increment = nullptr;
  const Call* earliest_increment = nullptr;  // By end time, among those so far.
  for (const Call* call : calls) {
    const bool is_increment = call->kind == CallKind::kIncrement;
    const Version started_count =
        std::ranges::upper_bound(increments, call->end_time, {}, &Call::start_time) - increments.begin();
    if (is_increment && last_increment != nullptr && last_increment->versions == call->versions) {
      violations.push_back({"lost-update", "two calls incremented one value", {call, last_increment}});
    } else if (earliest_increment != nullptr && precedes(*earliest_increment, *call)) {
      violations.push_back({"stale-or-lost", "the value predates an increment", {call, earliest_increment}});
    } else if (call->versions[0].first > started_count) {
      violations.push_back({"unwritten-version", fmt::format("increment_count={}", started_count), {call}});
    }
    if (!is_increment) continue;
    last_increment = call;
    if (earliest_increment == nullptr || call->end_time < earliest_increment->end_time)
      earliest_increment = call;
  }
}

void check_file_times(const CallList& calls, Violations& violations) {
  constexpr Duration kMaxFileTimeError = 1s;
  for (const Call* call : calls) {
    const Duration file_time(call->version);
    const Duration error = file_time - std::clamp(file_time, call->start_time, call->end_time);
    if (std::chrono::abs(error) > kMaxFileTimeError)
      violations.push_back({"wrong-file-time", fmt::format("error_ms={}", error / 1ms), {call}});
  }
}

// The allowance covers the renewals of path leases. A missing name is never cached, so fewer are wrong too.
void check_request_counts(const CallList& calls, Violations& violations) {
  for (const Call* call : calls) {
    const Version request_count = call->versions.empty() ? 0 : call->versions[0].first;
    if (request_count >= call->version && request_count <= call->version + call->version / 10) continue;
    violations.push_back({"request-count",
                          fmt::format("lookup_count={} request_count={}", call->version, request_count),
                          {call}});
  }
}

// Returns the updates that are durable when they return, and each synced write with the end time of its sync.
std::vector<Call> list_durable_updates(const CallList& calls) {
  std::vector<Call> updates;
  std::map<std::pair<std::string, Version>, const Call*> writes;
  for (const Call* call : calls) {
    if (call->error_number != 0) continue;
    if (call->kind == CallKind::kUpdate || call->kind == CallKind::kAppend) updates.push_back(*call);
    if (call->kind == CallKind::kBufferedUpdate) writes[{call->object, call->version}] = call;
    if (call->kind != CallKind::kSync) continue;
    if (const auto write = writes.extract({call->object, call->version}))
      updates.emplace_back(*write.mapped()).end_time = call->end_time;
  }
  return updates;
}

void check_outage(const Call& fault, const CallList& durable_calls, Violations& violations) {
  if (fault.object != kNoMajority && fault.object != kNoConfigStore) return;
  const Call* acknowledged_call = find_call(durable_calls, [&](const Call& call) {
    return call.error_number == 0 && call.start_time > fault.start_time && call.end_time < fault.end_time;
  });
  if (fault.object == kNoMajority && acknowledged_call != nullptr) {
    violations.push_back(
        {"write-without-majority", "a change was acknowledged", {acknowledged_call, &fault}});
  }
  if (fault.object == kNoConfigStore && acknowledged_call == nullptr) {
    violations.push_back({"needs-config-store", "no change was acknowledged", {&fault}});
  }
}

}  // namespace

std::vector<Violation> check_calls(const std::vector<Call>& calls) {
  CallList sorted_calls;
  for (const Call& call : calls) sorted_calls.push_back(&call);
  std::ranges::sort(sorted_calls, {}, &Call::start_time);
  const CallList faults = select_calls(sorted_calls, {CallKind::kFault});
  const std::vector<Call> durable_updates = list_durable_updates(sorted_calls);
  CallList durable_calls;
  for (const Call& update : durable_updates) durable_calls.push_back(&update);

  Violations violations;
  check_errors(sorted_calls, faults, violations);
  check_stalls(sorted_calls, faults, violations);
  for (const auto& [object, group] : group_calls(sorted_calls, &Call::object)) {
    check_versions(group, violations);
    check_appends(group, violations);
    check_locks(select_calls(group, {CallKind::kExclusiveLock, CallKind::kSharedLock}), violations);
    check_increments(select_calls(group, {CallKind::kIncrement, CallKind::kIncrementObservation}),
                     violations);
    check_counter(select_calls(group, {CallKind::kCounterObservation}), violations);
  }
  const CallList claims =
      select_calls(sorted_calls, {CallKind::kClaim, CallKind::kRemovalClaim, CallKind::kClaimObservation});
  for (const auto& [path, group] : group_calls(claims, &Call::path)) check_claims(group, violations);
  check_file_times(select_calls(sorted_calls, {CallKind::kFileTime}), violations);
  check_request_counts(select_calls(sorted_calls, {CallKind::kRequestCount}), violations);
  for (const Call* fault : faults) check_outage(*fault, durable_calls, violations);
  return violations;
}

}  // namespace shoal::promises
