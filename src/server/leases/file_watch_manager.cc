#include "server/leases/file_watch_manager.h"

#include "base/common/safety_rule.h"
#include "protocol/file_cache_rules.h"
#include "protocol/file_lock_rules.h"
#include "protocol/inode_version.h"
#include "rpc/message_codec.h"
#include "server/admission/request_deadlines.h"
#include "server/service/clock_error.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

// A short watch is renewed late when a host is busy. The leader that granted it can afford to keep it longer.
constexpr Duration kShortWatchRetention = 1500ms;
constexpr Duration kPushRepeatPeriod = 100ms;
// The appends within this period, times the number of watchers, share a notification. That bounds the rate of
// pushes for a log that many mounts write.
constexpr Duration kBatchPeriodPerWatcher = 50us;
constexpr std::size_t kMinBatchedWatcherCount = 4;

bool creates_file(const pb::SetRequest& request) {
  return std::ranges::any_of(request.execute().steps(), [](const pb::Step& step) {
    return S_ISREG(step.create_entry().inode().mode()) || S_ISREG(step.create_inode().inode().mode());
  });
}

// The start of a writable page lease counts, because no watcher may keep unleased pages after it.
bool changes_content(const pb::SetRequest& request) {
  return request.change_page_lease().action() == pb::ChangePageLease::START_WRITABLE ||
         request.change_page_lease().action() == pb::ChangePageLease::NOTIFY_WATCHERS ||
         (find_written_inode(request) != 0 && !request.has_reserve_chunks());
}

}  // namespace

FileWatchManager::FileWatchManager(LeaderContext& context, Transport& transport)
    : context_(context), transport_(transport), last_grant_id_(context.loop.generate_random()) {
  handle_applied_command();
  tasks_.spawn(remove_expired_watches());
}

void FileWatchManager::handle_applied_command() {
  const SlotSet& slots = context_.state.get_owned_slots();
  if (slots == owned_slots_) return;
  SlotSet foreign_slots;
  std::uint32_t begin = 0;
  for (const Interval& interval : owned_slots_.get_intervals())
    foreign_slots.add({std::exchange(begin, interval.end), interval.begin});
  foreign_slots.add({begin, kSlotCount});
  takeovers_.push_front({slots.intersect(foreign_slots), context_.loop.now()});
  const auto is_foreign = [&](InodeId inode_id) { return !slots.contains(get_slot(inode_id)); };
  std::erase_if(created_ids_, is_foreign);
  extensions_.remove_files_if(is_foreign);
  owned_slots_ = slots;
}

void FileWatchManager::add_watch(InodeId inode_id, const pb::SetRequest& request,
                                 ConnectionId connection_id) {
  const pb::WatchInterest& interest = request.watch_interest();
  const std::pair key(inode_id, request.session_id());
  const Duration retention = interest.is_long() ? add_clock_error(kLongWatchTerm) : kShortWatchRetention;
  watches_[key] = {connection_id, std::max(context_.loop.now() + retention, watches_[key].expiry_time),
                   ++last_grant_id_};
}

void FileWatchManager::grant_watches(const pb::SetRequest& request, ConnectionId connection_id) {
  for (const InodeId inode_id : request.get_many_attributes().inode_ids())
    add_watch(inode_id, request, connection_id);
  if (!request.has_read_chunk()) return;
  const InodeId inode_id = request.read_chunk().inode_id();
  add_watch(inode_id, request, connection_id);
  if (const Result<pb::Inode> inode = get_inode(context_.state, inode_id))
    track_extensions(inode->attributes(), request.session_id());
}

// Another watcher's write may have passed prepare_mutation already.
void FileWatchManager::track_extensions(const pb::Attributes& attributes, std::uint64_t watcher_id) {
  const InodeId inode_id = attributes.inode_id();
  if (!extensions_.has_file(inode_id) && !find_granted_watches(inode_id, watcher_id, 1).empty())
    extensions_.add_file(inode_id, attributes.size());
}

bool FileWatchManager::may_have_inherited_short_watches() const {
  return !takeovers_.empty() &&
         context_.loop.now() < takeovers_.front().time + add_clock_error(kInheritedShortWatchTerm);
}

void FileWatchManager::prepare_mutation(pb::SetRequest& request) {
  const InodeId inode_id = find_written_inode(request);
  if (inode_id == 0 || extensions_.has_file(inode_id) ||
      find_watches(inode_id, request.retry_id().session_id(), 1).empty() ||
      !context_.state.check_ownership(request))
    return;
  if (const Result<pb::Inode> inode = get_inode(context_.state, inode_id))
    extensions_.add_file(inode_id, inode->attributes().size());
}

bool FileWatchManager::finish_mutation(const pb::SetRequest& request, ConnectionId connection_id,
                                       pb::Outcome& outcome) {
  const InodeId inode_id = outcome.attributes().inode_id();
  if (get_error_code(outcome) == ErrorCode::kBusy && extensions_.is_range_skipped(request.append()))
    set_status(outcome, ErrorCode::kExists);
  if (get_error_code(outcome) != ErrorCode::kOk) return false;
  extensions_.record_change(request, outcome);
  if (creates_file(request)) {
    // Other sessions may have used the file since a repeated request created it.
    if (outcome.is_repeated()) return false;
    if (request.has_watch_interest()) add_watch(inode_id, request, connection_id);
    outcome.set_is_watched(true);
    if (may_have_inherited_short_watches()) created_ids_.insert(inode_id);
  }
  return changes_content(request) && !find_watches(inode_id, request.retry_id().session_id(), 1).empty();
}

FileWatchManager::ExpiryTimes FileWatchManager::find_granted_watches(InodeId inode_id,
                                                                     std::optional<std::uint64_t> session_id,
                                                                     std::size_t max_count) {
  ExpiryTimes watchers;
  for (auto watch = watches_.lower_bound(std::pair<InodeId, std::uint64_t>(inode_id, 0));
       watch != watches_.end() && watch->first.first == inode_id && watchers.size() < max_count; ++watch) {
    if (watch->first.second != session_id && watch->second.expiry_time > context_.loop.now())
      watchers[watch->first.second] = watch->second.expiry_time;
  }
  return watchers;
}

FileWatchManager::ExpiryTimes FileWatchManager::find_watches(InodeId inode_id,
                                                             std::optional<std::uint64_t> session_id,
                                                             std::size_t max_granted_count) {
  ExpiryTimes watchers = find_granted_watches(inode_id, session_id, max_granted_count);
  for (const auto& [watcher_id, expiry_time] : find_inherited_watches(inode_id, session_id))
    watchers[watcher_id] = std::max(watchers[watcher_id], expiry_time);
  return watchers;
}

const FileWatchManager::Watch* FileWatchManager::find_valid_watch(InodeId inode_id,
                                                                  std::uint64_t session_id) const {
  const auto watch = watches_.find(std::pair(inode_id, session_id));
  return watch != watches_.end() && watch->second.expiry_time > context_.loop.now() ? &watch->second
                                                                                    : nullptr;
}

FileWatchManager::ExpiryTimes FileWatchManager::find_inherited_watches(
    InodeId inode_id, std::optional<std::uint64_t> session_id) {
  ExpiryTimes watchers;
  const auto takeover = std::ranges::find_if(
      takeovers_, [&](const Takeover& candidate) { return candidate.slots.contains(get_slot(inode_id)); });
  if (takeover == takeovers_.end() || !is_enforced(SafetyRule::kWaitOutPreviousWatches)) return watchers;
  const auto add_inherited_watch = [&](std::uint64_t watcher_id, Duration term) {
    const MonotonicTime expiry_time = takeover->time + add_clock_error(term);
    if (watcher_id != session_id && expiry_time > context_.loop.now())
      watchers[watcher_id] = std::max(watchers[watcher_id], expiry_time);
  };
  if (!created_ids_.contains(inode_id)) add_inherited_watch(0, kInheritedShortWatchTerm);
  if (const Result<pb::Inode> inode = get_inode(context_.state, inode_id)) {
    if (inode->attributes().has_unlisted_watchers()) add_inherited_watch(0, kLongWatchTerm);
    for (const pb::Watcher& watcher : inode->watchers())
      add_inherited_watch(watcher.session_id(), kLongWatchTerm);
  }
  return watchers;
}

void FileWatchManager::push_change(const pb::Attributes& attributes, std::uint64_t notification_id,
                                   const ExpiryTimes& watchers) {
  pb::Recall message;
  message.set_inode_id(attributes.inode_id());
  *message.mutable_changed_attributes() = attributes;
  pb::RecallAcknowledgement& acknowledgement = *message.mutable_acknowledgement();
  acknowledgement.set_recall_id(notification_id);
  acknowledgement.set_watched_inode_id(attributes.inode_id());
  for (const auto& [session_id, expiry_time] : watchers) {
    const auto watch = watches_.find(std::pair(attributes.inode_id(), session_id));
    if (watch == watches_.end()) continue;
    message.set_session_id(session_id);
    acknowledgement.set_ended_grant_id(watch->second.grant_id);
    transport_.push(watch->second.connection_id, Service::kClient, encode_message(message));
  }
}

// A renewal delivers the new attributes, but also keeps the watcher's old pages in use until it has applied
// them. A session that was not known at the change may be renewing a former leader's watch.
void FileWatchManager::update_pending_watchers(Notification& notification) {
  ExpiryTimes& pending = notification.pending;
  for (const auto& [session_id, expiry_time] :
       find_granted_watches(notification.attributes.inode_id(), notification.writer_id)) {
    if (pending.contains(session_id) ||
        (pending.contains(0) && !notification.acknowledged_ids.contains(session_id)))
      pending[session_id] = std::max(pending[session_id], expiry_time);
  }
  const MonotonicTime now = context_.loop.now();
  std::erase_if(pending, [&](const auto& watcher) { return watcher.second <= now; });
}

Task<> FileWatchManager::send_notification(std::shared_ptr<Notification> notification) {
  const std::uint64_t notification_id = context_.loop.generate_random();
  notifications_[notification_id] = notification;
  ExpiryTimes& pending = notification->pending;
  pending = find_watches(notification->attributes.inode_id(), notification->writer_id);
  notification->is_sent = true;
  for (MonotonicTime push_time = context_.loop.now();;) {
    const MonotonicTime now = context_.loop.now();
    update_pending_watchers(*notification);
    notification->changed.notify_all();
    if (pending.empty() || now >= notification->deadline) break;
    if (now >= push_time) {
      push_change(notification->attributes, notification_id, pending);
      push_time = now + kPushRepeatPeriod;
    }
    const MonotonicTime expiry_time =
        std::ranges::max_element(pending, {}, &ExpiryTimes::value_type::second)->second;
    co_await notification->changed.wait_for(std::min(expiry_time, push_time) - now);
  }
  notifications_.erase(notification_id);
}

Task<> FileWatchManager::send_batch(BatchKey key) {
  const std::ptrdiff_t watcher_count = std::ssize(find_granted_watches(key.first, std::nullopt));
  co_await sleep_for(context_.loop, watcher_count * kBatchPeriodPerWatcher);
  std::shared_ptr<Notification> notification = std::move(unsent_batches_.extract(key).mapped());
  co_await send_notification(std::move(notification));
}

std::shared_ptr<FileWatchManager::Notification> FileWatchManager::start_notification(
    const pb::SetRequest& request, const pb::Attributes& attributes) {
  const std::uint64_t session_id = request.retry_id().session_id();
  const BatchKey key(attributes.inode_id(), attributes.has_writable_pages());
  if (const auto batch = unsent_batches_.find(key); batch != unsent_batches_.end() && request.has_append()) {
    Notification& shared = *batch->second;
    if (get_inode_version(attributes) >= get_inode_version(shared.attributes)) shared.attributes = attributes;
    if (shared.writer_id != session_id) shared.writer_id.reset();
    shared.deadline = std::max(shared.deadline, get_deadline(request));
    return batch->second;
  }
  auto notification = std::make_shared<Notification>(context_.loop);
  notification->attributes = attributes;
  notification->writer_id = session_id;
  notification->deadline = get_deadline(request);
  if (request.has_append() && find_granted_watches(key.first, session_id, kMinBatchedWatcherCount).size() ==
                                  kMinBatchedWatcherCount) {
    unsent_batches_[key] = notification;
    tasks_.spawn(send_batch(key));
  } else {
    tasks_.spawn(send_notification(notification));
  }
  return notification;
}

Task<> FileWatchManager::notify_watchers(const pb::SetRequest& request, pb::Outcome& outcome) {
  const std::uint64_t session_id = request.retry_id().session_id();
  const std::shared_ptr<Notification> notification = start_notification(request, outcome.attributes());
  Status status;
  while (status && !notification->is_finished_for(session_id)) {
    if (context_.loop.now() >= get_deadline(request)) {
      status = ErrorCode::kTimeout;
      break;
    }
    co_await notification->changed.wait();
    status = context_.state.check_ownership(request);
  }
  outcome.set_has_deferred_watchers(notification->has_deferred_watchers);
  if (status) co_return;
  outcome.Clear();
  set_status(outcome, status);
}

void FileWatchManager::acknowledge_change(const pb::SetRequest& request) {
  const pb::RecallAcknowledgement& acknowledgement = request.acknowledge_recall();
  const auto watch = watches_.find(std::pair(acknowledgement.watched_inode_id(), request.session_id()));
  if (watch != watches_.end() && watch->second.grant_id == acknowledgement.ended_grant_id())
    watches_.erase(watch);
  const auto notification = notifications_.find(acknowledgement.recall_id());
  if (notification == notifications_.end()) return;
  notification->second->acknowledged_ids.insert(request.session_id());
  if (notification->second->pending.erase(request.session_id()) != 0)
    notification->second->has_deferred_watchers |= acknowledgement.is_deferred();
  // The last watcher may be a writer of the batch, which does not wait for itself.
  if (notification->second->pending.size() <= 1) notification->second->changed.notify_all();
}

Task<> FileWatchManager::remove_expired_watches() {
  while (true) {
    co_await sleep_for(context_.loop, kShortWatchRetention);
    const MonotonicTime now = context_.loop.now();
    absl::erase_if(watches_, [&](const auto& watch) { return watch.second.expiry_time <= now; });
    extensions_.remove_files_if(
        [this](InodeId inode_id) { return find_watches(inode_id, std::nullopt, 1).empty(); });
    while (!takeovers_.empty() && takeovers_.back().time + add_clock_error(kLongWatchTerm) <= now)
      takeovers_.pop_back();
    if (!may_have_inherited_short_watches()) created_ids_.clear();
  }
}

}  // namespace shoal
