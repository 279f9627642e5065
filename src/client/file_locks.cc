#include "client/file_locks.h"

#include "client/client.h"
#include "client/session.h"

namespace shoal {
namespace {

constexpr Duration kRenewalPeriod = kFileLockTimeout / 5;
constexpr Duration kLocalLockTimeout = kFileLockTimeout * (100 - kMaxClockRateErrorPercent) / 100;
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kFirstInterruptCheckDelay = 4ms;
// Every exec closes descriptors, and must not wait for the end of an outage.
constexpr Duration kAnnouncementTimeout = 100ms;

}  // namespace

std::unique_ptr<FileLocks> Client::open_locks(InodeId inode_id) {
  return std::make_unique<FileLocks>(*session_, inode_id);
}

FileLocks::FileLocks(Session& session, InodeId inode_id)
    : session_(session), loop_(session.get_loop()), inode_id_(inode_id), change_finished_(loop_) {
  background_tasks_.spawn(renew_periodically());
}

FileLocks::~FileLocks() {
  if (!locks_.empty()) session_.locked_inodes.erase(inode_id_);
}

Task<SetReply> FileLocks::query_conflict(const pb::FileLock& lock,
                                         pb::FindLockConflict::QueueChange queue_change) {
  pb::SetRequest request;
  pb::FindLockConflict& query = *request.mutable_find_lock_conflict();
  query.set_inode_id(inode_id_);
  query.set_session_id(session_.id);
  *query.mutable_lock() = lock;
  query.set_queue_change(queue_change);
  query.set_bypasses_queue(has_locks_of_owner(lock));
  return session_.router.call_slot(get_slot(inode_id_), std::move(request));
}

Task<Result<std::optional<pb::FileLock>>> FileLocks::find_conflict(pb::FileLock lock) {
  while (is_changing_) co_await change_finished_.wait();
  SHOAL_CO_TRY(co_await check_locks());
  if (const pb::FileLock* conflict = find_conflicting_lock(locks_, lock)) co_return std::optional(*conflict);
  SetReply reply = co_await query_conflict(lock, pb::FindLockConflict::NONE);
  SHOAL_CO_TRY(reply.get_status());
  if (!reply.response.has_conflicting_lock()) co_return std::optional<pb::FileLock>();
  reply.response.mutable_conflicting_lock()->clear_process_id();
  co_return std::optional(reply.response.conflicting_lock());
}

Task<Status> FileLocks::try_lock(pb::FileLock lock) { return run_change(acquire_lock(std::move(lock))); }

bool FileLocks::has_locks_of_owner(const pb::FileLock& lock) const {
  return std::ranges::any_of(locks_, std::bind_front(have_same_owner, std::cref(lock)));
}

Task<Status> FileLocks::wait_for_lock(pb::FileLock lock, std::function<bool()> is_interrupted,
                                      MonotonicTime min_interrupt_time) {
  const Status status = co_await queue_for_lock(lock, std::move(is_interrupted), min_interrupt_time);
  if (!status) background_tasks_.spawn(query_conflict(lock, pb::FindLockConflict::LEAVE));
  co_return status;
}

Task<Status> FileLocks::queue_for_lock(pb::FileLock lock, std::function<bool()> is_interrupted,
                                       MonotonicTime min_interrupt_time) {
  Backoff backoff(loop_, kMinPollInterval, kMaxLockPollInterval);
  while (!is_interrupted()) {
    SHOAL_CO_TRY(co_await check_locks());
    const MonotonicTime send_time = loop_.now();
    SHOAL_CO_ASSIGN(const bool has_turn, co_await wait_for_turn(lock, is_interrupted, min_interrupt_time));
    if (has_turn) {
      const Status status = co_await try_lock(lock);
      if (status.code() != ErrorCode::kWouldBlock) co_return status;
    }
    // The leader answers at once if its queue is full, or while it fences the previous holder's writes.
    if (loop_.now() - send_time < kMaxLockPollInterval) co_await backoff.wait();
  }
  // The query saves the log entry of an attempt that would fail.
  SHOAL_CO_ASSIGN(const std::optional<pb::FileLock> conflict, co_await find_conflict(lock));
  if (conflict) co_return ErrorCode::kInterrupted;
  const Status status = co_await try_lock(lock);
  co_return status.code() == ErrorCode::kWouldBlock ? ErrorCode::kInterrupted : status;
}

Task<Result<bool>> FileLocks::wait_for_turn(pb::FileLock lock, std::function<bool()> is_interrupted,
                                            MonotonicTime min_interrupt_time) {
  std::optional<SetReply> reply;
  Notifier replied(loop_);
  const auto send_request = [&]() -> Task<> {
    reply = co_await query_conflict(lock, pb::FindLockConflict::WAIT);
    replied.notify_all();
  };
  TaskScope request;
  request.spawn(send_request());
  for (Duration delay = kFirstInterruptCheckDelay; !reply;
       delay = std::min(2 * delay, kMaxLockPollInterval)) {
    if (is_interrupted()) co_return false;
    co_await replied.wait_for(
        std::clamp<Duration>(min_interrupt_time - loop_.now(), delay, kFileLockTimeout));
  }
  SHOAL_CO_TRY(reply->get_status());
  co_return reply->response.may_try_lock();
}

Task<Status> FileLocks::unlock(pb::FileLock range) {
  // Every close calls this, and a renewal in progress lasts as long as an outage.
  if (!has_locks_of_owner(range)) return make_ready_task(Status());
  return run_change(release_range(std::move(range)));
}

Task<> FileLocks::announce_release(pb::FileLock range) {
  const bool is_set_silent = unanswered_since_ && loop_.now() - *unanswered_since_ >= kAnnouncementTimeout;
  if (has_expired_ || is_set_silent || !has_locks_of_owner(range)) co_return;
  const auto answered = std::make_shared<Notifier>(loop_);
  background_tasks_.spawn(send_announcement(std::move(range), answered));
  co_await answered->wait_for(kAnnouncementTimeout);
}

Task<> FileLocks::send_announcement(pb::FileLock range, std::shared_ptr<Notifier> answered) {
  if (!unanswered_since_) unanswered_since_ = loop_.now();
  co_await query_conflict(range, pb::FindLockConflict::ANNOUNCE_RELEASE);
  unanswered_since_.reset();
  answered->notify_all();
}

bool FileLocks::is_renewal_overdue() const {
  return !locks_.empty() && loop_.now() - renewed_at_ >= kLocalLockTimeout;
}

Task<Status> FileLocks::check_locks() {
  if (is_renewal_overdue()) {
    SHOAL_CO_TRY(co_await run_change(renew_if_due()));
  }
  co_return has_expired_ ? make_expiry_error() : Status();
}

Task<Status> FileLocks::run_change(Task<Status> change) {
  while (is_changing_) co_await change_finished_.wait();
  is_changing_ = true;
  const Status status = co_await change;
  is_changing_ = false;
  change_finished_.notify_all();
  co_return status;
}

Task<Status> FileLocks::acquire_lock(pb::FileLock lock) {
  if (has_expired_) co_return make_expiry_error();
  if (find_conflicting_lock(locks_, lock) != nullptr) co_return ErrorCode::kWouldBlock;
  co_return co_await store_locks(add_lock(locks_, lock), &lock);
}

Task<Status> FileLocks::release_range(pb::FileLock range) {
  const auto is_released = [&](const pb::FileLock& held) {
    return have_same_owner(held, range) && are_overlapping(held, range);
  };
  if (std::ranges::none_of(locks_, is_released)) co_return {};
  if (!has_expired_) {
    const Status status = co_await store_locks(remove_lock_range(locks_, range), nullptr);
    if (!has_expired_) co_return status;
  }
  const auto marks = std::ranges::remove_if(locks_, std::bind_front(have_same_owner, range));
  locks_.erase(marks.begin(), marks.end());
  if (locks_.empty()) {
    // The set's record stays, and refuses the writes that are still on their way.
    has_expired_ = false;
    session_.locked_inodes.erase(inode_id_);
  }
  co_return make_expiry_error();
}

Task<Status> FileLocks::renew_if_due() {
  if (has_expired_ || locks_.empty() || loop_.now() - renewed_at_ < kRenewalPeriod / 2) co_return {};
  co_return co_await store_locks(locks_, nullptr);
}

Task<Status> FileLocks::store_locks(FileLockList locks, const pb::FileLock* acquired) {
  if (locks.size() > kMaxFileLockCount) co_return ErrorCode::kTooManyLocks;
  pb::SetRequest request;
  pb::SetFileLocks& change = *request.mutable_set_file_locks();
  change.set_inode_id(inode_id_);
  *change.mutable_locks() = locks;
  if (acquired != nullptr) *change.mutable_acquired() = *acquired;
  change.set_was_holding(!locks_.empty());
  const MonotonicTime sent_at = loop_.now();
  const Status status =
      (co_await session_.call_mutation(get_slot(inode_id_), std::move(request))).get_status();
  if (status) {
    locks_ = std::move(locks);
    renewed_at_ = sent_at;
    if (locks_.empty()) {
      session_.locked_inodes.erase(inode_id_);
    } else {
      session_.locked_inodes.insert(inode_id_);
    }
  } else if (!locks_.empty() &&
             (status.code() == ErrorCode::kLockExpired || status.code() == ErrorCode::kTimeout)) {
    // After a timeout the set may hold either list, so the locks are given up and expire there.
    has_expired_ = true;
    loop_.get_logger().warn("{}", make_expiry_error().message);
  }
  co_return status;
}

Task<> FileLocks::renew_periodically() {
  while (true) {
    co_await sleep_for(loop_, kRenewalPeriod);
    static_cast<void>(co_await run_change(renew_if_due()));
  }
}

Error FileLocks::make_expiry_error() const {
  return make_error(ErrorCode::kLockExpired,
                    "the locks on inode {} were not renewed for {} s and have expired", inode_id_,
                    kFileLockTimeout / 1s);
}

}  // namespace shoal
