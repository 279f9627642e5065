// Leadership of one term. It ends with the destruction of this object, which only Node::step_down does, and
// never from inside a call of this object.
#pragma once

#include "base/runtime/async.h"
#include "raft/heartbeats.h"
#include "raft/leader_placement.h"
#include "raft/membership_plan.h"
#include "raft/proposals.h"

namespace shoal::raft {

class Leader {
 public:
  explicit Leader(Node& node);

  // Appends the term's first entry and sends the first heartbeats.
  void start(const Ballot& ballot);
  // Fails every waiting proposal and read, and tells the state machine.
  void stop();

  // True once every entry of earlier terms is applied, unless the state is disputed.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] bool has_lease() const { return is_serving_ && heartbeats_.has_lease(); }
  [[nodiscard]] MonotonicTime get_lease_expiry() const { return heartbeats_.get_lease_expiry(); }
  [[nodiscard]] MonotonicTime get_unanimous_round_time() const {
    return heartbeats_.get_unanimous_round_time();
  }
  Future<Status> confirm_term() { return heartbeats_.confirm_term(); }
  void propose(std::shared_ptr<LogEntry> entry, Urgency urgency, Promise<Result<std::any>> promise,
               MonotonicTime deadline = MonotonicTime::max());
  void flush_deferred() { proposals_.flush(); }
  pb::CommitState get_commit_state(MonotonicTime now) { return proposals_.get_commit_meter().get_state(now); }
  // See Replica::propose_desired_members.
  Status propose_desired_members(const std::vector<pb::RaftMember>& members);

  // Holds new proposals back, and steps down in favour of `successor_id`, or of any voter for 0, once that
  // has the whole log. Resumes if it has not within election_timeout. Returns false if no voter is available.
  bool start_transfer(MemberId successor_id = 0);
  // See Replica::suggest_handover.
  void suggest_handover(MemberId successor_id);

  // Takes the members out of service whose digest differs from that of a majority of the voters. If digests
  // differ and none has a majority, the group serves nothing until a later comparison finds one.
  // The unverified copies `copy_ids` decide no difference between voters.
  void handle_comparison(const pb::ReplicaComparison& comparison, const absl::btree_set<MemberId>& copy_ids);
  // Logs `description`, and starts a comparison.
  void report_inconsistency(std::string_view description);
  [[nodiscard]] bool has_checksum_mismatch() const { return has_checksum_mismatch_; }
  // True if write checksums differ, and the live voters that agree with this one are no quorum.
  [[nodiscard]] bool lacks_checksum_quorum() const;

  void request_heartbeats() { heartbeats_.request_round(); }
  void end_retention_before(LogIndex index) { heartbeats_.end_retention_before(index); }
  void announce_handover() { heartbeats_.announce_handover(); }

  void handle_reply(const wire::Envelope& reply);
  // The connection that carries the entries for `member_id` has failed.
  void handle_failed_append(MemberId member_id);
  // Another disk has answered at the address of `member_id`.
  void handle_other_disk(MemberId member_id, const wire::Envelope& reply);
  void handle_durable();
  void handle_applied_entry(const LogEntry& entry, std::any result);

  [[nodiscard]] const Quorum& get_quorum() const { return quorum_; }
  [[nodiscard]] const SlowMemberDetector& get_slow_members() const { return slow_members_; }

 private:
  void handle_tick();
  void observe_incarnation(RemoteMember& member, const wire::Envelope& reply);
  void advance_commit_index();
  void update_service();

  void check_write_checksum(RemoteMember& member, const wire::WriteChecksum& checksum);
  [[nodiscard]] bool needs_comparison() const;
  void start_comparison();
  Task<> run_comparison(MemberId learner_id);

  // For a handover that only improves the balance or the throughput.
  [[nodiscard]] bool is_preferred_successor(const RemoteMember& member) const;
  void continue_transfer();
  void abandon_transfer();
  void check_load();
  void check_speed();
  void check_delivery();
  Task<> hand_over_to(MemberId successor_id);

  // Available, and close to the end of the log.
  [[nodiscard]] bool is_caught_up(const RemoteMember& member) const;
  [[nodiscard]] bool can_change_membership() const;
  [[nodiscard]] MemberHealth assess_members() const;
  void converge_membership();
  // Hands over because this replica is to be removed, or is a learner.
  void start_departure();
  void append_membership(wire::Membership membership);

  Node& node_;
  const LogIndex first_index_;  // Of this term.
  const MonotonicTime min_departure_time_;
  Quorum quorum_;
  SlowMemberDetector slow_members_;
  Heartbeats heartbeats_;
  Proposals proposals_;
  LeaderPlacement placement_;
  bool is_serving_ = false;
  bool is_transferring_ = false;
  bool is_departing_ = false;
  bool has_checksum_mismatch_ = false;  // Until a comparison finds a majority or a difference.
  pb::SlowCause handover_cause_ = pb::SLOW_CAUSE_NONE;  // Set while a slow leader hands over.
  MonotonicTime next_speed_check_time_ = MonotonicTime::min();
  MemberId successor_id_ = 0;
  std::uint64_t transfer_round_ = 0;
  LogIndex previous_tick_commit_index_ = 0;
  LogIndex compared_index_ = 0;             // Of the latest comparison that found a majority or a difference.
  absl::btree_set<MemberId> verified_ids_;  // The members that had the majority's digest in that comparison.
  // Removed by the latest membership; notified once that is applied.
  std::vector<pb::RaftMember> removed_members_;
  Timer tick_timer_;
  Timer transfer_timer_;
  ScheduledCall membership_call_;
  TaskScope handover_;
  TaskScope comparison_;
};

}  // namespace shoal::raft
