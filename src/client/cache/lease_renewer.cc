#include "client/cache/lease_renewer.h"

#include "protocol/file_cache_rules.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

// A client that ends earlier opens no connection to a follower.
constexpr Duration kAnnouncementDelay = 250ms;
// An exit must not wait for the end of an outage.
constexpr Duration kFlushTimeout = 500ms;

}  // namespace

pb::RenewLeases::Holder LeaseRenewer::make_renewal(SetId set_id) {
  pb::RenewLeases::Holder holder;
  holder.set_holder_id(session_id_);
  take_releases(set_id, *holder.mutable_releases());
  return holder;
}

Task<SetReply> LeaseRenewer::renew_leases(SetId set_id, pb::RenewLeases::Holder holder) {
  pb::SetRequest request;
  request.set_session_id(session_id_);
  *request.mutable_renew_leases()->add_holders() = std::move(holder);
  return router_.call_set(set_id, std::move(request));
}

void LeaseRenewer::queue_release(const pb::LeaseRelease& release, Duration delay) {
  releases_[router_.find_owner(get_slot(release.inode_id()))][release.inode_id()] = {
      release, router_.get_loop().now() + delay};
  if (release_task_.empty()) release_task_.spawn(send_overdue_releases());
}

bool LeaseRenewer::cancel_release(InodeId inode_id) {
  const auto queue = releases_.find(router_.find_owner(get_slot(inode_id)));
  return queue != releases_.end() && queue->second.erase(inode_id) != 0;
}

void LeaseRenewer::attach_releases(Slot slot, pb::SetRequest& mutation) {
  if (!releases_.empty()) take_releases(router_.find_owner(slot), *mutation.mutable_lease_releases());
}

void LeaseRenewer::take_releases(SetId set_id, ReleaseList& releases) {
  const auto queue = releases_.find(set_id);
  if (queue == releases_.end()) return;
  const MonotonicTime now = router_.get_loop().now();
  std::erase_if(queue->second, [&](const auto& item) {
    if (item.second.due_time > now || releases.size() == kMaxLeaseReleaseCount) return false;
    *releases.Add() = item.second.release;
    return true;
  });
}

bool LeaseRenewer::has_release_due_by(SetId set_id, MonotonicTime time) const {
  const auto queue = releases_.find(set_id);
  return queue != releases_.end() &&
         std::ranges::any_of(queue->second, [&](const auto& item) { return item.second.due_time <= time; });
}

Task<bool> LeaseRenewer::send_releases(SetId set_id, MonotonicTime max_due_time) {
  bool is_answered = true;
  while (is_answered && has_release_due_by(set_id, max_due_time)) {
    const SetReply reply = co_await renew_leases(set_id, make_renewal(set_id));
    is_answered = reply.get_code() == ErrorCode::kOk;
  }
  co_return is_answered;
}

Task<> LeaseRenewer::send_overdue_releases() {
  EventLoop& loop = router_.get_loop();
  while (!releases_.empty()) {
    co_await sleep_for(loop, kLeaseRenewalPeriod / 2);
    for (const auto& [set_id, queue] : releases_)
      tasks_.spawn(send_releases(set_id, loop.now() - kLeaseRenewalPeriod));
    std::erase_if(releases_, [](const auto& item) { return item.second.empty(); });
  }
}

Task<> LeaseRenewer::flush_releases() {
  EventLoop& loop = router_.get_loop();
  std::size_t pending_count = releases_.size();
  Notifier finished(loop);
  const auto flush_set = [&](SetId set_id) -> Task<> {
    co_await send_releases(set_id, loop.now());
    if (--pending_count == 0) finished.notify_all();
  };
  TaskScope calls;
  for (const auto& [set_id, queue] : releases_) calls.spawn(flush_set(set_id));
  if (pending_count != 0) co_await finished.wait_for(kFlushTimeout);
}

void LeaseRenewer::announce_session(SetId set_id, Duration period) {
  const MonotonicTime now = router_.get_loop().now();
  const auto [last_time, is_first] = announcement_times_.try_emplace(set_id, now);
  if (!is_first && now < last_time->second + period) return;
  last_time->second = now;
  tasks_.spawn(send_announcement(set_id));
}

Task<> LeaseRenewer::send_announcement(SetId set_id) {
  co_await sleep_for(router_.get_loop(), kAnnouncementDelay);
  const VolumeLayout& layout = router_.get_layout();
  const pb::ReplicaSet* replica_set = layout.find_set(set_id);
  if (replica_set == nullptr) co_return;
  pb::SetRequest request;
  request.set_volume_id(layout.get_volume_id());
  request.set_set_id(set_id);
  request.set_layout_version(layout.get_version());
  request.set_session_id(session_id_);
  request.mutable_ping();
  const Message message = encode_message(request);
  for (const pb::ServerEndpoint& server : replica_set->servers())
    transport_.send(server.address(), Channel::kDefault, Service::kSet, message);
}

void LeaseRenewer::contact_leader(SetId set_id) {
  pb::SetRequest request;
  request.mutable_ping();
  tasks_.spawn(router_.call_set(set_id, std::move(request)));
}

}  // namespace shoal
