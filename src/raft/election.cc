#include "raft/election.h"

#include "raft/node.h"

namespace shoal::raft {
namespace {

// A vote waits for the voter's disk. The timeout doubles after each vote that it has ended.
constexpr Duration kMinVoteTimeout = 3s;
constexpr Duration kMaxVoteTimeout = 12s;
// Two campaigns split the vote if they start within one reply latency, so the jitter must exceed that.
constexpr int kJitterLatencyFactor = 4;
constexpr Duration kMinDepartureDelay = 2s;
constexpr Duration kMaxDepartureDelay = 1min;
// Exceeds the election timeout of the other members with its greatest allowance.
constexpr Duration kCampaignSuspensionDuration = 5s;
// With up to this many voters and no swap, a member cannot rejoin without the candidate that it voted for.
constexpr int kMaxSingleRoundVoterCount = 4;
constexpr int kMinLearnerFailureCount = 16;
constexpr int kMaxBackoffIntervalCount = 3;
constexpr int kFailuresPerBackoffInterval = 8;
// The campaigns before the first backoff may all end before the promise of a peer with a slower clock does.
constexpr int kMaxDisconnectedFailureCount = kFailuresPerBackoffInterval + 1;

}  // namespace

struct Election::Round {
  Packet request;
  Duration timeout;
  const Ballot* previous_ballot;
  Notifier changed;
  Ballot ballot;
  int pending_count = 0;
};

Election::Election(Node& node)
    : node_(node),
      timer_(node.loop, node.options, [this] { handle_timeout(); }),
      vote_timeout_(kMinVoteTimeout) {}

void Election::start(bool is_new_disk) {
  if (!is_new_disk) timer_.renew_promise(node_.options.get_promise_duration(/*is_idle=*/true));
}

void Election::wait_for_leader() {
  campaign_.cancel_all();
  heartbeat_connection_id_ = 0;
  timer_.set_leader_disconnected(false);
  if (const MonotonicTime now = node_.loop.now(); now < delegation_expiry_)
    timer_.renew_promise(delegation_expiry_ - now);
  timer_.postpone();
}

void Election::extend_delegation(MonotonicTime expiry_time) {
  const MonotonicTime now = node_.loop.now();
  const Duration duration = (expiry_time - now) * (100 + 2 * kMaxClockRateErrorPercent) / 100;
  delegation_expiry_ = std::max(delegation_expiry_, now + duration);
}

Task<> Election::send_campaign_order(pb::RaftMember successor) {
  const Term term = node_.get_term();
  if (const MonotonicTime now = node_.loop.now(); now < delegation_expiry_)
    co_await sleep_for(node_.loop, delegation_expiry_ - now);
  if (term != node_.get_term()) co_return;
  Packet packet;
  packet.envelope.mutable_campaign_order();
  node_.messenger.send(successor, Channel::kHeartbeat, std::move(packet));
}

void Election::record_departure() {
  departure_delay_ = std::clamp(2 * departure_delay_, kMinDepartureDelay, kMaxDepartureDelay);
}

void Election::suspend_campaigns() { min_campaign_time_ = node_.loop.now() + kCampaignSuspensionDuration; }

void Election::abandon_campaign() {
  if (!is_campaigning()) return;
  campaign_.cancel_all();
  campaign_soon();
}

void Election::handle_leader_message(const wire::Envelope& envelope, ConnectionId connection_id) {
  const bool is_idle = envelope.heartbeat().is_idle();
  const MonotonicTime now = node_.loop.now();
  const Duration lateness = now - next_contact_time_;
  next_contact_time_ = std::max(next_contact_time_, now + node_.options.get_heartbeat_interval(is_idle));
  if (std::exchange(contact_term_, node_.get_term()) == node_.get_term() &&
      lateness > node_.options.heartbeat_interval / 2) {
    timer_.record_stall(lateness);
  }
  is_blocked_by_loss_ = false;
  failed_campaign_count_ = 0;
  vote_timeout_ = kMinVoteTimeout;
  departure_delay_ = Duration::zero();
  min_campaign_time_ = MonotonicTime::min();
  campaign_.cancel_all();
  // Only a heartbeat ends a disconnect: a dead leader's appends may still arrive over their own connection.
  if (envelope.has_heartbeat()) {
    heartbeat_connection_id_ = connection_id;
    timer_.set_leader_disconnected(false);
    timer_.renew_promise(node_.options.get_promise_duration(is_idle));
  }
  timer_.record_contact(node_.options.get_leader_timeout(is_idle));
}

// If the leader lives, its next heartbeat normally comes before the promise ends. If not, the pre-vote fails.
void Election::handle_disconnect(ConnectionId connection_id) {
  if (connection_id != heartbeat_connection_id_ || node_.leader) return;
  timer_.set_leader_disconnected(true);
  node_.messenger.prepare_connections();
  campaign_soon();
}

void Election::handle_stale_heartbeat(Term term) {
  if (term <= false_alarm_term_) return;
  false_alarm_term_ = term;
  timer_.record_false_alarm();
}

bool Election::can_campaign() const {
  return is_campaigning_enabled_ && node_.is_running() && !node_.leader && !node_.rebuild.is_installing() &&
         node_.loop.now() >= min_campaign_time_;
}

void Election::handle_timeout() {
  if (node_.leader || !node_.is_running() || is_campaigning()) return;
  node_.set_known_leader({});
  // Without a membership, only a leader's message can change anything, and that starts the timer again.
  if (node_.memberships.get_latest().voters().empty() && !node_.rebuild.is_running()) return;
  // A replica whose disk does not complete writes would be a useless leader.
  if (!can_campaign() || node_.metadata.is_saving()) {
    timer_.set_delay(node_.options.heartbeat_interval / 10);
    return;
  }
  campaign_.spawn(run_campaign(/*is_transfer=*/false));
}

void Election::campaign_for_transfer() {
  if (!can_campaign() || !is_eligible()) return;
  false_alarm_term_ = node_.get_term();
  campaign_.cancel_all();
  campaign_.spawn(run_campaign(/*is_transfer=*/true));
}

// A learner is the last resort: after a leader has lost its disk's recent state, a learner may have the most
// recent log, and refuse a candidate that counts it as a voter. It hands over once it has replicated the log.
bool Election::is_eligible() const {
  if (get_last_position(node_.engine) < node_.rejoin.get_voting_position()) return false;
  const wire::Membership& membership = node_.memberships.get_latest();
  return is_voter(membership, node_.get_id()) ||
         (is_member(membership, node_.get_id()) && failed_campaign_count_ >= kMinLearnerFailureCount);
}

// A replica that is not eligible runs the pre-vote too: the replies tell it whether it has been removed.
Task<> Election::run_campaign(bool is_transfer) {
  std::optional<ElectionRule> rule = ElectionRule::kProvenMajority;
  if (!is_transfer) {
    wire::VoteRequest request;
    request.set_is_pre_vote(true);
    const Ballot ballot = co_await run_round(request, ElectionRule::kUnanimous, nullptr);
    record_pre_vote(ballot);
    rule = ballot.select_rule();
  }
  Duration jitter{};
  if (rule && is_eligible() && can_campaign()) {
    const MonotonicTime vote_deadline = node_.loop.now() + vote_timeout_;
    if (const std::optional<Ballot> ballot = co_await win_term(*rule, is_transfer);
        ballot && can_campaign()) {
      failed_campaign_count_ = 0;
      timer_.cancel();
      node_.become_leader(*ballot);
      co_return;
    }
    if (node_.loop.now() >= vote_deadline) vote_timeout_ = std::min(2 * vote_timeout_, kMaxVoteTimeout);
    jitter = generate_jitter(node_.loop, std::min(kJitterLatencyFactor * reply_latency_, vote_timeout_));
  }
  if (greatest_reply_term_ > node_.get_term()) node_.enter_term(greatest_reply_term_, 0);
  if (++failed_campaign_count_ >= kMaxDisconnectedFailureCount) timer_.set_leader_disconnected(false);
  timer_.set_delay(
      jitter + node_.options.heartbeat_interval *
                   std::min(failed_campaign_count_ / kFailuresPerBackoffInterval, kMaxBackoffIntervalCount));
}

void Election::record_pre_vote(const Ballot& ballot) {
  if (std::exchange(is_blocked_by_loss_, ballot.is_blocked_by_loss()) || !is_blocked_by_loss_) return;
  node_.loop.get_logger().error(
      "raft: no election, because the most recent log of the running members may lack committed entries: "
      "last_index={}",
      node_.engine.get_last_index());
}

Task<std::optional<Ballot>> Election::win_term(ElectionRule rule, bool is_transfer) {
  if (greatest_reply_term_ > node_.get_term()) co_return std::nullopt;
  ++election_count_;
  node_.enter_term(node_.get_term() + 1, node_.get_id());
  wire::VoteRequest request;
  request.set_is_transfer(is_transfer);
  Ballot ballot = co_await run_round(request, rule, nullptr);
  if (!ballot.satisfies(rule)) co_return std::nullopt;
  // A voter may have lost its disk's recent state between two of these votes. A second round, answered by
  // the same incarnations, proves that all the votes were in force at one moment.
  if (!ballot.satisfies(ElectionRule::kProvenMajority) || ballot.voter_count > kMaxSingleRoundVoterCount ||
      ballot.swap != VoterSwap()) {
    ballot = co_await run_round(request, rule, &ballot);
    if (!ballot.satisfies(rule)) co_return std::nullopt;
  }
  co_await node_.metadata.wait_until_saved();
  co_return ballot;
}

// Ends when `rule` is satisfied, when every member has answered or timed out, or soon after a refusal.
Task<Ballot> Election::run_round(wire::VoteRequest request, ElectionRule rule,
                                 const Ballot* previous_ballot) {
  request.set_last_index(node_.engine.get_last_index());
  request.set_last_term(get_last_position(node_.engine).term);
  node_.rejoin.export_marks(*request.mutable_marks());
  // Any round trip that lets a leader keep its majority must also let a candidate win one.
  const Duration pre_vote_timeout = std::max(timer_.get_timeout(), node_.options.quorum_timeout);
  Round round{.timeout = request.is_pre_vote() ? pre_vote_timeout : vote_timeout_,
              .previous_ballot = previous_ballot,
              .changed = Notifier(node_.loop)};
  *round.request.envelope.mutable_vote_request() = std::move(request);

  const wire::Membership& membership = node_.memberships.get_latest();
  const bool is_own_vote_counted = is_voter(membership, node_.get_id());
  round.ballot.voter_count = membership.voters_size();
  round.ballot.swap = get_voter_swap(membership);
  TaskScope calls;
  for (const pb::RaftMember& voter : membership.voters()) {
    if (voter.id() != node_.get_id()) calls.spawn(request_vote(voter, round));
  }
  for (bool has_timed_out = false;;) {
    // The marks in a reply may change this replica's own state.
    if (is_own_vote_counted) {
      round.ballot.granted_votes[node_.get_id()] = {
          .rejoin_state = node_.rejoin.get_state(),
          .log_loss = node_.rejoin.get_loss_after(get_last_position(node_.engine)),
          .is_confirmed = node_.rejoin.has_consent()};
    }
    round.ballot.lacks_committed_entries = node_.rejoin.lacks_committed_entries();
    if (round.ballot.satisfies(rule) || round.pending_count == 0 || has_timed_out) co_return round.ballot;
    has_timed_out = !co_await round.changed.wait_for(
        round.ballot.refusal_count == 0 ? round.timeout : node_.options.heartbeat_interval / 2);
  }
}

Task<> Election::request_vote(pb::RaftMember member, Round& round) {
  ++round.pending_count;
  const MonotonicTime send_time = node_.loop.now();
  const Result<Packet> reply =
      co_await node_.messenger.call(member, Channel::kHeartbeat, round.request, round.timeout);
  --round.pending_count;
  round.changed.notify_all();
  if (!reply) co_return;
  reply_latency_ = node_.loop.now() - send_time;
  const wire::Envelope& envelope = reply->envelope;
  if (envelope.has_removal_notice()) node_.handle_removal_notice(envelope);
  greatest_reply_term_ = std::max(greatest_reply_term_, envelope.term());
  node_.rejoin.add_marks(envelope.vote_reply().marks());
  if (!envelope.vote_reply().is_granted()) {
    ++round.ballot.refusal_count;
    co_return;
  }
  if (round.previous_ballot != nullptr) {
    const auto previous = round.previous_ballot->granted_votes.find(member.id());
    if (previous == round.previous_ballot->granted_votes.end() ||
        previous->second.incarnation != envelope.incarnation()) {
      co_return;
    }
  }
  round.ballot.granted_votes[member.id()] = {envelope.incarnation(), envelope.rejoin_state(),
                                             envelope.vote_reply().log_loss(),
                                             envelope.vote_reply().is_confirmed()};
}

void Election::handle_vote_request(const wire::Envelope& envelope, ReplyPath path) {
  const wire::VoteRequest& request = envelope.vote_request();
  node_.rejoin.add_marks(request.marks());
  if (!std::exchange(has_received_vote_request_, true) && node_.get_group_id() == 0)
    node_.notify_status_change();
  const bool has_leader = node_.leader || (timer_.is_leader_presumed_alive() && !request.is_transfer());
  if (!has_leader && !request.is_pre_vote() && envelope.term() >= node_.get_term()) {
    if (request.is_transfer()) false_alarm_term_ = envelope.term() - 1;
    if (can_grant(envelope)) {
      node_.step_down();
      node_.enter_term(envelope.term(), envelope.sender_id());
      replies_.spawn(reply_to_candidate(std::move(path), /*is_granted=*/true, request));
      return;
    }
    if (envelope.term() > node_.get_term()) {
      // This replica's log is the more recent one, so it should not wait a whole timeout.
      campaign_.cancel_all();
      node_.enter_term(envelope.term(), 0);
      campaign_soon();
    }
  }
  const bool is_granted = !has_leader && request.is_pre_vote() && can_grant(envelope);
  replies_.spawn(reply_to_candidate(std::move(path), is_granted, request));
}

bool Election::can_grant(const wire::Envelope& envelope) const {
  const wire::VoteRequest& request = envelope.vote_request();
  const Term term = envelope.term() + (request.is_pre_vote() ? 1 : 0);
  const MemberId voted_for = node_.metadata.get().voted_for();
  const bool is_vote_free =
      term > node_.get_term() || (term == node_.get_term() && !request.is_pre_vote() &&
                                  (voted_for == 0 || voted_for == envelope.sender_id()));
  return is_vote_free &&
         LogPosition{request.last_term(), request.last_index()} >= node_.rejoin.get_voting_position();
}

Task<> Election::reply_to_candidate(ReplyPath path, bool is_granted, wire::VoteRequest request) {
  if (is_granted && !request.is_pre_vote()) {
    const Term term = node_.get_term();
    const MonotonicTime start_time = node_.loop.now();
    co_await node_.metadata.wait_until_saved();
    is_granted = term == node_.get_term();
    // The candidate's disk may be as slow as this one.
    const Duration save_time = node_.loop.now() - start_time;
    if (save_time > node_.options.heartbeat_interval) timer_.record_stall(save_time);
    if (is_granted) timer_.postpone();
  }
  Packet reply;
  reply.envelope.mutable_vote_reply()->set_is_granted(is_granted);
  reply.envelope.mutable_vote_reply()->set_log_loss(
      node_.rejoin.get_loss_after({request.last_term(), request.last_index()}));
  reply.envelope.mutable_vote_reply()->set_is_confirmed(node_.rejoin.has_consent());
  node_.rejoin.export_marks(*reply.envelope.mutable_vote_reply()->mutable_marks());
  node_.messenger.reply(std::move(path), std::move(reply));
}

}  // namespace shoal::raft
