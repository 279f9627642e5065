#include "server/lease_sessions.h"

#include "common/safety_rule.h"
#include "rpc/message_codec.h"

namespace shoal {

void LeaseSessions::renew_session(std::uint64_t session_id, ConnectionId connection_id,
                                  pb::LeaseGrant& grant) {
  Record& session = sessions_[session_id];
  if (session.epoch == 0) session.epoch = transport_.get_loop().generate_random();
  session.connection_id = connection_id;
  session.renewed_at = transport_.get_loop().now();
  grant.set_session_epoch(session.epoch);
  if (!is_enforced(SafetyRule::kCarryRecallsInRenewal)) return;
  for (const auto& [key, recall] : session.queued_recalls) *grant.add_recalls() = recall;
}

MonotonicTime LeaseSessions::get_renewal_time(std::uint64_t session_id) const {
  const auto session = sessions_.find(session_id);
  return session == sessions_.end() ? MonotonicTime() : session->second.renewed_at;
}

void LeaseSessions::queue_recall(const pb::Recall& recall) {
  Record& session = sessions_[recall.session_id()];
  session.queued_recalls[recall.acknowledgement().key()] = recall;
  if (session.queued_recalls.size() > kMaxQueuedRecallCount) end_epoch(session);
}

void LeaseSessions::push_recall(const pb::Recall& recall) {
  if (const ConnectionId connection_id = sessions_[recall.session_id()].connection_id; connection_id != 0)
    transport_.push(connection_id, Service::kClient, encode_message(recall));
}

void LeaseSessions::acknowledge_recall(std::uint64_t session_id,
                                       const pb::RecallAcknowledgement& acknowledgement) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  auto& recalls = session->second.queued_recalls;
  const auto recall = recalls.find(acknowledgement.key());
  if (recall != recalls.end() && recall->second.acknowledgement().recall_id() == acknowledgement.recall_id())
    recalls.erase(recall);
}

void LeaseSessions::end_epoch(Record& session) {
  session.epoch = 0;
  session.queued_recalls.clear();
}

void LeaseSessions::end_epochs() {
  for (auto& [session_id, session] : sessions_) end_epoch(session);
}

void LeaseSessions::remove_idle_sessions(Duration idle_timeout) {
  const MonotonicTime now = transport_.get_loop().now();
  std::erase_if(sessions_, [&](const auto& item) { return now - item.second.renewed_at >= idle_timeout; });
}

}  // namespace shoal
