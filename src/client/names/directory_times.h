// The times of wide directories as one session reports them; see protocol/share_lease_rules.h.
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
  // As of the last report_times.
  bool is_busy(InodeId directory_id);

  // Returns this session's last change of the directory, or no value if that is unknown.
  std::optional<pb::Decision> find_last_change(InodeId directory_id);
  // True if `fetched`, with `last_change` from before it was read, gives the times.
  [[nodiscard]] bool is_sufficient(const pb::Attributes& fetched,
                                   const std::optional<pb::Decision>& last_change) const;
  // Sets the times of `attributes`. `known_time` is the latest file time that the session has seen.
  void report_times(const pb::Attributes& fetched, const std::optional<pb::Decision>& last_change,
                    std::int64_t known_time, Attributes& attributes);
  // As report_times under a lease on `fetched`, for a cache. Returns false if it must not keep the times.
  bool try_report_leased_times(const pb::Attributes& fetched, Attributes& attributes);

  // Gets the id of a directory that this session has changed. A sole writer's lease continues.
  std::function<void(InodeId)> listener;

 private:
  struct Directory {
    std::optional<pb::Decision> last_change;
    std::int64_t busy_time = 0;  // The last one that was reported, or 0 if the directory was not busy then.
  };

  struct PendingChanges {
    std::size_t count = 0;
    bool may_precede_last_change = false;  // One may get a lesser timestamp, and so not change the times.
  };

  Router& router_;
  std::uint64_t session_id_;
  GenerationCache<InodeId, Directory> directories_{4096};
  absl::flat_hash_map<InodeId, PendingChanges> pending_changes_;
};

}  // namespace shoal
