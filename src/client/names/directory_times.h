// What one session knows of the times of wide directories; see protocol/share_lease_rules.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/common/generation_cache.h"
#include "client/types.h"
#include "routing/router.h"

namespace shoal {

// Raises the times of `attributes`, which were imported from `fetched`, to those of `change`.
void add_directory_change(const pb::Attributes& fetched, const pb::Decision& change, Attributes& attributes);

class DirectoryTimes {
 public:
  DirectoryTimes(Router& router, std::uint64_t session_id) : router_(router), session_id_(session_id) {}

  // This session's changes of a wide directory's entries. `commit` is null if the change had no effect.
  void start_change(InodeId directory_id) { ++pending_changes_[directory_id].count; }
  void finish_change(InodeId directory_id, const pb::Decision* commit);
  // Instead of finish_change, if the outcome is unknown.
  void abandon_change(InodeId directory_id);

  // Returns this session's last change of the directory, or no value if that is unknown.
  std::optional<pb::Decision> find_last_change(InodeId directory_id);
  // True if `fetched`, with `last_change` from before it was read, gives the times.
  [[nodiscard]] bool is_sufficient(const pb::Attributes& fetched,
                                   const std::optional<pb::Decision>& last_change) const;

  // A home says whether it has enough requests for exact times to need proxies.
  void record_poll(InodeId directory_id, bool is_shared);
  bool may_use_proxy(InodeId directory_id);

  // Gets the id of a directory that this session has changed. A sole writer's lease continues.
  std::function<void(InodeId)> listener;

 private:
  struct Directory {
    std::optional<pb::Decision> last_change;
    MonotonicTime direct_call_deadline = MonotonicTime::min();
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
