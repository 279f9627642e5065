// How one program walks a tree: how fast, in which order, and what it needs of each entry.
// A directory inherits the profile of the directory in which it was looked up. It affects only performance.
#pragma once

#include <algorithm>

#include "client/walk/listed_entries.h"
#include "protocol/batch_limits.h"

namespace shoal {

// Short leases last at least this long, unless the heartbeats of their leader are late.
constexpr Duration kMinExpectedTerm = 30ms;

class WalkProfile {
 public:
  // For the first lookup of a listed entry.
  void record_visit(std::uint32_t file_type, MonotonicTime now) {
    add_cost(1, now);
    ++consecutive_visit_count_;
    if (S_ISDIR(file_type)) {
      ++directory_count_since_listing_;
    } else {
      listing_count_since_file_ = 0;
    }
  }
  // For a lookup that the walk's order did not predict.
  void record_miss() { consecutive_visit_count_ = 0; }
  // For the first page of a visited directory.
  void record_listing(std::size_t entry_count, MonotonicTime now) {
    directory_count_since_listing_ = 0;
    ++listing_count_since_file_;
    mean_entry_count_ += (static_cast<double>(entry_count) - mean_entry_count_) / 4;
    if (!reads_files()) add_cost(static_cast<double>(entry_count), now);
  }

  // False for a program that picks some entries, as an interpreter does when it imports modules.
  [[nodiscard]] bool is_exhaustive() const { return consecutive_visit_count_ >= kMinExhaustiveVisitCount; }
  [[nodiscard]] bool reads_files() const { return listing_count_since_file_ < kRecentEventCount; }
  [[nodiscard]] bool lists_directories() const { return directory_count_since_listing_ < kRecentEventCount; }

  // A cost is a number of entries, with those of a directory's listing.
  [[nodiscard]] double estimate_cost(std::uint32_t file_type) const {
    return S_ISDIR(file_type) && lists_directories() ? 1 + mean_entry_count_ : 1;
  }
  // Returns the cost of what the walk will visit in kBatchPeriod, or 0 if a batch would not pay.
  [[nodiscard]] double estimate_batch_cost(MonotonicTime now) const {
    const double cost =
        recent_cost_ / count_periods(std::max<Duration>(now - start_time_, kBatchPeriod / 32));
    return std::min(cost, recent_cost_) < 2 ? 0 : std::clamp<double>(cost, 8, kMaxReadBatchEntryCount);
  }

  WalkOrder order = WalkOrder::kListing;

 private:
  // A batch is requested a quarter of a period ahead, so only the shortest terms end too early.
  static constexpr Duration kBatchPeriod = kMinExpectedTerm;
  static constexpr std::uint64_t kRecentEventCount = 8;
  static constexpr std::uint64_t kMinExhaustiveVisitCount = 32;

  static double count_periods(Duration duration) {
    return std::chrono::duration<double>(duration) / kBatchPeriod;
  }

  void add_cost(double cost, MonotonicTime now) {
    if (recent_cost_ == 0) start_time_ = now;
    if (const double period_count = count_periods(now - start_time_); period_count > 2) {
      recent_cost_ /= period_count;
      start_time_ = now - kBatchPeriod;
    }
    recent_cost_ += cost;
  }

  MonotonicTime start_time_;
  double recent_cost_ = 0;  // Since start_time_.
  double mean_entry_count_ = 0;
  std::uint64_t consecutive_visit_count_ = 0;
  std::uint64_t listing_count_since_file_ = kRecentEventCount;
  std::uint64_t directory_count_since_listing_ = kRecentEventCount;
};

}  // namespace shoal
