// Makes one kind of a walk's operations yield to the other clients of each replica set.
#pragma once

#include <map>

#include "routing/router.h"
#include "tools/tree/latency_limiter.h"

namespace shoal::tree {

class SetLimiters {
 public:
  explicit SetLimiters(const Router& router) : router_(router) {}

  // For an operation on the set that holds `inode_id`.
  Task<LatencyLimiter::Permit> acquire_permit(InodeId inode_id) {
    const SetId set_id = router_.find_owner(get_slot(inode_id));
    return limiters_.try_emplace(set_id, router_.get_loop()).first->second.acquire_permit();
  }

 private:
  const Router& router_;
  std::map<SetId, LatencyLimiter> limiters_;
};

}  // namespace shoal::tree
