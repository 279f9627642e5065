// Compares the state of all members at one log index.
//
// Applying a comparison entry only keeps a checkpoint for a while. The digest is computed when the leader
// asks for it, so that replaying the log after a restart computes none.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "raft/messenger.h"

namespace shoal::raft {

// By digest. The digests of learners and of `copy_ids` are listed and have no vote, because their states are
// copies of a voter's.
std::map<std::uint64_t, int> count_voters(const pb::ReplicaComparison& comparison,
                                          const wire::Membership& membership,
                                          const absl::btree_set<MemberId>& copy_ids = {});

class Comparison {
 public:
  explicit Comparison(Node& node) : node_(node) {}

  // Keeps a checkpoint at the applied index.
  void keep_checkpoint();
  // Starts the computation on the first call for an index, and reports its state.
  wire::DigestReply poll_digest(const wire::DigestRequest& request);
  // See Replica::compare_replicas. With a `learner_id`, it waits only until that member has answered and a
  // majority of the voters agrees.
  Task<Result<pb::ReplicaComparison>> compare_replicas(bool scrub, MemberId learner_id = 0);

  // True from a rebuild until a comparison shows that this replica has not copied an error of its source.
  [[nodiscard]] bool is_unverified_copy() const;
  // True for an unverified copy, unless its source's KeyChecksum has shown that the scan omitted no key.
  [[nodiscard]] bool may_lack_keys() const;
  // Reports that the comparison at `index` has verified this replica's state.
  void record_verification(LogIndex index);

  void record_checksum_mismatch() { ++checksum_mismatch_count_; }
  [[nodiscard]] std::uint64_t get_checksum_mismatch_count() const { return checksum_mismatch_count_; }

 private:
  struct Job {
    explicit Job(EventLoop& loop) : expiry_timer(loop) {}

    std::unique_ptr<Checkpoint> checkpoint;
    wire::DigestReply reply;
    Timer expiry_timer;
    TaskScope computation;
  };

  // Collects the members' digests for the comparison entry at `index`. Adds unverified copies to `copy_ids`.
  Task<pb::ReplicaComparison> collect_digests(LogIndex index, bool scrub, MemberId learner_id,
                                              absl::btree_set<MemberId>& copy_ids);
  void renew(LogIndex index, Job& job);
  Task<> run_job(Job& job, bool scrub);
  Task<Result<std::uint64_t>> compute_digest(Job& job, bool scrub);
  Task<Result<wire::DigestReply>> request_digest(const pb::RaftMember& member,
                                                 const wire::DigestRequest& request);
  Task<pb::MemberDigest> collect_digest(pb::RaftMember member, wire::DigestRequest request,
                                        absl::btree_set<MemberId>& copy_ids);

  Node& node_;
  std::map<LogIndex, Job> jobs_;
  std::uint64_t checksum_mismatch_count_ = 0;
};

}  // namespace shoal::raft
