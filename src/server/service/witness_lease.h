// Keeps the members that a revival has revoked from serving, even if they are a majority of their former
// group.
//
// A leader serves clients only within kWitnessLeaseTerm of a time at which its incarnation was current. Two
// kinds of witness prove that. One is the configuration leader, with each reply to a heartbeat. The other is
// the leader of any set with slots whose voters all answer it, since a survivor answers no former member, and
// every recovery fences such a set. A leader asks other sets only while it lacks the store. It does so even
// with all its voters, which may be the former members of a set without a survivor.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

class WitnessLease {
 public:
  explicit WitnessLease(LeaderContext& context);

  [[nodiscard]] bool is_valid() const;

 private:
  [[nodiscard]] MonotonicTime get_confirmation_time() const;
  Task<> renew_periodically();
  Task<> ask_witness(SetId set_id);

  LeaderContext& context_;
  SetId last_witness_id_ = kNoSet;
  std::uint64_t finished_recovery_version_ = 0;  // The greatest that another set has reported.
  absl::btree_set<SetId> pending_set_ids_;
  TaskScope tasks_;
};

}  // namespace shoal
