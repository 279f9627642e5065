// The part of FileWatches that lets a proxy's lease on a file's attributes replace its watch.
#include "base/common/safety_rule.h"
#include "client/cache/file_cache.h"
#include "client/cache/file_watches.h"
#include "client/names/lookup.h"
#include "client/session.h"

namespace shoal {
namespace {

// This long before a cache would expire, its lease is renewed. If that takes too long, a watch is requested.
constexpr Duration kLeaseRenewalMargin = 400ms;
constexpr Duration kWatchRequestMargin = 150ms;
// An owner grants no lease for 1 s after a recall.
constexpr Duration kFirstLeaseRetryDelay = 1200ms;

}  // namespace

// The term of an owner's lease is too short to include kSizeGracePeriod.
std::shared_ptr<ReadLease> FileWatches::find_lease(InodeId inode_id) {
  std::shared_ptr<ReadLease> lease =
      session_.leases.find_valid_lease({.inode_id = inode_id, .operation = pb::SetRequest::kGetAttributes});
  return lease && lease->is_proxied ? lease : nullptr;
}

bool FileWatches::try_apply_lease(Watch& watch, bool needs_permit) {
  const std::shared_ptr<ReadLease> lease = find_lease(watch.inode_id);
  const std::shared_ptr<FileCache> cache = watch.cache.lock();
  if (!lease || !cache) return false;
  // A proxy does not wait for the removal of a silent holder's pages.
  if ((needs_permit || watch.permit.reported_scope != pb::PagePermit::NO_PAGES) &&
      get_page_removal_time(lease->reply.response.outcome().attributes().size()) != 0s) {
    watch.lease_request_time = MonotonicTime::max();
    return false;
  }
  const MonotonicTime now = session_.get_loop().now();
  const MonotonicTime expiry_time = lease->get_expiry_time() - kSizeGracePeriod;
  if (expiry_time <= now + kWatchRequestMargin + 2 * kRenewalCheckPeriod) return false;
  if (watch.lease.lease.lock() != lease || now >= watch.get_expiry_time()) {
    cache->add_attributes(session_.import_attributes(lease->reply.response.outcome().attributes()));
    // A change that precedes the lease may still wait for this cache, but only while the owner gets renewals.
    if (watch.expiry_time != MonotonicTime() && cache->has_unapplied_attributes()) return false;
  }
  end_expired_permit(watch);
  watch.lease = {lease};
  watch.lease_expiry_time = expiry_time;
  watch.renewal_time = expiry_time - kWatchRequestMargin;
  watch.lease_request_time = expiry_time - kLeaseRenewalMargin;
  watch.lease_retry_delay = kFirstLeaseRetryDelay;
  cache->extend_watch(watch.get_expiry_time());
  return true;
}

Task<> FileWatches::request_lease(std::shared_ptr<Watch> watch) {
  if (const LeaseRef lease{find_lease(watch->inode_id)}; !lease.lease.expired()) {
    co_await session_.leases.renew_lease(lease);
  } else {
    static_cast<void>(co_await fetch_attributes(session_, watch->inode_id));
  }
  try_apply_lease(*watch);
}

void FileWatches::maintain_lease(const std::shared_ptr<Watch>& watch) {
  const MonotonicTime now = session_.get_loop().now();
  try_apply_lease(*watch);
  if (now < watch->lease_request_time) return;
  if (now < watch->lease.get_expiry_time()) {
    // One request renews every lease of the session.
    if (lease_renewal_task_.empty()) lease_renewal_task_.spawn(request_lease(watch));
    return;
  }
  watch->lease_request_time = now + std::exchange(watch->lease_retry_delay, 2 * watch->lease_retry_delay);
  tasks_.spawn(request_lease(watch));
}

// A recall precedes its change, and a cache needs the attributes after it. A watch delivers those.
Task<> FileWatches::replace_lease_with_watch(LeaseKey key) {
  if (!key.name.empty() || !is_enforced(SafetyRule::kWatchBeforeLeaseEnds)) co_return;
  EventLoop& loop = session_.get_loop();
  const std::shared_ptr<Watch> watch = watches_.contains(key.inode_id) ? watches_.at(key.inode_id) : nullptr;
  while (watch && !watch->cache.expired() && loop.now() >= watch->lease.get_expiry_time() &&
         watch->lease_expiry_time != MonotonicTime() &&
         loop.now() < watch->lease_expiry_time + kInheritedShortWatchTerm) {
    watch->lease_request_time = loop.now() + kFirstLeaseRetryDelay;
    if (loop.now() < watch->expiry_time) {
      watch->lease_expiry_time = {};
      watch->renewal_time = std::min(watch->renewal_time, watch->expiry_time - 3 * kRenewalCheckPeriod);
      watch->cache.lock()->extend_watch(watch->expiry_time);
      break;
    }
    static_cast<void>(co_await request_watch(watch, /*reads_content=*/false));
    if (loop.now() >= watch->expiry_time && !watch->cache.expired())
      co_await sleep_for(loop, kRenewalCheckPeriod);
  }
  if (abandoned_ids_.contains(key.inode_id)) co_await sleep_for(loop, kLongWatchTerm);
}

}  // namespace shoal
