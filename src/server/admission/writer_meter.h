// Decides whether the mutations of a set may wait for a group commit (journal/group-commit.md).
//
// They may while many sessions each send few. A wait then saves many syncs, and takes a small share of each
// session's time. A session that sends one mutation after another would lose throughput instead.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "base/common/units.h"

namespace shoal {

class WriterMeter {
 public:
  void record_mutation(std::uint64_t session_id, MonotonicTime now) {
    if (now >= window_end_time_) {
      has_many_light_writers_ = now < window_end_time_ + kWindowDuration &&
                                session_ids_.size() >= kMinSessionCount &&
                                mutation_count_ <= kMaxMutationsPerSession * session_ids_.size();
      session_ids_.clear();
      mutation_count_ = 0;
      window_end_time_ = now + kWindowDuration;
    }
    session_ids_.insert(session_id);
    ++mutation_count_;
  }

  // Describes the window before that of the last mutation.
  [[nodiscard]] bool has_many_light_writers() const { return has_many_light_writers_; }

 private:
  static constexpr Duration kWindowDuration = 100ms;
  static constexpr std::size_t kMinSessionCount = 64;
  // A mutation waits for half of ReplicaOptions::commit_interval on average, so these take 6% of a window.
  static constexpr std::size_t kMaxMutationsPerSession = 8;

  absl::flat_hash_set<std::uint64_t> session_ids_;
  std::size_t mutation_count_ = 0;
  MonotonicTime window_end_time_ = MonotonicTime::min();
  bool has_many_light_writers_ = false;
};

}  // namespace shoal
