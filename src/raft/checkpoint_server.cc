#include "raft/checkpoint_server.h"

#include "base/common/safety_rule.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kSessionTimeout = 30s;
// Long enough to repeat the last batch.
constexpr Duration kFinishedSessionTimeout = 6s;
constexpr std::size_t kMaxSessionCount = 8;

}  // namespace

void CheckpointServer::handle_request(const wire::CheckpointRequest& request, ReplyPath path) {
  if (auto checkpoint = find_checkpoint(path.member_id, request)) {
    reads_.spawn(send_batch(*std::move(checkpoint), request.cursor(), std::move(path)));
  } else {
    node_.messenger.reply(std::move(path), make_failure(checkpoint.error()));
  }
}

Result<std::shared_ptr<Checkpoint>> CheckpointServer::find_checkpoint(
    MemberId member_id, const wire::CheckpointRequest& request) {
  // The copy's digest would decide the dispute for this replica.
  if (node_.memberships.get_latest().is_disputed())
    return Error{ErrorCode::kUnavailable, "no checkpoint while the state is disputed"};
  auto found = sessions_.find(member_id);
  if (found == sessions_.end() || found->second.id != request.session_id()) {
    const LogIndex applied_index = node_.applier.get_applied_index();
    if (request.index() != 0 || applied_index < request.min_index() || node_.rebuild.is_installing() ||
        (found == sessions_.end() && sessions_.size() >= kMaxSessionCount)) {
      return make_error(ErrorCode::kUnavailable, "no checkpoint: index={} min_index={} applied_index={}",
                        request.index(), request.min_index(), applied_index);
    }
    found = sessions_.try_emplace(member_id, node_.loop).first;
    found->second.id = request.session_id();
    found->second.checkpoint = node_.engine.create_checkpoint();
    found->second.index = applied_index;
  }
  Session& session = found->second;
  // A delayed first request may have opened the session again, at a later index.
  if (request.index() != 0 && request.index() != session.index) {
    return make_error(ErrorCode::kUnavailable, "checkpoint expired: index={}", request.index());
  }
  if (!is_enforced(SafetyRule::kRebuildFromOneIndex)) session.checkpoint = node_.engine.create_checkpoint();
  expire_after(member_id, kSessionTimeout);
  return session.checkpoint;
}

void CheckpointServer::expire_after(MemberId member_id, Duration timeout) {
  const auto found = sessions_.find(member_id);
  if (found == sessions_.end()) return;
  found->second.expiry_timer.start(timeout, [this, member_id] { sessions_.erase(MemberId{member_id}); });
}

Task<> CheckpointServer::send_batch(std::shared_ptr<Checkpoint> checkpoint, std::string cursor,
                                    ReplyPath path) {
  Result<CheckpointBatch> batch =
      co_await checkpoint->read_batch(std::move(cursor), node_.options.rebuild_batch_bytes);
  if (!batch) {
    node_.messenger.reply(std::move(path), make_failure(batch.error()));
    co_return;
  }
  if (batch->is_last) expire_after(path.member_id, kFinishedSessionTimeout);
  Packet packet{.payloads = {std::move(batch->content)}};
  wire::CheckpointReply& reply = *packet.envelope.mutable_checkpoint_reply();
  reply.set_index(checkpoint->get_position().index);
  reply.set_term(checkpoint->get_position().term);
  reply.set_applied_record(checkpoint->get_position().record);
  reply.set_next_cursor(std::move(batch->next_cursor));
  reply.set_is_last(batch->is_last);
  reply.set_has_verified_keys(batch->has_verified_keys && !node_.comparison.may_lack_keys());
  node_.messenger.reply(std::move(path), std::move(packet));
}

}  // namespace shoal::raft
