// Appends the leader's proposals to the log and returns their results.
//
// Entries are released to the disk and to the followers once per loop iteration, which is the group commit.
// Those with Urgency::kGrouped also wait for the end of the commit interval.
// Bulk entries wait for a window, so that only a few MiB are ever ahead of a small entry.
#pragma once

#include <any>
#include <deque>

#include "raft/append_scheduler.h"
#include "raft/commit_meter.h"
#include "raft/quorum.h"
#include "raft/rebuild_pacer.h"
#include "raft/replicated_log.h"

namespace shoal::raft {

class Proposals {
 public:
  Proposals(Node& node, Quorum& quorum);

  // Sets the index and the term of `entry`. See ReplicatedLog::propose_before for `deadline`.
  void propose(std::shared_ptr<LogEntry> entry, Urgency urgency, Promise<Result<std::any>> promise,
               MonotonicTime deadline);
  // Appends and releases an entry that no caller waits for and that no limit refuses.
  void append_unconditionally(std::shared_ptr<LogEntry> entry);
  // Releases every appended entry.
  void flush();
  void handle_applied_entry(LogIndex index, std::any result);
  // Call once per heartbeat interval.
  void handle_tick();

  // Sends every member the whole log at once, and appends no proposal until resume() is called.
  void pause();
  void resume();
  // Fails the appended proposals with kUnavailable, and the others with kNotLeader.
  void fail_all();

  // No follower has been sent a later entry.
  [[nodiscard]] LogIndex get_released_index() const { return released_index_; }
  [[nodiscard]] CommitMeter& get_commit_meter() { return commit_meter_; }

 private:
  struct Proposal {
    Promise<Result<std::any>> promise;
    std::uint64_t byte_count;
    std::shared_ptr<LogEntry> entry;  // Null once appended.
    Urgency urgency;
    MonotonicTime deadline;
    MonotonicTime borrow_time;  // Halfway to the deadline. From then on it may borrow credit.
    LogIndex index = 0;
  };

  // Returns true if it has failed `proposal`.
  bool fail_if_expired(const Proposal& proposal);
  LogIndex append_entry(std::shared_ptr<LogEntry> entry);
  void append_or_queue_proposal(Proposal proposal);
  void append_proposal(Proposal proposal);
  void append_bulk_proposals();
  void flush_after_interval();

  Node& node_;
  LogIndex released_index_;
  bool is_paused_ = false;
  std::deque<Proposal> paused_;  // By pause(), or behind a small proposal that pacer_ has refused.
  std::deque<Proposal> queued_bulk_;
  std::deque<Proposal> appended_;
  std::uint64_t pending_bytes_ = 0;  // Of all queues.
  std::uint64_t appended_bulk_bytes_ = 0;
  // The number of bulk entries for which the narrow window still applies.
  int narrow_window_entry_count_ = 0;
  bool is_deferral_timer_running_ = false;
  Timer deferral_timer_;
  bool is_interval_timer_running_ = false;
  Timer interval_timer_;
  AppendScheduler append_scheduler_;
  CommitMeter commit_meter_;
  RebuildPacer pacer_;
  bool may_borrow_ = false;  // At the last tick, a waiting proposal had reached its borrow_time.
};

}  // namespace shoal::raft
