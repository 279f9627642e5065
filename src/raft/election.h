// Campaigns for leadership, with a pre-vote, and answers the campaigns of others.
#pragma once

#include "raft/ballot.h"
#include "raft/election_timer.h"
#include "raft/messenger.h"

namespace shoal::raft {

class Election {
 public:
  explicit Election(Node& node);

  // A disk that is not new may have promised a lease just before the restart.
  void start(bool is_new_disk);
  // Campaigns as soon as promises allow.
  void campaign_soon() { timer_.set_delay(Duration::zero()); }
  // Campaigns at once, without a pre-vote, for a leader that has stepped down.
  void campaign_for_transfer();
  // Abandons the campaign, if any, and waits a whole timeout for a leader.
  void wait_for_leader();
  // Abandons the campaign, if any, but remembers the leader's connection and whether it has closed.
  void abandon_campaign();
  void disable_campaigns() { is_campaigning_enabled_ = false; }
  // Lets members with shorter logs win: starts no campaign for 5 s, or until another member leads.
  void suspend_campaigns();

  // See ReplicatedLog::delegate_lease. A former leader neither votes nor orders a campaign until it has
  // ended.
  void extend_delegation(MonotonicTime expiry_time);
  void end_delegation() { delegation_expiry_ = {}; }
  // Call after stepping down.
  void order_campaign(pb::RaftMember successor) { replies_.spawn(send_campaign_order(std::move(successor))); }
  // A leader that has stepped down in order to leave, and is elected again, serves for this delay before its
  // next attempt. The delay doubles until another member has led.
  void record_departure();
  [[nodiscard]] Duration get_departure_delay() const { return departure_delay_; }

  // Call for every message from the current term's leader.
  void handle_leader_message(const wire::Envelope& envelope, ConnectionId connection_id);
  void handle_disconnect(ConnectionId connection_id);
  // Call for a heartbeat from the leader of an earlier term.
  void handle_stale_heartbeat(Term term);
  void handle_vote_request(const wire::Envelope& envelope, ReplyPath path);

  [[nodiscard]] bool is_campaigning() const { return !campaign_.empty(); }
  [[nodiscard]] std::uint64_t get_election_count() const { return election_count_; }
  // True once a candidate has asked this process for its vote.
  [[nodiscard]] bool has_received_vote_request() const { return has_received_vote_request_; }
  // See Ballot::is_blocked_by_loss. Of the last pre-vote, and false once there is a leader.
  [[nodiscard]] bool is_blocked_by_loss() const { return is_blocked_by_loss_; }

 private:
  struct Round;

  void handle_timeout();
  [[nodiscard]] bool can_campaign() const;
  [[nodiscard]] bool is_eligible() const;
  Task<> send_campaign_order(pb::RaftMember successor);
  Task<> run_campaign(bool is_transfer);
  void record_pre_vote(const Ballot& ballot);
  Task<std::optional<Ballot>> win_term(ElectionRule rule, bool is_transfer);
  Task<Ballot> run_round(wire::VoteRequest request, ElectionRule rule, const Ballot* previous_ballot);
  Task<> request_vote(pb::RaftMember member, Round& round);
  [[nodiscard]] bool can_grant(const wire::Envelope& envelope) const;
  Task<> reply_to_candidate(ReplyPath path, bool is_granted, wire::VoteRequest request);

  Node& node_;
  ElectionTimer timer_;
  bool is_campaigning_enabled_ = true;
  bool has_received_vote_request_ = false;
  bool is_blocked_by_loss_ = false;
  int failed_campaign_count_ = 0;
  Duration vote_timeout_;
  Duration reply_latency_{};  // Of the latest reply to a vote request.
  Duration departure_delay_{};
  std::uint64_t election_count_ = 0;
  ConnectionId heartbeat_connection_id_ = 0;  // Of the last heartbeat.
  Term contact_term_ = 0;
  MonotonicTime next_contact_time_;
  MonotonicTime min_campaign_time_ = MonotonicTime::min();
  MonotonicTime delegation_expiry_;  // By then, it has ended on every clock.
  // Stale heartbeats up to this term are already counted, or were merely in flight during a transfer.
  Term false_alarm_term_ = 0;
  // The greatest term in a reply to this campaign; adopted when the campaign ends.
  Term greatest_reply_term_ = 0;
  TaskScope replies_;
  TaskScope campaign_;
};

}  // namespace shoal::raft
