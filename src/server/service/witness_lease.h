// Keeps the members that a revival has revoked from serving, even if they are a majority of their former
// group.
//
// A leader serves clients only within kWitnessLeaseTerm of a time at which its incarnation was current. Two
// kinds of witness prove that. One is the configuration leader, with each reply to a heartbeat. The other is
// the leader of any set with slots whose voters all answer it, since a survivor answers no former member, and
// every recovery fences such a set. A leader asks other sets only while it lacks the store. It does so even
// with all its voters, which may be the former members of a set without a survivor.
//
// The time without a witness must not count against the clients that it has refused. So the leader then logs
// no expiry, and resigns when it could serve again. Its successor starts all grace periods anew.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

class WitnessLease {
 public:
  explicit WitnessLease(LeaderContext& context);

  [[nodiscard]] bool is_valid() const { return !context_.has_lost_witness && has_witness(); }

 private:
  [[nodiscard]] MonotonicTime get_confirmation_time() const;
  [[nodiscard]] bool has_witness() const;
  void check_for_lapse();
  Task<> renew_periodically();
  Task<> ask_witness(SetId set_id);

  LeaderContext& context_;
  int lapsed_round_count_ = 0;
  SetId last_witness_id_ = kNoSet;
  std::uint64_t finished_recovery_version_ = 0;  // The greatest that another set has reported.
  absl::btree_set<SetId> pending_set_ids_;
  TaskScope tasks_;
};

}  // namespace shoal
