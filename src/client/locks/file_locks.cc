#include "client/locks/file_locks.h"

#include "client/cache/page_lease.h"
#include "client/client.h"
#include "client/session.h"

namespace shoal {
namespace {

constexpr Duration kLocalLockTimeout = kFileLockTimeout * (100 - kMaxClockRateErrorPercent) / 100;
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kFirstInterruptCheckDelay = 4ms;
// Bounds the delay of an interrupt by the last attempt.
constexpr Duration kLastQueryTimeout = kMaxLockPollInterval / 2;

bool has_handle_id(std::uint64_t handle_id, const pb::FileLock& lock) {
  return lock.handle_id() == handle_id;
}

FileLockList remove_locks_if(FileLockList locks, const std::function<bool(const pb::FileLock&)>& predicate) {
  const auto removed = std::ranges::remove_if(locks, predicate);
  locks.erase(removed.begin(), removed.end());
  return locks;
}

std::shared_ptr<PageLease> find_page_lease(const Session& session, InodeId inode_id) {
  const auto lease = session.page_leases.find(inode_id);
  return lease == session.page_leases.end() ? nullptr : lease->second.lock();
}

Task<> discard_reply(Task<SetReply> call) { co_await call; }

}  // namespace

std::unique_ptr<FileLocks> Client::open_locks(InodeId inode_id) {
  return std::make_unique<FileLocks>(*session_, inode_id);
}

FileLocks::FileLocks(Session& session, InodeId inode_id)
    : session_(session), loop_(session.get_loop()), inode_id_(inode_id), change_finished_(loop_) {
  background_tasks_.spawn(renew_periodically());
}

FileLocks::~FileLocks() {
  if (grant_) session_.lock_grants.erase(inode_id_);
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
  if (find_conflicting_lock(locks_, lock) != nullptr) co_await wait_for_releases();
  while (is_changing_) co_await change_finished_.wait();
  SHOAL_CO_TRY(co_await check_locks());
  if (const pb::FileLock* conflict = find_conflicting_lock(locks_, lock)) {
    conflict_locked_since_ = locked_since_;
    co_return std::optional(*conflict);
  }
  SetReply reply = co_await query_conflict(lock, pb::FindLockConflict::NONE);
  SHOAL_CO_TRY(reply.get_status());
  if (!reply.response.has_conflicting_lock()) co_return std::optional<pb::FileLock>();
  conflict_locked_since_ = reply.response.outcome().locked_since();
  reply.response.mutable_conflicting_lock()->clear_process_id();
  co_return std::optional(reply.response.conflicting_lock());
}

Task<Status> FileLocks::try_lock(pb::FileLock lock) {
  if (find_conflicting_lock(locks_, lock) != nullptr) co_await wait_for_releases();
  const Status status = co_await try_lock_once(lock);
  if (status.code() != ErrorCode::kWouldBlock || find_conflicting_lock(locks_, lock) != nullptr)
    co_return status;
  // The leader polls the holder. Within run_change, two sessions could each wait for the other's release.
  const SetReply reply = co_await query_conflict(lock, pb::FindLockConflict::NONE);
  if (!reply.get_status() || reply.response.has_conflicting_lock()) co_return status;
  // A lock that conflicts now was acquired during this call.
  co_return co_await try_lock_once(lock);
}

Task<Status> FileLocks::try_lock_once(pb::FileLock lock) { return run_change(acquire_lock(std::move(lock))); }

bool FileLocks::has_locks_of_owner(const pb::FileLock& lock) const {
  return std::ranges::any_of(locks_, std::bind_front(have_same_owner, std::cref(lock)));
}

std::optional<pb::FileLock> FileLocks::find_own_lock(const pb::FileLock& range) const {
  const auto lock = std::ranges::find_if(locks_, [&](const pb::FileLock& held) {
    return have_same_owner(held, range) && held.handle_id() == range.handle_id() &&
           are_overlapping(held, range);
  });
  return lock == locks_.end() ? std::nullopt : std::optional(*lock);
}

Task<Status> FileLocks::wait_for_lock(pb::FileLock lock, std::function<bool()> is_interrupted,
                                      MonotonicTime min_interrupt_time) {
  const Status status = co_await queue_for_lock(lock, std::move(is_interrupted), min_interrupt_time);
  // The request outlives this object, since the caller may close the file before the leader has received it.
  if (!status) session_.start_prefetch(discard_reply(query_conflict(lock, pb::FindLockConflict::LEAVE)));
  co_return status;
}

Task<Status> FileLocks::queue_for_lock(pb::FileLock lock, std::function<bool()> is_interrupted,
                                       MonotonicTime min_interrupt_time) {
  Backoff backoff(loop_, kMinPollInterval, kMaxLockPollInterval);
  while (!is_interrupted()) {
    if (has_expired_) co_return make_lock_expiry_error(inode_id_);
    const MonotonicTime send_time = loop_.now();
    const std::optional<SetReply> reply = co_await query_until_interrupted(
        lock, pb::FindLockConflict::WAIT, is_interrupted, min_interrupt_time);
    if (!reply) break;
    SHOAL_CO_TRY(reply->get_status());
    if (reply->response.may_try_lock()) {
      const Status status = co_await try_lock_once(lock);
      if (status.code() != ErrorCode::kWouldBlock) co_return status;
    }
    // The leader answers at once if its queue is full, or while it fences the previous holder's writes.
    if (loop_.now() - send_time < kMaxLockPollInterval) co_await backoff.wait();
  }
  // Without a last attempt, frequent signals could keep a caller from a free lock.
  const MonotonicTime deadline = loop_.now() + kLastQueryTimeout;
  const std::function<bool()> has_timed_out = [&] { return loop_.now() >= deadline; };
  const std::optional<SetReply> reply =
      co_await query_until_interrupted(lock, pb::FindLockConflict::NONE, has_timed_out, deadline);
  if (!reply || reply->response.has_conflicting_lock()) co_return ErrorCode::kInterrupted;
  SHOAL_CO_TRY(reply->get_status());
  const Status status = co_await try_lock_once(lock);
  co_return status.code() == ErrorCode::kWouldBlock ? ErrorCode::kInterrupted : status;
}

Task<std::optional<SetReply>> FileLocks::query_until_interrupted(
    pb::FileLock lock, pb::FindLockConflict::QueueChange queue_change, std::function<bool()> is_interrupted,
    MonotonicTime min_interrupt_time) {
  std::optional<SetReply> reply;
  Notifier replied(loop_);
  const auto send_request = [&]() -> Task<> {
    reply = co_await query_conflict(lock, queue_change);
    replied.notify_all();
  };
  TaskScope request;
  request.spawn(send_request());
  for (Duration delay = kFirstInterruptCheckDelay; !reply;
       delay = std::min(2 * delay, kMaxLockPollInterval)) {
    if (is_interrupted()) break;
    co_await replied.wait_for(
        std::clamp<Duration>(min_interrupt_time - loop_.now(), delay, kFileLockTimeout));
  }
  co_return reply;
}

Task<Status> FileLocks::unlock(pb::FileLock range) {
  // Every close calls this, and a renewal in progress lasts as long as an outage.
  if (!has_locks_of_owner(range)) return make_ready_task(Status());
  return run_change(release_range(std::move(range)));
}

Task<Status> FileLocks::release_handle(std::uint64_t handle_id) {
  if (std::ranges::none_of(locks_, std::bind_front(has_handle_id, handle_id))) co_return {};
  releasing_handle_ids_.insert(handle_id);
  const Status status = co_await run_change(release_handle_ranges(handle_id));
  releasing_handle_ids_.erase(handle_id);
  co_return status;
}

Task<> FileLocks::wait_for_releases() {
  if (!release_barrier_) co_return;
  co_await release_barrier_();
  const std::set<std::uint64_t> handle_ids = releasing_handle_ids_;
  for (const std::uint64_t handle_id : handle_ids) {
    while (releasing_handle_ids_.contains(handle_id)) co_await change_finished_.wait();
  }
}

Task<> FileLocks::answer_poll(pb::Recall recall) {
  co_await wait_for_releases();
  session_.acknowledge_recall(recall);
}

bool FileLocks::is_renewal_overdue() const {
  return !locks_.empty() && loop_.now() - renewed_at_ >= kLocalLockTimeout;
}

Task<Status> FileLocks::check_locks() {
  const Duration timeout = session_.router.get_request_timeout();
  const MonotonicTime deadline = loop_.now() + timeout;
  while (!has_expired_ && is_renewal_overdue()) {
    // The renewal may have to wait for another request, which has its own timeout.
    const Promise<Status> result(loop_);
    background_tasks_.spawn(renew_in_background(result));
    Timer timer(loop_);
    timer.start(deadline - loop_.now(), [&] {
      result.set_value(make_error(ErrorCode::kTimeout,
                                  "the locks on inode {} could not be renewed within {} s", inode_id_,
                                  timeout / 1s));
    });
    SHOAL_CO_TRY(co_await result.get_future());
  }
  co_return has_expired_ ? make_lock_expiry_error(inode_id_) : Status();
}

Task<Status> FileLocks::confirm_locks() {
  SHOAL_CO_TRY(co_await check_locks());
  if (locks_.empty()) co_return {};
  pb::SetRequest request;
  request.mutable_ping();
  const Slot slot = get_slot(inode_id_);
  SHOAL_CO_TRY(co_await session_.router.call_owners(SlotSet({slot, slot + 1}), std::move(request)));
  co_return co_await check_locks();  // The reply may have taken longer than the term.
}

Task<Status> FileLocks::run_change(Task<Status> change) {
  const MonotonicTime deadline = loop_.now() + session_.router.get_request_timeout();
  while (is_changing_) co_await change_finished_.wait();
  is_changing_ = true;
  change_deadline_ = deadline;
  const Status status = co_await change;
  is_changing_ = false;
  change_finished_.notify_all();
  co_return status;
}

Status FileLocks::check_change_deadline() const {
  const bool has_timed_out =
      last_request_status_.code() == ErrorCode::kTimeout && loop_.now() >= change_deadline_;
  return has_timed_out ? last_request_status_ : Status();
}

Task<Status> FileLocks::acquire_lock(pb::FileLock lock) {
  if (has_expired_) co_return make_lock_expiry_error(inode_id_);
  if (find_conflicting_lock(locks_, lock) != nullptr) {
    conflict_locked_since_ = locked_since_;
    co_return ErrorCode::kWouldBlock;
  }
  SHOAL_CO_TRY(check_change_deadline());
  lock.set_is_released_asynchronously(release_barrier_ != nullptr);
  FileLockList locks = add_lock(locks_, lock);
  if (locks.size() > kMaxFileLockCount) co_return ErrorCode::kTooManyLocks;
  const auto grant = grant_ ? grant_ : std::make_shared<LockGrant>(loop_, session_.allocate_sequence());
  const MonotonicTime deadline = loop_.now() + session_.router.get_request_timeout();
  Status status = co_await send_locks(locks, grant->id, &lock);
  const bool may_be_stored = status || status.code() == ErrorCode::kTimeout;
  // A reply that arrives after the term of its lock proves nothing.
  while (status && loop_.now() - renewed_at_ >= kLocalLockTimeout) {
    status =
        loop_.now() < deadline ? co_await send_locks(locks, grant->id, &lock) : Status(ErrorCode::kTimeout);
  }
  if (status) {
    locks_ = std::move(locks);
    grant->handle_poll = [this](const pb::Recall& recall) { background_tasks_.spawn(answer_poll(recall)); };
    session_.lock_grants[inode_id_] = grant_ = grant;
  } else if (may_be_stored && !lock.is_exclusive() && has_locks_of_owner(lock)) {
    // The set may have converted an exclusive range, which a renewal must not restore.
    handle_expiry();
  }
  co_return status;
}

Task<Status> FileLocks::release_range(pb::FileLock range) {
  const auto is_released = [&](const pb::FileLock& held) {
    return have_same_owner(held, range) && are_overlapping(held, range);
  };
  if (std::ranges::none_of(locks_, is_released)) co_return {};
  co_return co_await reduce_locks(remove_lock_range(locks_, range), std::bind_front(have_same_owner, range));
}

Task<Status> FileLocks::release_handle_ranges(std::uint64_t handle_id) {
  const auto is_released = std::bind_front(has_handle_id, handle_id);
  if (std::ranges::none_of(locks_, is_released)) co_return {};
  co_return co_await reduce_locks(remove_locks_if(locks_, is_released), is_released);
}

Task<Status> FileLocks::reduce_locks(FileLockList remaining,
                                     std::function<bool(const pb::FileLock&)> is_removed_mark) {
  using enum LockGrant::State;
  Status status = make_lock_expiry_error(inode_id_);
  if (!has_expired_) {
    if (remaining.size() > kMaxFileLockCount) co_return ErrorCode::kTooManyLocks;
    if (remaining.empty()) grant_->set_state(kReleasing);
    status = co_await send_locks(remaining, grant_->id);
    // No later renewal would detect an expiry.
    if (!status && remaining.empty() && is_renewal_overdue()) handle_expiry();
  }
  locks_ = has_expired_ ? remove_locks_if(locks_, is_removed_mark) : std::move(remaining);
  if (locks_.empty()) end_grant(status ? kReleased : kExpired);
  co_return status;
}

void FileLocks::end_grant(LockGrant::State state) {
  std::exchange(grant_, nullptr)->set_state(state);
  session_.lock_grants.erase(inode_id_);
  has_expired_ = false;
}

void FileLocks::handle_expiry() {
  if (std::exchange(has_expired_, true)) return;
  loop_.get_logger().warn("{}", make_lock_expiry_error(inode_id_).message);
  grant_->set_state(LockGrant::State::kExpired);
  const std::shared_ptr<PageLease> lease = PageLease::get_instance(session_, inode_id_);
  if (lease->get_id() != 0) lease->handle_loss();
}

Task<Status> FileLocks::renew_if_due() {
  if (has_expired_ || locks_.empty() || loop_.now() - renewed_at_ < kLockRenewalPeriod / 2) co_return {};
  co_return co_await send_locks(locks_, grant_->id);
}

Task<> FileLocks::renew_in_background(Promise<Status> result) {
  result.set_value(co_await run_change(renew_if_due()));
}

void FileLocks::record_acquisition(const pb::FileLock& lock, const pb::Outcome& outcome) {
  if (get_error_code(outcome) == ErrorCode::kWouldBlock) conflict_locked_since_ = outcome.locked_since();
  if (get_error_code(outcome) != ErrorCode::kOk) return;
  const Timestamp conflict_locked_since = std::exchange(conflict_locked_since_, 0);
  if (!locks_.empty()) return;
  locked_since_ =
      lock.is_exclusive() || conflict_locked_since == 0 ? outcome.locked_since() : conflict_locked_since;
}

Task<Status> FileLocks::send_locks(FileLockList locks, std::uint64_t grant_id, const pb::FileLock* acquired) {
  SHOAL_CO_TRY(check_change_deadline());
  pb::SetRequest request;
  pb::SetFileLocks& change = *request.mutable_set_file_locks();
  change.set_inode_id(inode_id_);
  *change.mutable_locks() = std::move(locks);
  if (acquired != nullptr) *change.mutable_acquired() = *acquired;
  change.set_was_holding(!locks_.empty());
  change.set_grant_id(grant_id);
  const std::shared_ptr<PageLease> lease =
      acquired != nullptr ? find_page_lease(session_, inode_id_) : nullptr;
  if (lease) request.set_page_lease_id(lease->get_id());
  const MonotonicTime sent_at = loop_.now();
  const SetReply reply = co_await session_.call_mutation(get_slot(inode_id_), std::move(request));
  const Status status = reply.get_status();
  if (acquired != nullptr) record_acquisition(*acquired, reply.response.outcome());
  if (lease) lease->update_lease(reply.response.outcome().page_lease());
  last_request_status_ = status;
  if (status) renewed_at_ = sent_at;
  if (status.code() == ErrorCode::kLockExpired && grant_) handle_expiry();
  co_return status;
}

Task<> FileLocks::renew_periodically() {
  while (true) {
    co_await sleep_for(loop_, kLockRenewalPeriod);
    static_cast<void>(co_await run_change(renew_if_due()));
  }
}

}  // namespace shoal
