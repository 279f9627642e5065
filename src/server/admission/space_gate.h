// Decides whether a mutation that the SpaceBudget does not admit waits or is refused. One that will fit once
// unlinked files are removed, chunks or an index are compacted, garbage is freed or a member has caught up,
// waits for that, in the order of arrival.
#pragma once

#include <map>
#include <optional>

#include "server/admission/space_wait_queue.h"
#include "server/gc/closed_file_collector.h"
#include "server/service/usage_reporter.h"

namespace shoal {

SpaceWaitQueue::WaiterId get_waiter_id(const pb::SetRequest& request);

class SpaceGate {
 public:
  using Reservation = SpaceBudget::Reservation;

  SpaceGate(LeaderContext& context, ClosedFileCollector& closed_files, UsageReporter& usage_reporter)
      : context_(context), closed_files_(closed_files), usage_reporter_(usage_reporter) {}

  // Succeeds if `data_bytes` fit whatever the rest of their cost is.
  std::optional<Reservation> try_reserve_ample_space(std::int64_t data_bytes);
  // Succeeds if `cost` fits now, and no waiting mutation has a prior claim.
  std::optional<Reservation> try_reserve(const SpaceCost& cost);
  // Fails with kNoSpace, or with kUnavailable if the space is still expected and the request should be
  // repeated. kSpaceWaitTimeout counts from `call_start_time`.
  Task<Result<Reservation>> wait_and_reserve(SpaceCost cost, SpaceWaitQueue::WaiterId waiter_id,
                                             MonotonicTime call_start_time);
  // True if `proposed_bytes` are all that may be in flight. The index, and other servers on a member's file
  // system, can take a multiple of them before the member reports it.
  [[nodiscard]] bool is_proposal_limit_reached(std::int64_t proposed_bytes) const;
  [[nodiscard]] bool has_writeback_needed_reserve() const { return has_writeback_needed_reserve_; }

 private:
  // The data_bytes of the writebacks in wait_and_reserve, by the start of their calls. Unlike in a
  // SpaceWaitQueue, one that is between two attempts delays no other.
  using WritebackQueue = std::multimap<MonotonicTime, std::int64_t>;

  // One call of wait_and_reserve.
  struct Attempt {
    SpaceCost cost;
    SpaceWaitQueue::Waiter waiter;
    bool is_first_check = false;
    std::int64_t volume_striped_bytes = 0;  // Pending on all sets, or 0 without a survey.
    std::optional<WritebackQueue::iterator> writeback_position;
  };
  // A time in which space is usable but its garbage is not freed.
  struct Stall {
    MonotonicTime start_time;
    std::int64_t usable_bytes = 0;
  };
  // Starts with the first writeback that does not fit since the last reservation for a write.
  struct WritebackStall {
    MonotonicTime start_time;
    LogIndex commit_index = 0;
  };
  // A series of mutations whose records or growth did not fit.
  struct ReserveShortage {
    MonotonicTime start_time;
    MonotonicTime last_time;
  };

  std::optional<Reservation> try_reserve(SpaceCost cost, const StorageSpace& space,
                                         std::int64_t earlier_waiter_bytes);
  // Fails with kWouldBlock if the caller should wait.
  Result<Reservation> check_and_reserve(Attempt& attempt);
  // As check_and_reserve, for a writeback that does not fit as new data.
  Result<Reservation> check_and_reserve_writeback(Attempt& attempt, const StorageSpace& space);
  // Returns true if the mutation should wait for the end of `shortage`.
  bool record_shortage(const Attempt& attempt, const SpaceShortage& shortage, const StorageSpace& space);
  // True if work that is under way will free `missing_bytes`.
  bool is_space_expected(const Attempt& attempt, std::int64_t missing_bytes, const StorageSpace& space);
  // Returns a recent maximum, because a member does not measure its index and its disk atomically.
  std::int64_t estimate_compactable_bytes(const StorageSpace& space);

  LeaderContext& context_;
  ClosedFileCollector& closed_files_;
  UsageReporter& usage_reporter_;
  SpaceWaitQueue wait_queue_;
  WritebackQueue waiting_writebacks_;
  std::optional<Stall> stall_;
  std::optional<MonotonicTime> shortage_start_time_;  // Of the first mutation whose data did not fit.
  std::optional<ReserveShortage> reserve_shortage_;
  std::uint64_t compactable_bytes_ = 0;  // As reported at compactable_time_.
  MonotonicTime compactable_time_;
  // The record_bytes of the partial unlinks that were admitted without space, since a mutation last fitted.
  std::int64_t excess_unlink_bytes_ = 0;
  bool has_writeback_needed_reserve_ = false;
  std::optional<WritebackStall> writeback_stall_;
};

}  // namespace shoal
