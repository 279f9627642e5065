#include "raft/blob_repair.h"

#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kBlobTimeout = 3s;

}  // namespace

Task<Result<Bytes>> fetch_blob(Node& node, std::string key, int attempt_index) {
  std::vector<pb::RaftMember> peers = list_members(node.memberships.get_latest());
  std::erase_if(peers, [&node](const pb::RaftMember& member) { return member.id() == node.get_id(); });
  if (peers.empty()) co_return make_error(ErrorCode::kUnavailable, "no peer to repair a blob from");
  // A follower applies a new blob only when a heartbeat has told it of the commit.
  if (std::cmp_greater_equal(attempt_index, peers.size())) {
    co_await sleep_for(node.loop, node.options.heartbeat_interval);
  }
  Packet request;
  request.envelope.mutable_blob_request()->set_key(std::move(key));
  const pb::RaftMember& peer = peers[attempt_index % peers.size()];
  SHOAL_CO_ASSIGN(const Packet reply,
                  co_await node.messenger.call(peer, Channel::kBulk, std::move(request), kBlobTimeout));
  if (reply.envelope.blob_reply().has_no_copy())
    co_return make_error(ErrorCode::kNotFound, "{} has no intact copy", peer.name());
  if (!reply.envelope.has_blob_reply() || reply.payloads.size() != 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "malformed blob reply from {}", peer.name());
  }
  co_return reply.payloads.front();
}

Task<> serve_blob(Node& node, std::string key, ReplyPath path) {
  Result<Bytes> blob = ErrorCode::kInvalidArgument;
  if (is_blob_key(key)) blob = co_await node.engine.read_local_blob(std::move(key));
  // A restarted replica may not have replayed the blob yet. Without a reply, the peer tries again.
  const bool has_unapplied_entries = node.applier.get_applied_index() < node.engine.get_last_index();
  if (blob.code() == ErrorCode::kNotFound && has_unapplied_entries && node.rejoin.is_rejoining() &&
      !node.rebuild.is_running())
    co_return;
  Packet reply;
  if (blob) {
    reply.envelope.mutable_blob_reply();
    reply.payloads.push_back(*std::move(blob));
  } else if (blob.code() == ErrorCode::kNotFound || blob.code() == ErrorCode::kCorruption) {
    reply.envelope.mutable_blob_reply()->set_has_no_copy(true);
  } else {
    reply = make_failure(blob.error());
  }
  node.messenger.reply(std::move(path), std::move(reply));
}

}  // namespace shoal::raft
