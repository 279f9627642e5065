// The parts of one replica, the dispatch of messages to them, and the changes of term and role.
// The parts reach each other through the public members. None does I/O but through `transport` and `engine`.
#pragma once

#include "raft/applier.h"
#include "raft/checkpoint_server.h"
#include "raft/comparison.h"
#include "raft/dropped_entries.h"
#include "raft/election.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/link_prober.h"
#include "raft/load_meter.h"
#include "raft/metadata_store.h"
#include "raft/rebuild.h"
#include "raft/rejoin.h"
#include "raft/slow_history.h"
#include "raft/wall_clocks.h"

namespace shoal::raft {

class Node {
 public:
  enum class Phase : std::uint8_t { kStarting, kRunning, kRemoved, kRevoked, kDiverged, kFailed };

  Node(Transport& node_transport, StorageEngine& node_engine, StateMachine& node_state_machine,
       const ReplicaOptions& node_options);
  ~Node();

  void start();
  // Returns once the phase is not kStarting.
  Task<> wait_until_started();
  // Runs `task` until it ends or the node is destroyed.
  void spawn(Task<> task) { tasks_.spawn(std::move(task)); }

  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] bool is_running() const { return phase_ == Phase::kRunning; }
  [[nodiscard]] MemberId get_id() const { return metadata.get().member_id(); }
  [[nodiscard]] std::uint64_t get_group_id() const { return metadata.get().group_id(); }
  [[nodiscard]] Term get_term() const { return metadata.get().term(); }
  // Its id is 0 if no leader is known.
  [[nodiscard]] const pb::RaftMember& get_known_leader() const { return known_leader_; }
  void set_known_leader(const pb::RaftMember& member);
  // Requires that this replica leads.
  Duration get_agreed_time() {
    return wall_clocks.get_agreed_time(Duration(loop.get_wall_time_ns()), loop.now());
  }

  // Records a term and a vote in it, or 0. Requires that this replica does not lead.
  void enter_term(Term term, MemberId voted_for);
  void become_leader(const Ballot& ballot);
  // These two end leadership and any campaign at once, so neither may call them.
  void step_down();
  void observe_term(Term term);
  // Requires that this replica leads. Announces a handover and prepares the state machine, while serving.
  Task<> prepare_handover();
  // Steps down from the event loop, which ends the lease, and then orders `successor` to campaign.
  void resign(std::optional<pb::RaftMember> successor);
  // Stops all activity for good.
  void fail(const Error& error);

  // Stops all activity until the next start, because the group was revived without this replica.
  void revoke();
  // Stops all activity, also after every later start, and keeps the data.
  void mark_diverged(std::string reason);

  // Handles the reply to a message that the leader of this term sent to `member_id`.
  void handle_reply(MemberId member_id, const wire::Envelope& reply);
  [[nodiscard]] Packet create_removal_notice() const;
  void handle_removal_notice(const wire::Envelope& envelope);
  void notify_status_change();

  EventLoop& loop;
  Transport& transport;
  StorageEngine& engine;
  StateMachine& state_machine;
  const ReplicaOptions& options;

  Notifier status_changed;
  MetadataStore metadata;
  MembershipLog memberships;
  Rejoin rejoin;
  Messenger messenger;
  Applier applier;
  Follower follower;
  Election election;
  Rebuild rebuild;
  CheckpointServer checkpoint_server;
  Comparison comparison;
  DroppedEntries dropped_entries;
  LoadMeter load_meter;
  LinkProber link_prober;
  SlowHistory slow_history;
  WallClocks wall_clocks;
  std::unique_ptr<Leader> leader;  // Null unless this replica leads the current term.

 private:
  Task<> recover();
  void handle_message(const Peer& peer, Message message, Responder responder);
  [[nodiscard]] bool is_addressed_by(const wire::Envelope& envelope) const;
  void dispatch(Packet packet, ReplyPath path);
  void handle_leader_message(Packet packet, ReplyPath path);
  void handle_durable();
  void finish_resignation();

  Phase phase_ = Phase::kStarting;
  pb::RaftMember known_leader_;
  bool is_resigning_ = false;
  std::optional<pb::RaftMember> successor_;
  ScheduledCall resignation_call_;
  ScheduledCall status_call_;
  TaskScope tasks_;
};

}  // namespace shoal::raft
