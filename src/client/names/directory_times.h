// The times of wide directories as one session reports them; see protocol/share_lease_rules.h.
//
// Invariants, whatever the clocks' errors up to kMaxReversal:
// - Unless they are set, a directory's times never decrease.
// - They increase with each change that the home has recorded, and with each call while the directory is
// busy.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/common/generation_cache.h"
#include "client/types.h"
#include "routing/router.h"

namespace shoal {

class DirectoryTimes {
 public:
  DirectoryTimes(Router& router, std::uint64_t session_id) : router_(router), session_id_(session_id) {}

  // This session's changes of a wide directory's entries. `commit` is null if the change had no effect.
  void start_change(InodeId directory_id) { ++pending_changes_[directory_id].count; }
  void finish_change(InodeId directory_id, const pb::Decision* commit);
  // Instead of finish_change, if the outcome is unknown.
  void abandon_change(InodeId directory_id);
  // A program that lists a busy directory must not find the same times afterwards: it would keep its listing.
  void record_listing(InodeId directory_id);

  // Returns this session's last change of the directory, or no value if that is unknown.
  std::optional<pb::Decision> find_last_change(InodeId directory_id);
  // True if `fetched`, with `last_change` from before it was read, gives the times.
  [[nodiscard]] bool is_sufficient(const pb::Attributes& fetched,
                                   const std::optional<pb::Decision>& last_change) const;
  // Sets the times of `attributes`. `known_time` is the latest file time that the session has seen.
  void report_times(const pb::Attributes& fetched, const std::optional<pb::Decision>& last_change,
                    std::int64_t known_time, Attributes& attributes);
  // As report_times under a lease on `fetched`, for a cache of the last result. Returns until when that may
  // keep it.
  MonotonicTime repeat_times(const pb::Attributes& fetched, Attributes& attributes);

  // Gets the id of a directory whose times must no longer be cached, although its lease continues.
  std::function<void(InodeId)> listener;

 private:
  struct ReportedTime {
    // Returns the time to report for `actual_time`, which was set at `timestamp`.
    std::int64_t advance_time(Timestamp timestamp, std::int64_t actual_time, bool may_be_ahead);

    Timestamp set_at = 0;
    std::int64_t time = 0;
  };

  struct Directory {
    std::optional<pb::Decision> last_change;
    MonotonicTime last_change_time = MonotonicTime::min();
    // Until then, the last times of a busy directory are ahead.
    MonotonicTime lead_end_time = MonotonicTime::min();
    Timestamp lease_changed_at = 0;  // The latest that was seen. A reply with an earlier one was overtaken.
    bool was_busy = false;           // Since the modification time was last given by a caller.
    ReportedTime modification_time;
    ReportedTime change_time;
  };

  struct PendingChanges {
    std::size_t count = 0;
    bool may_precede_last_change = false;  // One may get a lesser timestamp, and so not change the times.
  };

  void invalidate_times(InodeId directory_id);

  Router& router_;
  std::uint64_t session_id_;
  GenerationCache<InodeId, Directory> directories_{4096};
  absl::flat_hash_map<InodeId, PendingChanges> pending_changes_;
};

}  // namespace shoal
