#include "raft/write_confirmation.h"

#include "base/common/safety_rule.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kApplyTimeout = 1s;
constexpr Duration kCallTimeout = 3s;

}  // namespace

Task<Status> confirm_writes(Node& node, LogIndex previous_index, WriteQuorum quorum) {
  std::vector<pb::RaftMember> other_voters;
  for (const pb::RaftMember& voter : node.memberships.get_latest().voters()) {
    if (voter.id() != node.get_id()) other_voters.push_back(voter);
  }
  if (other_voters.empty()) co_return {};
  Packet packet;
  wire::WriteChecksumRequest& request = *packet.envelope.mutable_write_checksum_request();
  request.set_previous_index(previous_index);
  request.set_last_index(node.engine.get_applied_position().index);
  request.set_last_term(node.engine.get_applied_position().term);
  const std::optional<std::uint32_t> expected_checksum =
      node.applier.get_checksums().find_checksum(previous_index, request.last_index());

  const Promise<bool> confirmation(node.loop);
  std::size_t pending_count = other_voters.size();
  std::size_t equal_count = 0;
  const auto is_eligible = [quorum](bool may_lack_keys) {
    return quorum == WriteQuorum::kAnyTwo || !may_lack_keys;
  };
  int eligible_count = is_eligible(node.comparison.may_lack_keys()) ? 1 : 0;
  const auto call_voter = [&](const pb::RaftMember& voter) -> Task<> {
    const Result<Packet> reply = co_await node.messenger.call(voter, Channel::kDefault, packet, kCallTimeout);
    const bool is_equal = reply && reply->envelope.has_write_checksum_reply() &&
                          reply->envelope.write_checksum_reply().value() == expected_checksum;
    if (is_equal) ++equal_count;
    if (is_equal && is_eligible(reply->envelope.write_checksum_reply().is_unverified_copy()))
      ++eligible_count;
    const bool has_quorum = eligible_count >= 2 || equal_count == other_voters.size();
    if (--pending_count == 0 || has_quorum) confirmation.set_value(has_quorum);
  };
  TaskScope calls;
  for (const pb::RaftMember& voter : other_voters) calls.spawn(call_voter(voter));
  const bool is_confirmed = co_await confirmation.get_future();
  if (is_confirmed || !is_enforced(SafetyRule::kConfirmWrites)) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "no independent voter has confirmed the leader's writes: first_index={} last_index={}",
                       previous_index + 1, request.last_index());
}

Task<> serve_write_checksum(Node& node, wire::WriteChecksumRequest request, ReplyPath path) {
  const MonotonicTime deadline = node.loop.now() + kApplyTimeout;
  Backoff backoff(node.loop, 100us, 10ms);
  while (node.is_running() && !node.leader && node.applier.get_applied_index() < request.last_index() &&
         node.loop.now() < deadline) {
    // The sender has applied that entry, so it is committed.
    if (node.engine.get_term(request.last_index()) == request.last_term())
      node.applier.advance_commit_index(request.last_index());
    co_await backoff.wait();
  }
  const std::optional<std::uint32_t> value =
      node.applier.get_checksums().find_checksum(request.previous_index(), request.last_index());
  Packet reply;
  if (value) {
    reply.envelope.mutable_write_checksum_reply()->set_value(*value);
    reply.envelope.mutable_write_checksum_reply()->set_is_unverified_copy(node.comparison.may_lack_keys());
  } else {
    reply = make_failure(
        make_error(ErrorCode::kUnavailable, "no write checksum: last_index={}", request.last_index()));
  }
  node.messenger.reply(std::move(path), std::move(reply));
}

}  // namespace shoal::raft
