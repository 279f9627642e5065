// The part of FileWatches that holds page permits; see server/leases/page_permit_manager.h.
#include <absl/cleanup/cleanup.h>

#include "client/cache/file_cache.h"
#include "client/cache/file_watches.h"
#include "client/cache/page_lease.h"
#include "client/session.h"

namespace shoal {
namespace {

// Otherwise a recall could remove a page before the faulting thread has run, and a writer would starve it.
constexpr Duration kMinPermitLifetime = 1ms;

}  // namespace

bool FileWatches::has_page_permit(InodeId inode_id, PageScope scope) const {
  const auto watch = watches_.find(inode_id);
  return watch != watches_.end() && watch->second->permit.granted_scope >= scope &&
         session_.get_loop().now() < watch->second->get_expiry_time();
}

Task<Status> FileWatches::acquire_page_permit(InodeId inode_id, PageScope scope) {
  EventLoop& loop = session_.get_loop();
  const MonotonicTime deadline = loop.now() + session_.router.get_request_timeout();
  while (!has_page_permit(inode_id, scope)) {
    if (!watches_.contains(inode_id)) co_return ErrorCode::kStaleHandle;
    if (loop.now() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "each page permit of inode {} ended before its grant arrived",
                           inode_id);
    const std::shared_ptr<Watch> watch = watches_.at(inode_id);
    if (const std::shared_ptr<Notifier> other_request = watch->permit.request_finished.lock()) {
      co_await other_request->wait();
    } else if (!try_derive_permit_from_lease(*watch)) {
      SHOAL_CO_TRY(co_await request_permit(watch, scope));
    }
  }
  co_return {};
}

// A change recalls the lease first, and replace_lease_with_watch then reports the permit to the owner.
bool FileWatches::try_derive_permit_from_lease(Watch& watch) {
  if (!try_apply_lease(watch, /*needs_permit=*/true)) return false;
  watch.permit.sequence = ++last_permit_sequence_;
  watch.permit.reported_scope = watch.permit.granted_scope = pb::PagePermit::ALL_PAGES;
  watch.expiry_time = {};  // The owner granted that term without the permit.
  watch.cache.lock()->extend_watch(watch.get_expiry_time());
  return true;
}

Task<Status> FileWatches::request_permit(std::shared_ptr<Watch> watch, PageScope scope) {
  Permit& permit = watch->permit;
  const auto finished = std::make_shared<Notifier>(session_.get_loop());
  permit.request_finished = finished;
  const absl::Cleanup finish = [&] {
    permit.requested_scope = pb::PagePermit::NO_PAGES;
    permit.request_finished.reset();
    finished->notify_all();
  };
  permit.sequence = ++last_permit_sequence_;
  permit.requested_scope = scope;
  permit.reported_scope = std::max(permit.reported_scope, scope);
  SHOAL_CO_TRY(co_await request_watch(watch, /*reads_content=*/false, scope));
  permit.granted_scope = std::max(permit.granted_scope, permit.requested_scope);
  permit.grant_time = session_.get_loop().now();
  co_return {};
}

void FileWatches::report_permit(const Watch& watch, pb::SetRequest& request) {
  if (watch.permit.reported_scope == pb::PagePermit::NO_PAGES) return;
  pb::PagePermit& permit = *request.mutable_watch_interest()->add_page_permits();
  permit.set_inode_id(watch.inode_id);
  permit.set_scope(watch.permit.reported_scope);
  permit.set_sequence(watch.permit.sequence);
}

void FileWatches::end_expired_permit(Watch& watch) const {
  if (session_.get_loop().now() >= watch.get_expiry_time())
    watch.permit.granted_scope = watch.permit.requested_scope = pb::PagePermit::NO_PAGES;
}

Task<> FileWatches::answer_permit_recall(pb::Recall& recall) {
  pb::RecallAcknowledgement& acknowledgement = *recall.mutable_acknowledgement();
  pb::PagePermit& recalled = *acknowledgement.mutable_page_permit();
  const auto watch = watches_.find(recalled.inode_id());
  const std::shared_ptr<FileCache> cache = watch == watches_.end() ? nullptr : watch->second->cache.lock();
  // The refusal of a writeback would lose stores.
  if (cache && !recall.is_for_writeback()) {
    const bool is_executed = co_await cache->is_executed();
    acknowledgement.set_is_executed(is_executed);
  }
  if (!acknowledgement.is_executed()) co_await release_permit(recalled);
}

Task<> FileWatches::release_permit(pb::PagePermit& recalled) {
  const InodeId inode_id = recalled.inode_id();
  const std::shared_ptr<Watch> watch = watches_.contains(inode_id) ? watches_.at(inode_id) : nullptr;
  if (!watch || watch->permit.sequence == 0) {
    recalled.set_scope(pb::PagePermit::NO_PAGES);
    recalled.set_sequence(last_permit_sequence_);
    co_return;
  }
  Permit& permit = watch->permit;
  EventLoop& loop = session_.get_loop();
  if (loop.now() < permit.grant_time + kMinPermitLifetime)
    co_await sleep_for(loop, permit.grant_time + kMinPermitLifetime - loop.now());
  // The leader grants a request that it has not recalled only after the change.
  const bool keeps_request =
      permit.requested_scope > recalled.scope() && permit.sequence > recalled.sequence();
  if (!keeps_request) permit.requested_scope = std::min(permit.requested_scope, recalled.scope());
  permit.granted_scope = std::min(permit.granted_scope, recalled.scope());
  recalled.set_sequence(keeps_request ? permit.sequence - 1 : permit.sequence);

  const std::shared_ptr<FileCache> cache = watch->cache.lock();
  if (cache && permit.reported_scope > recalled.scope()) {
    PageRanges pages(get_pages(0));
    // Beside a writable lease, the servers refuse every change that has no lease.
    if (const auto entry = session_.page_leases.find(inode_id); entry != session_.page_leases.end()) {
      const std::shared_ptr<PageLease> lease = entry->second.lock();
      if (lease->is_writable() || recalled.scope() == pb::PagePermit::LEASED_PAGES)
        pages -= lease->get_held_pages();
    }
    co_await cache->remove_pages(std::move(pages));
  }
  if (permit.sequence == recalled.sequence())
    permit.reported_scope = std::min(permit.reported_scope, recalled.scope());
}

}  // namespace shoal
