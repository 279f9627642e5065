// One member of a Raft group: replicates a log through a Transport, keeps it in a StorageEngine, and applies
// it to a StateMachine. docs/replication.md describes the protocol.
//
// A replica on an empty disk belongs to no group. It joins the first group whose leader addresses it by its
// member id, and stays in it until the data directory is erased, which gives it a new id.
//
// Lifetime: it may be destroyed at any moment, before its transport and engine. Destroy the tasks that its
// methods returned first.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "proto/raft.pb.h"
#include "raft/replica_options.h"
#include "raft/replicated_log.h"

namespace shoal {

class StorageEngine;
namespace raft {
class Node;
}

// The members to which a group converges, according to one replica's log.
struct DesiredMembers {
  std::vector<pb::RaftMember> members;
  std::uint64_t version = 0;
  bool is_converged = false;  // They have become the committed voters.
};

class Replica final : public ReplicatedLog {
 public:
  // `engine` must be open.
  Replica(Transport& transport, StorageEngine& engine, ReplicaOptions options);
  ~Replica() override;

  // Calls load_state and registers the handler of Service::kRaft. Call it once, before any other method.
  void start(StateMachine& state_machine);
  // Hands leadership over, if this replica leads, and never campaigns again. Takes at most 1 s after
  // StateMachine::prepare_handover.
  Task<> prepare_to_stop();
  // Hands leadership over, if this replica leads and `successor_id` is a voter that has caught up.
  void suggest_handover(std::uint64_t successor_id);
  // `wall_time_ns` decides which clock is right while only two members are up.
  void set_reference_time(std::uint64_t wall_time_ns);

  // Returns once the id is durable and may be published.
  Task<std::uint64_t> get_member_id();
  [[nodiscard]] pb::ReplicaStatus get_status() const;

  // Bootstraps group `group_id` (not 0). Calling it on one initial member is enough; every call for a group
  // must give the same initial members. Has no effect on a member of that group. Fails with kInvalidArgument
  // if this disk is not an initial member or belongs to another group.
  Status bootstrap_group(std::uint64_t group_id, const std::vector<pb::RaftMember>& initial_members);
  // Bootstraps a group, in the background, once all of `addresses` answer that they belong to no group. Call
  // it at every start on every initial member with the same list. Members are named by their addresses.
  void bootstrap_group_by_addresses(std::vector<Address> addresses, const Address& own_address);

  // Makes the group converge to `members`, one change at a time. Call it on any replicas, at any time: the
  // leader logs and follows the greatest `version` that it has been given. Bootstrapping is version 0.
  void set_desired_members(std::uint64_t version, std::vector<pb::RaftMember> members);
  // Contacts `members` at these addresses until the next call. Does not change the membership.
  void set_address_overrides(std::vector<pb::RaftMember> members);
  // For a group without an owner that calls set_desired_members: appends `members` to the log under the next
  // version. Fails with kNotLeader, or with kUnavailable while another membership entry is uncommitted.
  Status propose_desired_members(const std::vector<pb::RaftMember>& members);
  [[nodiscard]] DesiredMembers get_desired_members() const;

  // Continues the group from this replica's log alone, with `members`: this replica and empty disks.
  // Committed entries that the log lacks are lost. Call it on one replica only, and repeat it until the group
  // has converged; a `version` takes effect once. See raft/revival.h.
  void revive_group(std::uint64_t version, std::vector<pb::RaftMember> members,
                    std::vector<pb::RaftMember> revoked_members);
  // Silences a member without which its group was revived.
  void revoke();
  // Takes an administrator's word that the disk holds all that this replica has acknowledged. Fails with
  // kNotFound if the disk is not `member_id`, and with kNotPermitted if it is known to have lost data.
  Status confirm_disk(std::uint64_t member_id);
  // Takes an administrator's consent to the loss of an invalid last frame alone, so an election still
  // compares the logs of all members. Fails with kNotFound if the disk is not `member_id`.
  Status accept_torn_frame(std::uint64_t member_id);
  // Precedes an erasure that the group has not ordered. See DroppedEntries::try_release_log.
  [[nodiscard]] bool try_release_log(
      const google::protobuf::RepeatedPtrField<pb::UncertainElection>& elections);
  // Commits a log entry that changes nothing. Fails with kNotLeader on any other member.
  Future<Result<std::any>> propose_empty_entry();
  // Returns the commands of the log that are not applied yet, whether or not they are committed.
  Task<Result<std::vector<Bytes>>> read_unapplied_commands();

  // The mark for an external keeper to store; its bounds are zero while this replica is rejoining.
  [[nodiscard]] pb::HighWaterMark get_high_water_mark() const;
  // Reports a mark, of any member, that the keeper stored earlier.
  void add_high_water_mark(const pb::HighWaterMark& mark);

  // Has every member compute the digest of its state at one log index. With `scrub`, each also verifies
  // the checksums of all its blobs. A member that differs from the majority is taken out of service.
  // Fails with kNotLeader or kUnavailable.
  Task<Result<pb::ReplicaComparison>> compare_replicas(bool scrub);

  Future<Result<std::any>> propose_before(MonotonicTime deadline, Bytes command, std::vector<Bytes> payloads,
                                          Urgency urgency) override;
  void flush_deferred() override;
  [[nodiscard]] bool has_leader_lease() const override;
  Duration delegate_lease(Duration max_duration) override;
  void end_delegation() override;
  [[nodiscard]] bool has_diverged() const override;
  Task<Status> confirm_leadership() override;
  Task<Status> confirm_writes(std::uint64_t previous_index, WriteQuorum quorum) override;
  void report_inconsistency(const Error& error) override;
  void resign_leadership() override;
  [[nodiscard]] std::uint64_t get_term() const override;
  std::uint64_t get_agreed_time_ns() override;
  [[nodiscard]] Address get_leader_address() const override;
  [[nodiscard]] StorageSpace get_space() const override;
  void end_retention_before(LogIndex index) override;
  [[nodiscard]] double get_available_fraction() const override;
  [[nodiscard]] std::uint64_t get_revival_version() const override;
  [[nodiscard]] std::uint64_t get_uncertain_election_term() const override;
  [[nodiscard]] std::uint64_t get_last_index() const override;
  [[nodiscard]] std::uint64_t get_commit_index() const override;
  [[nodiscard]] pb::CommitState get_commit_state() const override;
  [[nodiscard]] std::uint64_t get_fully_replicated_index() const override;
  [[nodiscard]] MonotonicTime get_unanimous_round_time() const override;

 private:
  Transport& transport_;
  StorageEngine& engine_;
  ReplicaOptions options_;
  std::unique_ptr<raft::Node> node_;
};

}  // namespace shoal
