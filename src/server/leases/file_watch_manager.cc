#include "server/leases/file_watch_manager.h"

#include "protocol/file_cache_rules.h"
#include "protocol/file_lock_rules.h"
#include "protocol/inode_version.h"
#include "server/admission/request_deadlines.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

// The appends within this period, times the number of watchers, share a notification. That bounds the rate of
// pushes for a log that many mounts write.
constexpr Duration kBatchPeriodPerWatcher = 50us;
constexpr std::size_t kMinBatchedWatcherCount = 4;

// The start of a writable page lease counts, because no watcher may keep unleased pages after it.
bool changes_content(const pb::SetRequest& request) {
  return request.change_page_lease().action() == pb::ChangePageLease::START_WRITABLE ||
         request.change_page_lease().action() == pb::ChangePageLease::NOTIFY_WATCHERS ||
         (find_written_inode(request) != 0 && !request.has_reserve_chunks());
}

bool locks_content(const pb::SetRequest& request) { return request.prepare().step().locks_content(); }

}  // namespace

FileWatchManager::FileWatchManager(LeaderContext& context, LeaseLog& log, HolderConnections& connections,
                                   WatchTable& table, WriteLeaseRecaller& write_leases)
    : context_(context), log_(log), connections_(connections), table_(table), write_leases_(write_leases) {
  tasks_.spawn(remove_unwatched_extensions());
}

void FileWatchManager::handle_applied_command() {
  if (owned_slots_ == context_.state.get_owned_slots()) return;
  owned_slots_ = context_.state.get_owned_slots();
  extensions_.remove_files_if([&](InodeId inode_id) { return !owned_slots_.contains(get_slot(inode_id)); });
}

bool FileWatchManager::needs_record(const pb::SetRequest& request) const {
  return request.has_read_chunk() &&
         table_.needs_record({request.read_chunk().inode_id(), request.session_id()},
                             request.watch_interest().sequences(0));
}

Task<Status> FileWatchManager::add_record(const pb::SetRequest& request) {
  return log_.add_record({request.read_chunk().inode_id(), request.session_id()},
                         request.watch_interest().sequences(0));
}

void FileWatchManager::grant_watches(pb::SetRequest& request, pb::Outcome& outcome) {
  const pb::WatchInterest& interest = request.watch_interest();
  if (request.has_get_many_attributes()) {
    const pb::InodeList requested = std::exchange(*request.mutable_get_many_attributes(), {});
    for (int index = 0; index < requested.inode_ids_size(); ++index) {
      const LeaseRecordId id(requested.inode_ids(index), request.session_id());
      if (!log_.is_logged(id, interest.sequences(index))) continue;
      outcome.set_watch_epoch(table_.add_watch(id, interest.sequences(index)));
      request.mutable_get_many_attributes()->add_inode_ids(id.first);
    }
  }
  if (!request.has_read_chunk()) return;
  const LeaseRecordId id(request.read_chunk().inode_id(), request.session_id());
  outcome.set_watch_epoch(table_.add_watch(id, interest.sequences(0)));
  if (outcome.watch_epoch() == 0 && interest.needs_record() && get_inode(context_.state, id.first))
    log_.start_adding_record(id, interest.sequences(0));
  // Another watcher's write may have passed prepare_mutation already.
  track_extensions(id.first, id.second);
}

void FileWatchManager::track_extensions(InodeId inode_id, std::uint64_t session_id) {
  if (extensions_.has_file(inode_id) || table_.find_watches(inode_id, session_id, 1).empty()) return;
  if (const Result<pb::Inode> inode = get_inode(context_.state, inode_id))
    extensions_.add_file(inode_id, inode->attributes().size());
}

std::shared_ptr<void> FileWatchManager::prepare_mutation(pb::SetRequest& request) {
  const LeaseRecordId id(find_written_inode(request), request.retry_id().session_id());
  if (id.first == 0) return nullptr;
  const bool is_owner = static_cast<bool>(context_.state.check_ownership(request));
  if (is_owner) track_extensions(id.first, id.second);
  if (!request.has_watch_interest()) return nullptr;
  pb::WatchInterest& interest = *request.mutable_watch_interest();
  if (write_leases_.is_recalling(id.first) || !table_.find_watches(id.first, id.second, 1).empty())
    interest.clear_write_sequence();
  const pb::LeaseRecord* record = context_.state.lease_records.find_record(id);
  const bool is_recorded = record != nullptr && record->is_writer() &&
                           record->sequence() >= interest.sequences(0) && interest.write_sequence() == 0;
  std::shared_ptr<void> pending_writer = is_owner && !is_recorded ? table_.try_add_writer(id) : nullptr;
  if (!pending_writer) request.clear_watch_interest();
  return pending_writer;
}

void FileWatchManager::add_grants(const pb::SetRequest& request, pb::Outcome& outcome) {
  const pb::WatchInterest& interest = request.watch_interest();
  const LeaseRecordId id(outcome.attributes().inode_id(), request.retry_id().session_id());
  const pb::LeaseRecord* record = context_.state.lease_records.find_record(id);
  // Other sessions may have used the file since a repeated request changed it.
  if (record == nullptr || outcome.is_repeated()) return;
  if (interest.write_sequence() != 0 && record->write_sequence() >= interest.write_sequence())
    outcome.set_write_lease_id(record->write_lease_id());
  if (creates_file(request)) outcome.set_watch_epoch(table_.add_watch(id, interest.sequences(0)));
}

bool FileWatchManager::finish_mutation(const pb::SetRequest& request, pb::Outcome& outcome) {
  if (get_error_code(outcome) == ErrorCode::kBusy && extensions_.is_range_skipped(request.append()))
    set_status(outcome, ErrorCode::kExists);
  if (get_error_code(outcome) != ErrorCode::kOk) return false;
  extensions_.record_change(request, outcome);
  if (request.has_watch_interest()) add_grants(request, outcome);
  const InodeId inode_id = outcome.attributes().inode_id();
  if (locks_content(request) && table_.has_lapsed_watch(inode_id)) {
    outcome.mutable_attributes()->set_has_writable_pages(true);
    return false;
  }
  return (changes_content(request) || locks_content(request)) &&
         !table_.find_watches(inode_id, request.retry_id().session_id(), 1).empty();
}

void FileWatchManager::push_change(const Notification& notification, std::uint64_t notification_id) {
  pb::Recall message;
  message.set_inode_id(notification.attributes.inode_id());
  *message.mutable_changed_attributes() = notification.attributes;
  message.set_polls_mappings(notification.polls_mappings);
  message.mutable_acknowledgement()->set_recall_id(notification_id);
  for (const auto& [session_id, expiry_time] : notification.pending) {
    message.set_session_id(session_id);
    connections_.push_recall(message);
  }
}

// A renewal keeps the watcher's old pages in use until it has applied the change. A session that was not
// known at the change may be renewing a former leader's unlogged watch.
void FileWatchManager::update_pending_watchers(Notification& notification) {
  const ExpiryTimes previous = std::exchange(
      notification.pending, table_.find_watches(notification.attributes.inode_id(), notification.writer_id));
  const bool had_unknown_watchers = previous.contains(WatchTable::kUnknownWatcherId);
  std::erase_if(notification.pending, [&](const auto& watcher) {
    return watcher.first != WatchTable::kUnknownWatcherId && !previous.contains(watcher.first) &&
           (!had_unknown_watchers || notification.acknowledged_ids.contains(watcher.first));
  });
}

Task<> FileWatchManager::send_notification(std::shared_ptr<Notification> notification) {
  const std::uint64_t notification_id = context_.loop.generate_random();
  notifications_[notification_id] = notification;
  ExpiryTimes& pending = notification->pending;
  pending = table_.find_watches(notification->attributes.inode_id(), notification->writer_id);
  notification->is_sent = true;
  for (MonotonicTime push_time = context_.loop.now();;) {
    const MonotonicTime now = context_.loop.now();
    update_pending_watchers(*notification);
    notification->changed.notify_all();
    if (pending.empty() || now >= notification->deadline) break;
    if (now >= push_time) {
      push_change(*notification, notification_id);
      push_time = now + table_.get_push_period();
    }
    const MonotonicTime expiry_time =
        std::ranges::max_element(pending, {}, &ExpiryTimes::value_type::second)->second;
    co_await notification->changed.wait_for(std::min(expiry_time, push_time) - now);
  }
  notifications_.erase(notification_id);
}

Task<> FileWatchManager::send_batch(BatchKey key) {
  const std::ptrdiff_t watcher_count = std::ssize(table_.find_watches(key.first, std::nullopt));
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
  notification->polls_mappings = locks_content(request);
  notification->deadline = get_deadline(request);
  if (request.has_append() &&
      table_.find_watches(key.first, session_id, kMinBatchedWatcherCount).size() == kMinBatchedWatcherCount) {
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
  if (locks_content(request) &&
      (notification->may_be_mapped || table_.has_lapsed_watch(outcome.attributes().inode_id())))
    outcome.mutable_attributes()->set_has_writable_pages(true);
  if (status) co_return;
  outcome.Clear();
  set_status(outcome, status);
}

void FileWatchManager::acknowledge_change(const pb::SetRequest& request) {
  const pb::RecallAcknowledgement& acknowledgement = request.acknowledge_recall();
  const auto notification = notifications_.find(acknowledgement.recall_id());
  if (notification == notifications_.end()) return;
  notification->second->acknowledged_ids.insert(request.session_id());
  notification->second->may_be_mapped |= acknowledgement.allows_writable_mapping();
  if (notification->second->pending.erase(request.session_id()) != 0)
    notification->second->has_deferred_watchers |= acknowledgement.is_deferred();
  // The last watcher may be a writer of the batch, which does not wait for itself.
  if (notification->second->pending.size() <= 1) notification->second->changed.notify_all();
}

Task<> FileWatchManager::remove_unwatched_extensions() {
  while (true) {
    co_await sleep_for(context_.loop, kLongWatchTerm);
    extensions_.remove_files_if(
        [this](InodeId inode_id) { return table_.find_watches(inode_id, std::nullopt, 1).empty(); });
  }
}

}  // namespace shoal
