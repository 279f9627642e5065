#include "client/cache/file_watches.h"

#include <absl/cleanup/cleanup.h>

#include "client/cache/file_cache.h"
#include "client/cache/page_lease.h"
#include "client/session.h"
#include "protocol/file_lock_rules.h"
#include "protocol/omitted_acl.h"
#include "protocol/protocol_limits.h"
#include "routing/chunk_content.h"

namespace shoal {
namespace {

constexpr Duration kListingAge = 2s;
// After this many grants that have expired on arrival, a watch is listed at once.
constexpr int kMaxLateGrantCount = 2;
constexpr std::size_t kUnusedGrantCapacity = 1024;

}  // namespace

FileWatches::FileWatches(Session& session)
    : session_(session),
      unused_grants_(kUnusedGrantCapacity),
      recalls_(session.leases.recall_hooks, std::bind_front(&FileWatches::replace_lease_with_watch, this)) {}

void FileWatches::add_interest(pb::SetRequest& mutation) {
  const InodeId inode_id = find_written_inode(mutation);
  // No server notifies a session of its own change.
  if (watches_creations_ && inode_id != 0) unused_grants_[inode_id].reset();
  if (!watches_creations_ || !mutation.has_execute()) return;
  mutation.mutable_watch_interest();
  mutation.set_session_id(session_.id);
}

void FileWatches::record_creation(const pb::Outcome& outcome, MonotonicTime send_time) {
  const InodeId inode_id = outcome.attributes().inode_id();
  if (outcome.has_deferred_watchers() && session_.page_leases.contains(inode_id))
    session_.page_leases.at(inode_id).lock()->count_deferred_notification();
  if (!outcome.is_watched()) return;
  // A notification can overtake the grant, and has then ended it.
  if (watches_creations_ && send_time > unwatched_change_time_ && unused_grants_.find(inode_id) == nullptr &&
      !watches_.contains(inode_id))
    unused_grants_[inode_id] = Grant{session_.import_attributes(outcome.attributes()), send_time};
}

Task<Status> FileWatches::start_watch(InodeId inode_id, std::weak_ptr<FileCache> cache,
                                      WatchOptions options) {
  const MonotonicTime now = session_.get_loop().now();
  if (!watches_.contains(inode_id))
    watches_[inode_id] = std::make_shared<Watch>(Watch{.inode_id = inode_id,
                                                       .cache = std::move(cache),
                                                       .start_time = now,
                                                       .renewal_time = now + kShortWatchTerm});
  const std::shared_ptr<Watch> watch = watches_[inode_id];
  if (renewal_task_.empty()) renewal_task_.spawn(renew_periodically());
  if (std::optional<Grant>* recorded = unused_grants_.find(inode_id)) {
    const std::optional<Grant> grant = std::exchange(*recorded, std::nullopt);
    if (grant && now < grant->send_time + kShortWatchTerm - 2 * kRenewalCheckPeriod)
      apply_grant(watch, grant->attributes, grant->send_time, /*is_long=*/false);
  }
  if (const std::shared_ptr<Notifier> other_start = watch->start_finished.lock();
      other_start && now >= watch->get_expiry_time())
    co_await other_start->wait_for(kShortWatchTerm);
  if (session_.get_loop().now() < watch->get_expiry_time()) co_return {};
  const auto finished = std::make_shared<Notifier>(session_.get_loop());
  watch->start_finished = finished;
  const absl::Cleanup notify_waiters = [&] { finished->notify_all(); };
  if (!try_apply_lease(*watch) && session_.leases.find_shared_attributes(inode_id) != nullptr)
    co_await request_lease(watch);
  for (int index = 0; session_.get_loop().now() >= watch->get_expiry_time(); ++index) {
    if (session_.get_loop().now() - now >= session_.router.get_request_timeout())
      co_return make_error(ErrorCode::kTimeout, "each watch of inode {} expired before its grant arrived",
                           inode_id);
    if (index == kMaxLateGrantCount && !watch->is_listed) co_await set_listed(watch, true);
    SHOAL_CO_TRY(co_await request_watch(watch, options.reads_content));
    if (watch->cache.expired()) break;  // The watch was stopped.
  }
  co_return {};
}

void FileWatches::stop_watch(InodeId inode_id) {
  const auto watch = watches_.extract(inode_id);
  if (!watch) return;
  watch.mapped()->cache.reset();
  if (!watch.mapped()->is_long && session_.get_loop().now() < watch.mapped()->expiry_time)
    unused_grants_[inode_id] = Grant{.send_time = watch.mapped()->expiry_time - kShortWatchTerm};
  if (watch.mapped()->is_listed) session_.start_cleanup(set_listed(watch.mapped(), false));
}

void FileWatches::abandon_watches() {
  for (const auto& [inode_id, watch] : std::exchange(watches_, {})) {
    abandoned_ids_.insert(inode_id);
    watch->cache.reset();
  }
}

Task<> FileWatches::set_listed(std::shared_ptr<Watch> watch, bool is_listed) {
  watch->is_listed = is_listed;
  pb::SetRequest request;
  request.mutable_list_watcher()->set_inode_id(watch->inode_id);
  request.mutable_list_watcher()->set_is_listed(is_listed);
  const SetReply reply = co_await session_.call_mutation(get_slot(watch->inode_id), std::move(request));
  if (reply.get_status()) watch->is_long = is_listed;
}

Task<Status> FileWatches::request_watch(std::shared_ptr<Watch> watch, bool reads_content,
                                        PageScope requested_scope) {
  const bool is_long = watch->is_long;
  const std::uint64_t permit_sequence = watch->permit.sequence;
  pb::SetRequest request;
  request.mutable_read_chunk()->set_inode_id(watch->inode_id);
  request.mutable_read_chunk()->set_length(reads_content ? WatchOptions::kMaxContentSize : 0);
  request.set_session_id(session_.id);
  request.mutable_watch_interest()->set_is_long(is_long);
  request.mutable_watch_interest()->set_requested_scope(requested_scope);
  report_permit(*watch, request);
  const SetReply reply = co_await session_.router.call_slot(get_slot(watch->inode_id), std::move(request));
  const MonotonicTime send_time = reply.send_time;
  if (!reply.get_status()) {
    // The renewals continue while a permit request waits for a change.
    if (requested_scope == pb::PagePermit::NO_PAGES)
      watch->start_time = watch->renewal_time = session_.get_loop().now() + kLongWatchTerm;
    co_return reply.get_status();
  }
  const pb::Attributes& attributes = reply.response.outcome().attributes();
  watch->is_long |= attributes.has_unlisted_watchers();
  const std::shared_ptr<FileCache> cache = watch->cache.lock();
  if (!cache || permit_sequence != watch->permit.sequence) co_return {};
  if (reads_content && attributes.size() <= WatchOptions::kMaxContentSize &&
      !attributes.has_writable_pages() && !attributes.is_suspect()) {
    cache->add_content(session_.import_attributes(attributes).version,
                       assemble_chunk_content(reply, {0, static_cast<std::uint32_t>(attributes.size())}));
  }
  apply_grant(watch, session_.import_attributes(attributes), send_time, is_long);
  co_return {};
}

void FileWatches::apply_grant(const std::shared_ptr<Watch>& watch,
                              const std::optional<Attributes>& attributes, MonotonicTime send_time,
                              bool is_long) {
  end_expired_permit(*watch);
  // Long watches are due at multiples of their period, so that they share requests.
  constexpr Duration kLongPeriod = kLongWatchTerm / 2;
  watch->renewal_time = send_time + (is_long ? kLongPeriod - send_time.time_since_epoch() % kLongPeriod
                                             : 2 * kRenewalCheckPeriod);
  watch->expiry_time = std::max(watch->expiry_time,
                                send_time + (is_long ? kLongWatchTerm - kSizeGracePeriod : kShortWatchTerm));
  watch->is_renewing = false;
  const std::shared_ptr<FileCache> cache = watch->cache.lock();
  if (!cache) return;
  cache->extend_watch(watch->get_expiry_time());
  if (!attributes) return;
  watch->access_acl = attributes->access_acl;
  watch->acl_version = attributes->version;
  cache->add_attributes(*attributes);
}

Task<> FileWatches::renew_watch(std::shared_ptr<Watch> watch) {
  if (watch->cache.expired()) co_return;
  if (!watch->is_long && !watch->is_listed && session_.get_loop().now() - watch->start_time >= kListingAge) {
    tasks_.spawn(set_listed(watch, true));
  }
  static_cast<void>(co_await request_watch(watch, /*reads_content=*/false));
  watch->is_renewing = false;
}

Task<> FileWatches::renew_batch(std::multimap<Slot, std::shared_ptr<Watch>> batch) {
  pb::SetRequest request;
  request.set_session_id(session_.id);
  request.mutable_watch_interest()->set_is_long(true);
  const auto add_inode = [](pb::SetRequest& owner_request, const std::shared_ptr<Watch>& watch) {
    owner_request.mutable_get_many_attributes()->add_inode_ids(watch->inode_id);
    report_permit(*watch, owner_request);
  };
  const std::uint64_t last_reported_sequence = last_permit_sequence_;
  const MonotonicTime send_time = session_.get_loop().now();
  const Result<std::vector<SetReply>> replies =
      co_await session_.router.call_item_owners(batch, request, add_inode);
  absl::flat_hash_map<InodeId, Attributes> granted;
  for (const SetReply& reply : replies ? std::span(*replies) : std::span<const SetReply>()) {
    for (const pb::Attributes& attributes : reply.response.many_attributes())
      granted[attributes.inode_id()] = session_.import_attributes(attributes);
  }
  // The replies omit the inodes that are locked.
  for (const auto& [slot, watch] : batch) {
    const auto grant = granted.find(watch->inode_id);
    const bool is_acl_omitted = grant != granted.end() && grant->second.access_acl == kOmittedAcl;
    if (grant == granted.end() || watch->permit.sequence > last_reported_sequence ||
        (is_acl_omitted && grant->second.version != watch->acl_version)) {
      tasks_.spawn(renew_watch(watch));
      continue;
    }
    if (is_acl_omitted) grant->second.access_acl = watch->access_acl;
    apply_grant(watch, grant->second, send_time, /*is_long=*/true);
  }
}

Task<> FileWatches::renew_periodically() {
  while (!watches_.empty()) {
    co_await sleep_for(session_.get_loop(), kRenewalCheckPeriod);
    const MonotonicTime now = session_.get_loop().now();
    std::map<SetId, std::multimap<Slot, std::shared_ptr<Watch>>> batches;
    std::vector<std::shared_ptr<Watch>> due_watches;
    for (const auto& [inode_id, watch] : watches_) {
      if (now >= std::min(watch->renewal_time, watch->lease_request_time)) due_watches.push_back(watch);
    }
    std::vector<std::shared_ptr<Watch>> short_watches;
    for (const std::shared_ptr<Watch>& watch : due_watches) {
      const InodeId inode_id = watch->inode_id;
      maintain_lease(watch);
      if (watch->is_renewing || now < watch->renewal_time) continue;
      if (watch->is_long) {
        auto& batch = batches[session_.layout.get_slot_map().find_owner(get_slot(inode_id)).set_id];
        if (std::ssize(batch) == kMaxBatchItemCount) continue;
        batch.emplace(get_slot(inode_id), watch);
      } else {
        short_watches.push_back(watch);
      }
      watch->is_renewing = true;
    }
    for (std::shared_ptr<Watch>& watch : short_watches) tasks_.spawn(renew_watch(std::move(watch)));
    for (auto& [set_id, batch] : batches) tasks_.spawn(renew_batch(std::move(batch)));
  }
}

void FileWatches::handle_change(const pb::Recall& change) {
  // The leader repeats a notification for as long as the cache takes to apply it.
  if (!abandoned_ids_.contains(change.inode_id()) &&
      running_notification_ids_.insert(change.acknowledgement().recall_id()).second)
    tasks_.spawn(apply_change(change));
}

Task<> FileWatches::apply_change(pb::Recall change) {
  const auto watch = watches_.find(change.inode_id());
  if (change.acknowledgement().has_page_permit()) {
    co_await release_permit(*change.mutable_acknowledgement()->mutable_page_permit());
  } else if (const std::shared_ptr<FileCache> cache =
                 watch == watches_.end() ? nullptr : watch->second->cache.lock()) {
    change.mutable_acknowledgement()->clear_ended_grant_id();
    cache->add_attributes(session_.import_attributes(change.changed_attributes()));
    const bool is_applied = co_await cache->try_wait_until_applied();
    change.mutable_acknowledgement()->set_is_deferred(!is_applied);
  } else {
    unused_grants_[change.inode_id()].reset();
    unwatched_change_time_ = session_.get_loop().now();
  }
  running_notification_ids_.erase(change.acknowledgement().recall_id());
  pb::SetRequest request;
  request.set_session_id(session_.id);
  *request.mutable_acknowledge_recall() = change.acknowledgement();
  session_.send_cleanup(get_slot(change.inode_id()), std::move(request));
}

}  // namespace shoal
