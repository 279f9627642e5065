// A session's advisory locks on one file. They exclude its other lock owners and all other sessions, survive
// failover and migration, and are renewed in the background. A session has at most one FileLocks for a file.
//
// If the locks expire, every owner that held one is marked. While any owner is marked, check_locks, new locks
// and writes to the file fail with kLockExpired. An owner's next unlock removes its mark, and fails too.
// An expiry also discards the file's modified pages.
// Locks that are still held on destruction expire after kFileLockTimeout.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "base/runtime/async.h"
#include "client/locks/lock_grant.h"
#include "client/locks/lock_list.h"
#include "routing/router.h"

namespace shoal {

class Session;

class FileLocks {
 public:
  FileLocks(Session& session, InodeId inode_id);
  FileLocks(const FileLocks&) = delete;
  FileLocks& operator=(const FileLocks&) = delete;
  ~FileLocks();

  // The process id of another session's lock is 0.
  Task<Result<std::optional<pb::FileLock>>> find_conflict(pb::FileLock lock);
  // Fails with kWouldBlock on a conflict, and with kTooManyLocks beyond kMaxFileLockCount.
  Task<Status> try_lock(pb::FileLock lock);
  // As try_lock, but never waits for another holder, so the conflict may be with a closed handle.
  Task<Status> try_lock_once(pb::FileLock lock);
  // Waits until the lock is acquired, or fails with kInterrupted soon after `is_interrupted` returns true.
  // It cannot be true before `min_interrupt_time`, which saves the periodic checks until then.
  // An owner without locks on the file yields to earlier waiters of all sessions.
  Task<Status> wait_for_lock(pb::FileLock lock, std::function<bool()> is_interrupted,
                             MonotonicTime min_interrupt_time = {});
  // Sends no request if the owner of `range` holds nothing in it. If the request fails, the range is still
  // given up, and the next renewal or the expiry frees it.
  Task<Status> unlock(pb::FileLock range);
  // Unlocks the ranges that were last locked through the handle.
  Task<Status> release_handle(std::uint64_t handle_id);
  // For a session that calls release_handle after the close has returned. `barrier` must return once that
  // call has begun for every closed handle. No conflict is then reported with such a handle's locks.
  void set_release_barrier(std::function<Task<>()> barrier) { release_barrier_ = std::move(barrier); }

  // Succeeds if the locks are still held. Sends a request only if their renewal is overdue.
  Task<Status> check_locks();
  // As check_locks, but asks the set whenever there are locks, since an eviction ends them within their term.
  Task<Status> confirm_locks();
  // Returns the timestamp since which the file has been locked without a gap, or 0 if this session has no
  // lock.
  [[nodiscard]] Timestamp get_locked_since() const { return locks_.empty() ? 0 : locked_since_; }
  [[nodiscard]] bool has_locks_of_owner(const pb::FileLock& lock) const;
  // Returns a lock that overlaps `range`, and has its owner and handle.
  [[nodiscard]] std::optional<pb::FileLock> find_own_lock(const pb::FileLock& range) const;

 private:
  Task<SetReply> query_conflict(const pb::FileLock& lock, pb::FindLockConflict::QueueChange queue_change);
  Task<Status> queue_for_lock(pb::FileLock lock, std::function<bool()> is_interrupted,
                              MonotonicTime min_interrupt_time);
  // Sends one request. Returns no value if `is_interrupted` returns true before the reply.
  Task<std::optional<SetReply>> query_until_interrupted(pb::FileLock lock,
                                                        pb::FindLockConflict::QueueChange queue_change,
                                                        std::function<bool()> is_interrupted,
                                                        MonotonicTime min_interrupt_time);
  // Returns once `locks_` has no lock of a handle that is closed now.
  Task<> wait_for_releases();
  Task<> answer_poll(pb::Recall recall);
  // Runs one change at a time, because each request carries the whole list.
  Task<Status> run_change(Task<Status> change);
  // Fails with kTimeout if the running change has already waited a request timeout for an unanswered request.
  [[nodiscard]] Status check_change_deadline() const;
  Task<Status> acquire_lock(pb::FileLock lock);
  Task<Status> release_range(pb::FileLock range);
  Task<Status> release_handle_ranges(std::uint64_t handle_id);
  // Keeps only `remaining`, or after an expiry the marks for which `is_removed_mark` is false.
  Task<Status> reduce_locks(FileLockList remaining, std::function<bool(const pb::FileLock&)> is_removed_mark);
  void end_grant(LockGrant::State state);
  void handle_expiry();
  [[nodiscard]] bool is_renewal_overdue() const;
  Task<Status> renew_if_due();
  Task<> renew_in_background(Promise<Status> result);
  Task<Status> send_locks(FileLockList locks, std::uint64_t grant_id, const pb::FileLock* acquired = nullptr);
  void record_acquisition(const pb::FileLock& lock, const pb::Outcome& outcome);
  Task<> renew_periodically();

  Session& session_;
  EventLoop& loop_;
  InodeId inode_id_;
  FileLockList locks_;
  std::shared_ptr<LockGrant> grant_;  // Null exactly if `locks_` is empty.
  bool has_expired_ = false;          // Then `locks_` names the marked owners.
  MonotonicTime renewed_at_;          // When the last successful request was sent.
  Status last_request_status_;
  std::function<Task<>()> release_barrier_;
  std::set<std::uint64_t> releasing_handle_ids_;
  MonotonicTime change_deadline_;
  Timestamp locked_since_ = 0;
  // Of the last conflict. A caller that then takes a shared lock assumes that it has joined that holder.
  Timestamp conflict_locked_since_ = 0;
  bool is_changing_ = false;
  Notifier change_finished_;
  TaskScope background_tasks_;
};

}  // namespace shoal
