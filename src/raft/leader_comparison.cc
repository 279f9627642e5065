// The part of Leader that compares the members' states, and takes a minority out of service.
//
// Unequal write checksums only start a comparison. Its digests cover the whole state at one index, and
// decide.
#include <map>

#include "raft/divergence.h"
#include "raft/leader.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kMinComparisonPause = 1s;

std::vector<MemberId> list_other_members(const pb::ReplicaComparison& comparison,
                                         std::uint64_t expected_digest) {
  std::vector<MemberId> ids;
  for (const pb::MemberDigest& digest : comparison.digests()) {
    if (digest.error().empty() && digest.digest() != expected_digest) ids.push_back(digest.member().id());
  }
  return ids;
}

// Also drops the ids of former members.
void add_diverged_ids(wire::Membership& membership, std::vector<MemberId> ids) {
  for (const MemberId id : membership.diverged_ids()) {
    if (is_member(membership, id) && std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  membership.mutable_diverged_ids()->Assign(ids.begin(), ids.end());
}

}  // namespace

bool Leader::lacks_checksum_quorum() const {
  return has_checksum_mismatch_ && !quorum_.get_majority_value(true, false, [](const RemoteMember& member) {
    return member.is_alive() && !member.contact.has_other_checksum;
  });
}

void Leader::check_write_checksum(RemoteMember& member, const wire::WriteChecksum& checksum) {
  if (!node_.applier.get_checksums().differs_from(checksum)) return;
  member.contact.has_other_checksum = true;
  if (!comparison_.empty()) return;
  report_inconsistency(fmt::format("{} has another write checksum: first_index={} last_index={}",
                                   member.replicator.get_member().name(), checksum.previous_index() + 1,
                                   checksum.last_index()));
}

void Leader::report_inconsistency(std::string_view description) {
  node_.loop.get_logger().error("raft: {}", description);
  node_.comparison.record_checksum_mismatch();
  has_checksum_mismatch_ = true;
  start_comparison();
}

bool Leader::needs_comparison() const {
  if (node_.memberships.get_applied().is_disputed()) return true;
  bool has_unverified_state = has_checksum_mismatch_ || node_.comparison.is_unverified_copy();
  for (const auto& [id, member] : quorum_.get_members()) {
    if (!member.is_voter) continue;
    if (!is_caught_up(member)) return false;
    has_unverified_state |= member.contact.is_unverified_copy;
  }
  return has_unverified_state;
}

void Leader::start_comparison() {
  if (comparison_.empty()) comparison_.spawn(run_comparison(/*learner_id=*/0));
}

// A comparison that fails is started again by its cause. The pause limits them to half of the time.
Task<> Leader::run_comparison(MemberId learner_id) {
  const MonotonicTime start_time = node_.loop.now();
  const Result<pb::ReplicaComparison> comparison =
      co_await node_.comparison.compare_replicas(/*scrub=*/false, learner_id);
  // The source of a learner's difference may be a member that had not answered yet.
  if (comparison && count_voters(*comparison, node_.memberships.get_latest()).size() > 1) start_comparison();
  co_await sleep_for(node_.loop, std::max(kMinComparisonPause, node_.loop.now() - start_time));
}

void Leader::handle_comparison(const pb::ReplicaComparison& comparison,
                               const absl::btree_set<MemberId>& copy_ids) {
  if (comparison.index() < compared_index_) return;
  wire::Membership membership = node_.memberships.get_latest();
  const std::map<std::uint64_t, int> voter_counts = count_voters(comparison, membership);
  const std::map<std::uint64_t, int> independent_counts = count_voters(comparison, membership, copy_ids);
  const int majority_count = get_majority(membership.voters_size());
  const auto is_verified = [&](std::uint64_t digest) {
    return independent_counts.at(digest) >= majority_count ||
           voter_counts.at(digest) == membership.voters_size();
  };
  // Unless voters differ, a copy and its source suffice to promote a learner, since the third may be lost.
  const bool do_voters_differ =
      membership.is_disputed() ||
      std::ranges::count_if(voter_counts, [](const auto& item) { return item.second > 0; }) > 1;
  const auto majority = std::ranges::find_if(voter_counts, [&](const auto& item) {
    return do_voters_differ ? is_verified(item.first) : item.second >= majority_count;
  });
  const bool is_disputed = majority == voter_counts.end();
  if (is_disputed && voter_counts.size() < 2) return;
  compared_index_ = comparison.index();
  has_checksum_mismatch_ = false;
  for (auto& [id, member] : quorum_.get_members()) member.contact.has_other_checksum = false;

  std::vector<MemberId> diverged_ids;
  verified_ids_.clear();
  if (!is_disputed) {
    for (const pb::MemberDigest& digest : comparison.digests()) {
      if (!digest.error().empty() || digest.digest() != majority->first) continue;
      const MemberId id = digest.member().id();
      verified_ids_.insert(id);
      if (!is_verified(digest.digest())) continue;
      if (id == node_.get_id()) node_.comparison.record_verification(comparison.index());
      if (RemoteMember* member = quorum_.find(id)) {
        member->verified_index = comparison.index();
        member->contact.is_unverified_copy = false;
      }
    }
    node_.applier.get_checksums().drop_prefix(comparison.index());
    diverged_ids = list_other_members(comparison, majority->first);
  }
  if (voter_counts.size() > 1)
    node_.loop.get_logger().error("raft: the states differ: {}", comparison.ShortDebugString());
  if (std::ranges::count(diverged_ids, node_.get_id()) != 0) return node_.mark_diverged(kDigestMismatch);
  if (diverged_ids.empty() && is_disputed == membership.is_disputed()) return;
  membership.set_is_disputed(is_disputed);
  add_diverged_ids(membership, std::move(diverged_ids));
  append_membership(std::move(membership));
}

}  // namespace shoal::raft
