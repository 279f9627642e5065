// The paths that own threads are looking up for DirectoryMover, and the order in which further ones start.
//
// A plan can wait seconds for the kernel's locks, so plans that cannot affect each other run concurrently.
// Invariant: concurrent plans agree on every node and location, and none moves a node of another.
#pragma once

#include <list>
#include <vector>

#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"

namespace shoal {

// Each pair is a location and the node that belongs there, from the root on.
using MovePlan = std::vector<std::pair<NodeLocation, NodeId>>;

struct RunningPlan {
  MovePlan reserved_steps;  // Empty if the plan runs alone.
  MovePlan active_steps;    // Those that the LOOKUPs of own threads follow now.
  MonotonicTime fetch_time;
  bool has_reached_end = false;
  bool is_superseded = false;
  bool has_conflicting_lookup = false;  // A reply has returned a node of the plan under another parent.
};

class RunningPlans {
 public:
  explicit RunningPlans(EventLoop& loop) : all_finished_(loop) {}

  // `steps` may move only its last node. Pass no steps for a plan that must run alone. If the result is null,
  // call wait_for_all_plans and try again; no other plan starts meanwhile.
  RunningPlan* try_start_plan(MovePlan steps, MonotonicTime fetch_time);
  void finish_plan(const RunningPlan& plan);
  Task<> wait_for_all_plans() { co_await all_finished_.wait(); }
  std::list<RunningPlan>& get_plans() { return plans_; }

 private:
  std::list<RunningPlan> plans_;
  bool has_waiting_plan_ = false;
  Notifier all_finished_;
};

}  // namespace shoal
