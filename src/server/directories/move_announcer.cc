#include "server/directories/move_announcer.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/lease_names.h"
#include "rpc/message_codec.h"

namespace shoal {

MoveAnnouncer::MoveAnnouncer(Transport& transport)
    : transport_(transport), loop_(transport.get_loop()), acknowledged_(loop_) {
  tasks_.spawn(remove_expired_watches());
}

void MoveAnnouncer::add_watch(InodeId directory_id, std::uint64_t session_id, ConnectionId connection_id,
                              MonotonicTime contact_time) {
  const std::pair key(directory_id, session_id);
  if (directory_id != kRootInodeId && (watches_.size() < kMaxWatchCount || watches_.contains(key)))
    watches_[key] = {connection_id, loop_.now() + kWatchDuration};
  const MonotonicTime* silence_time = silent_sessions_.find(session_id);
  if (silence_time != nullptr && contact_time > *silence_time) silent_sessions_.erase(session_id);
}

Task<> MoveAnnouncer::announce_move(pb::DirectoryMove move, std::uint64_t sender_id, Slot owned_slot) {
  const std::uint64_t recall_id = loop_.generate_random();
  std::set<std::uint64_t>& awaited_ids = awaited_sessions_[recall_id];
  const absl::Cleanup remove_announcement = [&] { awaited_sessions_.erase(recall_id); };
  pb::Recall recall;
  recall.set_inode_id(move.directory_id());
  recall.set_name(std::string(kDirectoryLocationName));
  recall.set_slot(owned_slot);
  recall.mutable_acknowledgement()->set_recall_id(recall_id);
  *recall.mutable_move() = move;
  for (auto watch = watches_.lower_bound({move.directory_id(), 0});
       watch != watches_.end() && watch->first.first == move.directory_id(); ++watch) {
    const std::uint64_t session_id = watch->first.second;
    // No announcement reaches a closed connection, as that of a mount that has ended.
    if (session_id == sender_id || !transport_.describe_connection(watch->second.connection_id)) continue;
    recall.set_session_id(session_id);
    transport_.push(watch->second.connection_id, Service::kClient, encode_message(recall));
    if (silent_sessions_.find(session_id) == nullptr) awaited_ids.insert(session_id);
  }
  const MonotonicTime deadline = loop_.now() + kAcknowledgementTimeout;
  while (!awaited_ids.empty() && loop_.now() < deadline)
    co_await acknowledged_.wait_for(deadline - loop_.now());
  for (const std::uint64_t session_id : awaited_ids) silent_sessions_[session_id] = loop_.now();
}

void MoveAnnouncer::acknowledge_move(std::uint64_t session_id,
                                     const pb::RecallAcknowledgement& acknowledgement) {
  silent_sessions_.erase(session_id);
  const auto awaited_ids = awaited_sessions_.find(acknowledgement.recall_id());
  if (awaited_ids == awaited_sessions_.end()) return;
  awaited_ids->second.erase(session_id);
  if (awaited_ids->second.empty()) acknowledged_.notify_all();
}

Task<> MoveAnnouncer::remove_expired_watches() {
  while (true) {
    co_await sleep_for(loop_, kWatchDuration / 4);
    const MonotonicTime now = loop_.now();
    std::erase_if(watches_, [now](const auto& item) { return item.second.expiry_time <= now; });
  }
}

}  // namespace shoal
