// The part of FileWatches that renews watches in the background.
#include "base/common/safety_rule.h"
#include "client/cache/file_cache.h"
#include "client/cache/file_watches.h"
#include "client/session.h"
#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

// Of the requests for single watches, to one set.
constexpr int kMaxConcurrentRequestCount = 128;
// A heartbeat may wait behind one batch.
constexpr std::size_t kBatchWatchCount = 1024;
static_assert(kBatchWatchCount <= kMaxBatchItemCount);
// With a longer round trip, a logged watch expires between two renewals.
constexpr Duration kMaxUsefulRoundTrip = kLongWatchTerm - kSizeGracePeriod - kLeaseRenewalPeriod;
constexpr Duration kMinBackoff = 2s;
constexpr Duration kMaxBackoff = 16s;

}  // namespace

// The first late answer causes no delay, since a pause of either side explains it.
void FileWatches::record_round_trip(Watch& watch, MonotonicTime send_time) const {
  const MonotonicTime now = session_.get_loop().now();
  if (now - send_time <= kMaxUsefulRoundTrip) return;
  if (send_time >= watch.backoff_end_time + kMaxBackoff) watch.next_backoff = {};
  const Duration backoff =
      std::exchange(watch.next_backoff, std::clamp(2 * watch.next_backoff, kMinBackoff, kMaxBackoff));
  watch.backoff_end_time = now + backoff / 2;
  if (backoff == 0s) return;
  // The jitter is the session's, so that its watches still share their requests.
  const Duration phase(session_.id % kMaxBackoff.count());
  watch.backoff_end_time += backoff - (watch.backoff_end_time.time_since_epoch() + phase) % backoff;
}

// The holder of a write lease loses it if it is silent.
bool FileWatches::is_backing_off(const Watch& watch, MonotonicTime now) {
  return now < watch.backoff_end_time && now >= watch.expiry_time && watch.grant.write_sequence == 0;
}

// A watch becomes logged only if its second request follows the first soon. So recent grants go first.
void FileWatches::queue_request(const std::shared_ptr<Watch>& watch) {
  RequestQueue& queue = request_queues_[session_.router.find_owner(get_slot(watch->inode_id))];
  const bool has_recent_grant = session_.get_loop().now() < watch->grant.send_time + kLongWatchTerm;
  queue.watches.insert(has_recent_grant ? queue.watches.begin() : queue.watches.end(), watch);
  watch->is_renewing = true;
  if (queue.worker_count < kMaxConcurrentRequestCount) tasks_.spawn(send_queued_requests(queue));
}

Task<> FileWatches::send_queued_requests(RequestQueue& queue) {
  ++queue.worker_count;
  while (!queue.watches.empty()) {
    const std::shared_ptr<Watch> watch = std::move(queue.watches.front());
    queue.watches.pop_front();
    if (watch->cache.expired() || !watch->is_renewing) continue;
    const MonotonicTime send_time = session_.get_loop().now();
    static_cast<void>(co_await request_watch(watch, /*reads_content=*/false));
    record_round_trip(*watch, send_time);
    watch->is_renewing = false;
  }
  --queue.worker_count;
}

Task<> FileWatches::repeat_requests(WatchList watches) {
  for (std::size_t index = 0; index < watches.size(); index += kBatchWatchCount)
    co_await request_batch(
        std::span(watches).subspan(index, std::min(kBatchWatchCount, watches.size() - index)));
}

Task<> FileWatches::request_batch(std::span<const std::shared_ptr<Watch>> watches) {
  std::multimap<Slot, std::shared_ptr<Watch>> batch;
  for (const std::shared_ptr<Watch>& watch : watches) {
    if (!watch->cache.expired()) batch.emplace(get_slot(watch->inode_id), watch);
  }
  pb::SetRequest request;
  request.set_session_id(session_.id);
  const auto add_inode = [](pb::SetRequest& owner_request, const std::shared_ptr<Watch>& watch) {
    owner_request.mutable_get_many_attributes()->add_inode_ids(watch->inode_id);
    owner_request.mutable_watch_interest()->add_sequences(watch->grant.sequence);
    report_permit(*watch, owner_request);
  };
  const std::uint64_t last_reported_sequence = last_permit_sequence_;
  const Result<std::vector<SetReply>> replies =
      co_await session_.router.call_item_owners(batch, request, add_inode);
  absl::flat_hash_map<InodeId, std::pair<const SetReply*, const pb::Attributes*>> grants;
  for (const SetReply& reply : replies ? std::span(*replies) : std::span<const SetReply>()) {
    for (const pb::Attributes& attributes : reply.response.many_attributes())
      grants[attributes.inode_id()] = {&reply, &attributes};
  }
  // The replies omit the inodes that are locked, or have a large ACL or no record.
  for (const auto& [slot, watch] : batch) {
    const auto grant = grants.find(watch->inode_id);
    if (grant == grants.end() || watch->permit.sequence > last_reported_sequence) {
      queue_request(watch);
      continue;
    }
    const auto [reply, attributes] = grant->second;
    record_round_trip(*watch, reply->send_time);
    apply_grant(watch, session_.import_attributes(*attributes), reply->send_time,
                reply->response.outcome().watch_epoch());
  }
}

// The owner may have forgotten a watch that has expired here, so no renewal extends it.
void FileWatches::apply_renewal(const WatchList& watches, const pb::WatchRenewal& renewal,
                                MonotonicTime send_time) {
  const absl::flat_hash_set<InodeId> outdated_ids(renewal.outdated_inode_ids().begin(),
                                                  renewal.outdated_inode_ids().end());
  const MonotonicTime now = session_.get_loop().now();
  std::map<SetId, WatchList> watches_by_set;
  for (const std::shared_ptr<Watch>& watch : watches) {
    if (watch->cache.expired()) continue;
    if (renewal.epoch() != 0 &&
        (watch->grant.epoch == renewal.epoch() || !is_enforced(SafetyRule::kCheckWatchEpoch)) &&
        !outdated_ids.contains(watch->inode_id) && now < watch->expiry_time) {
      apply_grant(watch, std::nullopt, send_time, renewal.epoch());
      continue;
    }
    record_round_trip(*watch, send_time);
    if (is_backing_off(*watch, now)) {
      watch->is_renewing = false;
    } else {
      watches_by_set[session_.router.find_owner(get_slot(watch->inode_id))].push_back(watch);
    }
  }
  for (auto& [owner_id, set_watches] : watches_by_set) tasks_.spawn(repeat_requests(std::move(set_watches)));
}

// It includes the watches that are not due, unless a proxy's lease has replaced them.
void FileWatches::renew_logged_watches() {
  const MonotonicTime now = session_.get_loop().now();
  std::map<SetId, WatchList> watches_by_set;
  for (const auto& [inode_id, watch] : watches_) {
    const bool is_in_use =
        now >= watch->renewal_time || (now >= watch->lease_expiry_time && now < watch->expiry_time);
    if (watch->grant.epoch != 0 && is_in_use && !is_backing_off(*watch, now) &&
        !std::exchange(watch->is_renewing, true))
      watches_by_set[session_.router.find_owner(get_slot(inode_id))].push_back(watch);
  }
  std::map<SetId, HeartbeatSender::Handler> handlers;
  for (auto& [set_id, watches] : watches_by_set)
    handlers[set_id] = std::bind_front(&FileWatches::apply_renewal, this, std::move(watches));
  session_.heartbeats.start_renewals(std::move(handlers));
}

Task<> FileWatches::renew_periodically() {
  while (!watches_.empty()) {
    co_await sleep_for(session_.get_loop(), kRenewalCheckPeriod);
    const MonotonicTime now = session_.get_loop().now();
    WatchList due_watches;
    for (const auto& [inode_id, watch] : watches_) {
      if (now >= std::min(watch->renewal_time, watch->lease_request_time)) due_watches.push_back(watch);
    }
    bool is_renewal_due = session_.heartbeats.take_due_heartbeat();
    for (const std::shared_ptr<Watch>& watch : due_watches) {
      maintain_lease(watch);
      if (now < watch->renewal_time || watch->is_renewing || is_backing_off(*watch, now)) continue;
      if (watch->grant.epoch != 0) {
        is_renewal_due = true;
      } else {
        queue_request(watch);
      }
    }
    if (is_renewal_due) renew_logged_watches();
  }
}

}  // namespace shoal
