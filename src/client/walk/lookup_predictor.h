// Predicts the next lookups in one listed directory, and decides when to request them. It does no I/O.
//
// The plan is the entries that follow the latest lookup in the walk's order. A lookup outside the plan makes
// a new one, but ever more rarely while plans fail, so that random lookups cost almost nothing.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "base/common/generation_cache.h"
#include "client/walk/walk_profile.h"

namespace shoal {

class LookupPredictor {
 public:
  using LeaseCheck = absl::FunctionRef<bool(const DirectoryEntry&)>;

  struct Advice {
    std::vector<DirectoryEntry> batch;  // To request now.
    // If the entry of the lookup has no lease, but may be about to get one: when its batch was requested.
    std::optional<MonotonicTime> request_time;
  };

  explicit LookupPredictor(std::shared_ptr<WalkProfile> walk_profile) : profile(std::move(walk_profile)) {}

  // Returns false if `name` was looked up recently, as a kernel does for each call on its path.
  bool record_name(std::string_view name);
  Advice predict_lookups(const std::string& name, MonotonicTime now, LeaseCheck is_leased);
  [[nodiscard]] bool has_plan() const { return !plan_.empty() && miss_count_ == 0; }

  std::shared_ptr<WalkProfile> profile;
  ListedEntries entries;

 private:
  struct PlannedEntry {
    ListedEntry entry;
    std::optional<MonotonicTime> request_time;
  };

  std::optional<std::size_t> find_planned_entry(std::string_view name) const;
  // On success, the plan starts with `name`.
  bool try_make_plan(const std::string& name);
  void extend_plan();
  std::vector<DirectoryEntry> take_batch(MonotonicTime now, LeaseCheck is_leased);

  GenerationCache<std::uint64_t, bool> recent_name_hashes_{16};
  std::string previous_name_;
  std::optional<ListedEntry> previous_entry_;  // That of previous_name_, if it was searched for.
  std::size_t miss_count_ = 0;                 // Since the last planned lookup or successful plan.
  std::size_t next_attempt_miss_count_ = 0;
  std::size_t planned_lookup_count_ = 0;  // Of the present plan.
  std::size_t wasted_plan_count_ = 0;     // Consecutive.

  std::deque<PlannedEntry> plan_;  // The front is the latest lookup.
  WalkOrder order_ = WalkOrder::kListing;
  std::size_t requested_count_ = 0;       // The entries at the front that a batch has covered.
  std::size_t refill_count_ = 0;          // The next batch is due when requested_count_ falls to this.
  std::size_t extended_entry_count_ = 0;  // Of `entries`, when they last had no successors for the plan.
};

}  // namespace shoal
