// An observation must match a version that is at least every version acknowledged or observed before its
// start, and whose update began before its end. Choosing the least such version for each observation in turn
// finds a linearization if one exists.
#include "promises/version_check.h"

#include <algorithm>
#include <map>
#include <optional>

namespace shoal::promises {
namespace {

std::optional<Version> find_least_version(const VersionSet& versions, Version lower_bound) {
  std::optional<Version> least_version;
  for (const VersionRange& range : versions) {
    const Version distance = lower_bound - std::min(lower_bound, range.first);
    const Version version = range.first + (distance + range.step - 1) / range.step * range.step;
    if (version <= range.last) least_version = std::min(version, least_version.value_or(version));
  }
  return least_version;
}

// The greatest version that calls have established before a time. Queries are in order of time.
class LowerBound {
 public:
  void add_call(const Call& call, Version version) { pending_.emplace(call.end_time, Entry{version, &call}); }

  void advance_time(Duration time) {
    for (; !pending_.empty() && pending_.begin()->first < time; pending_.erase(pending_.begin())) {
      if (pending_.begin()->second.version > current_.version) current_ = pending_.begin()->second;
    }
  }

  [[nodiscard]] Version get_version() const { return current_.version; }
  [[nodiscard]] const Call* get_call() const { return current_.call; }

 private:
  struct Entry {
    Version version = 0;
    const Call* call = nullptr;
  };

  std::multimap<Duration, Entry> pending_;
  Entry current_;
};

class VersionCheck {
 public:
  VersionCheck(const std::vector<const Call*>& calls, std::vector<Violation>& violations)
      : violations_(violations) {
    Version synced_version = 0;
    for (const Call* call : calls) {
      if (call->kind == CallKind::kSync && call->error_number == 0) {
        synced_version = std::max(synced_version, call->version);
      }
    }
    for (const Call* call : calls) {
      if (call->kind != CallKind::kUpdate && call->kind != CallKind::kBufferedUpdate) continue;
      updates_.push_back(call);
      // A failed update may take effect at any later time. A write that was not synced may also be undone.
      if (call->kind == CallKind::kBufferedUpdate && call->version > synced_version) {
        max_stable_version_ = std::min(max_stable_version_, call->version - 1);
        if (call->error_number == 0) unsynced_writes_.push_back({call});
      } else if (call->error_number == 0) {
        acknowledged_.add_call(*call, call->version);
      }
    }
  }

  void check_observation(const Call& call) {
    acknowledged_.advance_time(call.start_time);
    observed_.advance_time(call.start_time);
    const auto next_update = std::ranges::upper_bound(updates_, call.end_time, {}, &Call::start_time);
    const Call* last_update = next_update == updates_.begin() ? nullptr : *std::prev(next_update);
    const Version upper_bound = last_update == nullptr ? 0 : last_update->version;
    if (call.kind == CallKind::kNonAtomicObservation && acknowledged_.get_version() != upper_bound) return;
    const Version required_version = std::max(acknowledged_.get_version(), observed_.get_version());
    if (call.kind == CallKind::kCachedObservation && required_version != upper_bound) return;

    const auto find_version = [&](Version lower_bound) {
      const std::optional<Version> version = find_least_version(call.versions, lower_bound);
      return version && *version <= upper_bound ? version : std::nullopt;
    };
    const auto report = [&](std::string rule, const Call* related_call) {
      violations_.push_back({std::move(rule),
                             fmt::format("acknowledged_version={} observed_version={} started_version={}",
                                         acknowledged_.get_version(), observed_.get_version(), upper_bound),
                             {&call}});
      if (related_call != nullptr) violations_.back().evidence.push_back(related_call);
    };
    if (const auto version = find_version(required_version)) {
      observed_.add_call(call, std::min(*version, max_stable_version_));
      if (call.versions == VersionSet{{*version}}) check_unsynced_writes(call, *version);
    } else if (call.versions.empty()) {
      report("invalid-state", last_update);
    } else if (!find_version(0)) {
      report("unwritten-version", last_update);
    } else if (!find_version(acknowledged_.get_version())) {
      report("stale-or-lost", acknowledged_.get_call());
    } else {
      report("version-regression", observed_.get_call());
    }
  }

 private:
  struct UnsyncedWrite {
    const Call* call = nullptr;
    const Call* loss_observation = nullptr;  // Began after the write had returned, and did not see it.
  };

  // A write that was seen to be lost has been fenced, and must stay lost.
  void check_unsynced_writes(const Call& call, Version version) {
    for (auto& [write, loss_observation] : unsynced_writes_) {
      if (loss_observation == nullptr) {
        if (version < write->version && write->end_time < call.start_time) loss_observation = &call;
      } else if (version == write->version && loss_observation->end_time < call.start_time) {
        violations_.push_back(
            {"fenced-write-visible", "a lost write reappeared", {&call, loss_observation, write}});
      }
    }
  }

  std::vector<Violation>& violations_;
  std::vector<UnsyncedWrite> unsynced_writes_;
  std::vector<const Call*> updates_;
  Version max_stable_version_ = kMaxVersion;
  LowerBound acknowledged_;
  LowerBound observed_;
};

}  // namespace

void check_versions(const std::vector<const Call*>& calls, std::vector<Violation>& violations) {
  VersionCheck check(calls, violations);
  for (const Call* call : calls) {
    if (call->kind != CallKind::kObservation && call->kind != CallKind::kNonAtomicObservation &&
        call->kind != CallKind::kCachedObservation)
      continue;
    if (call->error_number == 0) check.check_observation(*call);
  }
}

}  // namespace shoal::promises
