#include "client/walk/lookup_predictor.h"

#include "base/common/hash.h"

namespace shoal {
namespace {

// A search of this many listed entries takes less time than one request.
constexpr std::size_t kSearchedEntriesPerRequest = 8192;
constexpr std::size_t kMaxPlanLookahead = 16;
constexpr std::size_t kMinPlanSize = 4096;
// With this many extensions a plan covers any directory, so that their searches take linear time in total.
constexpr std::size_t kMaxExtensionCount = 128;
constexpr std::size_t kMaxWastedPlanCount = 2;
constexpr std::size_t kMissCountAfterWastedPlans = 32;

}  // namespace

bool LookupPredictor::record_name(std::string_view name) {
  return !std::exchange(recent_name_hashes_[hash_bytes(name)], true);
}

LookupPredictor::Advice LookupPredictor::predict_lookups(const std::string& name, MonotonicTime now,
                                                         LeaseCheck is_leased) {
  const std::optional<std::size_t> index = find_planned_entry(name);
  if (index) {
    plan_.erase(plan_.begin(), plan_.begin() + *index);
    requested_count_ -= std::min(requested_count_, *index);
    ++planned_lookup_count_;
  }
  const bool is_planned = index || try_make_plan(name);
  if (!is_planned) profile->record_miss();
  previous_name_ = name;
  previous_entry_.reset();
  if (!is_planned) return {};
  miss_count_ = next_attempt_miss_count_ = 0;
  PlannedEntry& current = plan_.front();
  previous_entry_ = current.entry;
  entries.mark_visited(current.entry);
  profile->record_visit(current.entry.file_type, now);

  const bool has_lease = is_leased(current.entry);
  if (current.request_time && now >= *current.request_time + kMinExpectedTerm) current.request_time.reset();
  if (!has_lease && !current.request_time) requested_count_ = 0;
  Advice advice;
  if (requested_count_ <= refill_count_) advice.batch = take_batch(now, is_leased);
  if (!has_lease) advice.request_time = current.request_time;
  return advice;
}

// A walk that visits only directories skips any number of files.
std::optional<std::size_t> LookupPredictor::find_planned_entry(std::string_view name) const {
  const bool is_unlimited = miss_count_ == 0 && !profile->reads_files();
  const std::size_t end = is_unlimited ? plan_.size() : std::min(plan_.size(), kMaxPlanLookahead);
  for (std::size_t index = 0; index < end; ++index) {
    if (plan_[index].entry.name == name) return index;
  }
  return std::nullopt;
}

bool LookupPredictor::try_make_plan(const std::string& name) {
  const std::size_t min_miss_count =
      entries.get_entry_count() / kSearchedEntriesPerRequest +
      (wasted_plan_count_ > kMaxWastedPlanCount ? kMissCountAfterWastedPlans : 0);
  if (++miss_count_ < std::max(next_attempt_miss_count_, min_miss_count)) return false;
  next_attempt_miss_count_ = 2 * miss_count_;
  std::optional<ListedEntry> entry = entries.find_entry(name);
  if (!entry) return false;
  if (!previous_entry_ && !previous_name_.empty()) previous_entry_ = entries.find_entry(previous_name_);
  const std::optional<WalkOrder> order = entries.find_order(previous_entry_, *entry, profile->order);
  if (!order) return false;
  wasted_plan_count_ = std::exchange(planned_lookup_count_, 0) == 0 ? wasted_plan_count_ + 1 : 0;
  profile->order = order_ = *order;
  plan_ = {{.entry = *std::move(entry)}};
  requested_count_ = extended_entry_count_ = 0;
  return true;
}

void LookupPredictor::extend_plan() {
  const std::size_t entry_count = entries.get_entry_count();
  if (plan_.size() > 2 * kMaxReadBatchEntryCount || entry_count == extended_entry_count_) return;
  const std::size_t max_count = std::max(kMinPlanSize, entry_count / kMaxExtensionCount);
  std::vector<ListedEntry> successors = entries.list_successors(plan_.back().entry, order_, max_count);
  if (successors.size() < max_count) extended_entry_count_ = entry_count;
  for (ListedEntry& entry : successors) plan_.push_back({.entry = std::move(entry)});
}

std::vector<DirectoryEntry> LookupPredictor::take_batch(MonotonicTime now, LeaseCheck is_leased) {
  extend_plan();
  std::vector<DirectoryEntry> batch;
  const std::size_t first_index = requested_count_;
  for (double cost = profile->estimate_batch_cost(now); cost > 0 && requested_count_ < plan_.size();) {
    PlannedEntry& planned = plan_[requested_count_++];
    if (!S_ISDIR(planned.entry.file_type) && !profile->reads_files()) continue;
    cost -= profile->estimate_cost(planned.entry.file_type);
    if ((planned.request_time && now < *planned.request_time + kMinExpectedTerm) || is_leased(planned.entry))
      continue;
    planned.request_time = now;
    batch.push_back(planned.entry);
  }
  refill_count_ = (requested_count_ - first_index) / 4;
  return batch;
}

}  // namespace shoal
