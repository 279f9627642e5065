#include "raft/comparison.h"

#include "base/common/escape.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr std::size_t kMaxJobCount = 8;
constexpr Duration kJobTimeout = 15s;
constexpr Duration kPollTimeout = 2s;
// How long a member may be unreachable, or behind the comparison entry.
constexpr Duration kMemberTimeout = 5s;

bool has_majority_digest(const pb::ReplicaComparison& comparison, const wire::Membership& membership,
                         const absl::btree_set<MemberId>& copy_ids) {
  return std::ranges::any_of(count_voters(comparison, membership, copy_ids), [&](const auto& item) {
    return item.second >= get_majority(membership.voters_size());
  });
}

}  // namespace

std::map<std::uint64_t, int> count_voters(const pb::ReplicaComparison& comparison,
                                          const wire::Membership& membership,
                                          const absl::btree_set<MemberId>& copy_ids) {
  std::map<std::uint64_t, int> voter_counts;
  for (const pb::MemberDigest& digest : comparison.digests()) {
    const MemberId id = digest.member().id();
    if (digest.error().empty())
      voter_counts[digest.digest()] += is_voter(membership, id) && !copy_ids.contains(id) ? 1 : 0;
  }
  return voter_counts;
}

bool Comparison::is_unverified_copy() const { return node_.metadata.get().unverified_copy_index() != 0; }

bool Comparison::may_lack_keys() const {
  return is_unverified_copy() && !node_.metadata.get().has_verified_keys();
}

void Comparison::record_verification(LogIndex index) {
  if (!is_unverified_copy() || index <= node_.metadata.get().unverified_copy_index()) return;
  node_.metadata.edit().clear_unverified_copy_index();
  node_.metadata.save();
}

void Comparison::keep_checkpoint() {
  if (jobs_.size() == kMaxJobCount) jobs_.erase(jobs_.begin());
  const LogIndex index = node_.applier.get_applied_index();
  jobs_.erase(index);
  Job& job = jobs_.try_emplace(index, node_.loop).first->second;
  job.checkpoint = node_.engine.create_checkpoint();
  job.reply.set_is_unverified_copy(is_unverified_copy());
  renew(index, job);
}

void Comparison::renew(LogIndex index, Job& job) {
  job.expiry_timer.start(kJobTimeout, [this, index] { jobs_.erase(LogIndex{index}); });
}

wire::DigestReply Comparison::poll_digest(const wire::DigestRequest& request) {
  const auto found = jobs_.find(request.index());
  if (found == jobs_.end()) {
    wire::DigestReply reply;
    if (request.index() <= node_.applier.get_applied_index()) {
      reply.set_state(wire::DigestReply::FINISHED);
      reply.set_error(fmt::format("no checkpoint at index={}: restarted or rebuilt since", request.index()));
    }
    return reply;
  }
  Job& job = found->second;
  renew(request.index(), job);
  if (job.reply.state() == wire::DigestReply::NOT_APPLIED)
    job.computation.spawn(run_job(job, request.scrub()));
  if (const std::uint32_t hung_seconds = node_.engine.get_sync_latency().hung_seconds();
      hung_seconds != 0 && job.reply.state() == wire::DigestReply::COMPUTING) {
    job.computation.cancel_all();
    job.checkpoint.reset();
    job.reply.set_state(wire::DigestReply::FINISHED);
    job.reply.set_error(fmt::format("its disk has hung for {} s", hung_seconds));
  }
  return job.reply;
}

Task<> Comparison::run_job(Job& job, bool scrub) {
  job.reply.set_state(wire::DigestReply::COMPUTING);
  if (const Result<std::uint64_t> digest = co_await compute_digest(job, scrub)) {
    job.reply.set_digest(*digest);
  } else {
    job.reply.set_error(escape_name(digest.error().to_string()));
  }
  job.reply.set_state(wire::DigestReply::FINISHED);
  job.checkpoint.reset();
}

Task<Result<std::uint64_t>> Comparison::compute_digest(Job& job, bool scrub) {
  if (scrub) {
    SHOAL_CO_ASSIGN(const ScrubReport report, co_await node_.engine.scrub());
    job.reply.set_repaired_count(report.repaired_count);
    for (const std::string& key : report.unrepairable_keys) job.reply.add_unrepairable_keys(key);
    if (report.unrepairable_count != 0) {
      co_return make_error(ErrorCode::kCorruption, "scrub: unrepairable_count={}", report.unrepairable_count);
    }
  }
  co_return co_await job.checkpoint->compute_digest();
}

Task<Result<pb::ReplicaComparison>> Comparison::compare_replicas(bool scrub, MemberId learner_id) {
  if (!node_.is_running() || !node_.leader) co_return ErrorCode::kNotLeader;
  const Promise<Result<std::any>> applied(node_.loop);
  node_.leader->propose(
      std::make_shared<LogEntry>(LogEntry{.kind = static_cast<std::uint8_t>(EntryKind::kComparison)}),
      Urgency::kImmediate, applied);
  SHOAL_CO_ASSIGN(const std::any index, co_await applied.get_future());
  absl::btree_set<MemberId> copy_ids;
  const pb::ReplicaComparison comparison =
      co_await collect_digests(std::any_cast<LogIndex>(index), scrub, learner_id, copy_ids);
  if (node_.is_running() && node_.leader) node_.leader->handle_comparison(comparison, copy_ids);
  co_return comparison;
}

Task<pb::ReplicaComparison> Comparison::collect_digests(LogIndex index, bool scrub, MemberId learner_id,
                                                        absl::btree_set<MemberId>& copy_ids) {
  wire::DigestRequest request;
  request.set_index(index);
  request.set_scrub(scrub);
  pb::ReplicaComparison comparison;
  comparison.set_index(index);
  absl::btree_set<MemberId> pending_ids;
  Notifier changed(node_.loop);
  const auto fill_digest = [&](pb::MemberDigest& digest) -> Task<> {
    digest = co_await collect_digest(digest.member(), request, copy_ids);
    pending_ids.erase(digest.member().id());
    changed.notify_all();
  };
  TaskScope calls;
  for (const pb::RaftMember& member : list_members(node_.memberships.get_applied())) {
    pb::MemberDigest& digest = *comparison.add_digests();
    *digest.mutable_member() = member;
    digest.set_error("has not finished");
    pending_ids.insert(member.id());
    calls.spawn(fill_digest(digest));
  }
  const auto is_learner_decided = [&] {
    return learner_id != 0 && !pending_ids.contains(learner_id) &&
           has_majority_digest(comparison, node_.memberships.get_latest(), copy_ids);
  };
  while (!pending_ids.empty() && !is_learner_decided()) co_await changed.wait();
  comparison.set_is_consistent(std::ranges::all_of(comparison.digests(), [&](const pb::MemberDigest& digest) {
    return digest.error().empty() && digest.digest() == comparison.digests(0).digest();
  }));
  co_return comparison;
}

Task<Result<wire::DigestReply>> Comparison::request_digest(const pb::RaftMember& member,
                                                           const wire::DigestRequest& request) {
  if (member.id() == node_.get_id()) co_return poll_digest(request);
  Packet packet;
  *packet.envelope.mutable_digest_request() = request;
  SHOAL_CO_ASSIGN(const Packet reply,
                  co_await node_.messenger.call(member, Channel::kDefault, std::move(packet), kPollTimeout));
  co_return reply.envelope.digest_reply();
}

Task<pb::MemberDigest> Comparison::collect_digest(pb::RaftMember member, wire::DigestRequest request,
                                                  absl::btree_set<MemberId>& copy_ids) {
  pb::MemberDigest result;
  *result.mutable_member() = member;
  Backoff backoff(node_.loop, 10ms, 500ms);
  for (MonotonicTime deadline = node_.loop.now() + kMemberTimeout;; co_await backoff.wait()) {
    const Result<wire::DigestReply> reply = co_await request_digest(member, request);
    if (reply && reply->state() == wire::DigestReply::FINISHED) {
      result.set_digest(reply->digest());
      if (reply->is_unverified_copy()) copy_ids.insert(member.id());
      result.set_error(reply->error());
      result.set_repaired_count(reply->repaired_count());
      *result.mutable_unrepairable_keys() = reply->unrepairable_keys();
      co_return result;
    }
    if (reply && reply->state() == wire::DigestReply::COMPUTING) deadline = node_.loop.now() + kMemberTimeout;
    if (node_.loop.now() >= deadline) {
      result.set_error(reply ? fmt::format("has not applied index={}", request.index())
                             : reply.error().to_string());
      co_return result;
    }
  }
}

}  // namespace shoal::raft
