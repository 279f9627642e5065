// Accepts a mutation that takes space only if it fits on every member. One that will fit once unlinked files
// are removed, chunks or an index are compacted, or garbage is freed, waits for that, in the order of
// arrival.
#pragma once

#include <map>
#include <optional>

#include "server/admission/space_wait_queue.h"
#include "server/gc/closed_file_collector.h"
#include "server/service/usage_reporter.h"

namespace shoal {

// Returns 0 for a mutation that may use the reserve.
std::int64_t estimate_required_space(const pb::SetRequest& request, const std::vector<Bytes>& payloads);

// A refused writeback loses stores that have already succeeded, so it may use a part of the reserve.
enum class SpaceUse : std::uint8_t {
  kOrdinary,
  kGrowingWriteback,      // It fills a hole, and keeps that space.
  kOverwritingWriteback,  // Its space returns, at the latest with a compaction of its chunk.
};

SpaceUse find_space_use(SetState& state, const pb::SetRequest& request, const std::vector<Bytes>& payloads);
// For a request with a payload.
ChunkId get_written_chunk(const pb::SetRequest& request);

class SpaceGate {
 public:
  // Releases `byte_count`, which the caller has reserved.
  class Reservation {
   public:
    Reservation(SpaceGate& gate, std::int64_t byte_count) : gate_(gate), byte_count_(byte_count) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { gate_.release(byte_count_); }
    [[nodiscard]] std::int64_t get_byte_count() const { return byte_count_; }

   private:
    SpaceGate& gate_;
    std::int64_t byte_count_;
  };

  SpaceGate(LeaderContext& context, ClosedFileCollector& closed_files, UsageReporter& usage_reporter)
      : context_(context), closed_files_(closed_files), usage_reporter_(usage_reporter) {}

  // Reserves `byte_count` if it is writable now, and no waiting mutation needs it.
  bool try_reserve(std::int64_t byte_count);
  // As try_reserve, for a copy that replaces at least as much live data. It may use a part of the reserve.
  bool try_reserve_copy(std::int64_t byte_count);
  // True if `proposed_bytes` are all that may be in flight. The index, and other servers on a member's file
  // system, can take a multiple of them before the member reports it.
  [[nodiscard]] bool is_proposal_limit_reached(std::int64_t proposed_bytes) const;
  // Fails with kNoSpace, or with kUnavailable if the space is still expected and the request should be
  // repeated. kSpaceWaitTimeout counts from `call_start_time`.
  Task<Status> wait_and_reserve(std::int64_t byte_count, SpaceWaitQueue::WaiterId waiter_id,
                                MonotonicTime call_start_time, SpaceUse use);
  Task<Status> wait_and_reserve(std::int64_t byte_count, const pb::SetRequest& request,
                                MonotonicTime call_start_time, SpaceUse use);
  [[nodiscard]] bool has_writeback_needed_reserve() const { return has_writeback_needed_reserve_; }
  // For a mutation without a reservation. Limits the growth of the index and the copies of its records, so
  // that files can still be removed. Fails as wait_and_reserve does, but never with kNoSpace for a file's
  // last link.
  Status admit_to_reserve(const pb::SetRequest& request);
  // Call for each reservation once its mutation is applied or refused.
  void release(std::int64_t byte_count) { reserved_bytes_ -= byte_count; }

 private:
  // A time in which space is usable but its garbage is not freed.
  struct Stall {
    MonotonicTime start_time;
    std::int64_t usable_bytes = 0;
  };
  // A series of mutations that did not fit in the reserve.
  struct ReserveShortage {
    MonotonicTime start_time;
    MonotonicTime last_time;
  };

  bool try_reserve(std::int64_t byte_count, const StorageSpace& space, std::int64_t advance_bytes,
                   std::int64_t earlier_waiter_bytes);
  // For a writeback that try_reserve has refused. Takes the part of the reserve that `use` permits.
  bool try_reserve_writeback(const SpaceWaitQueue::Waiter& waiter, const StorageSpace& space,
                             std::int64_t advance_bytes, SpaceUse use);
  // Returns a recent maximum, because a member does not measure its index and its disk atomically.
  std::int64_t estimate_compactable_bytes(const StorageSpace& space);
  // Fails with kWouldBlock if the caller should wait. `volume_striped_bytes` are pending on all sets.
  Status check_and_reserve(std::int64_t byte_count, const SpaceWaitQueue::Waiter& waiter, bool is_first_check,
                           std::int64_t volume_striped_bytes, SpaceUse use);
  // As check_and_reserve. Before it refuses, it asks for other sets' unlinked files, which have chunks here.
  Task<Status> survey_and_reserve(std::int64_t byte_count, SpaceWaitQueue::WaiterId waiter_id,
                                  MonotonicTime call_start_time, SpaceUse use);
  // Returns kUnavailable if `missing_bytes` of the reserve are still expected, and otherwise kNoSpace.
  ErrorCode record_reserve_shortage(std::int64_t missing_bytes);

  LeaderContext& context_;
  ClosedFileCollector& closed_files_;
  UsageReporter& usage_reporter_;
  std::int64_t reserved_bytes_ = 0;
  SpaceWaitQueue wait_queue_;
  // The byte counts of the overwriting writebacks in wait_and_reserve, by the start of their calls. Unlike in
  // wait_queue_, one that is between two attempts delays no other.
  std::multimap<MonotonicTime, std::int64_t> waiting_overwrites_;
  std::optional<Stall> stall_;
  std::optional<MonotonicTime> shortage_start_time_;  // Of the first mutation that did not fit.
  std::int64_t copied_record_bytes_ = 0;              // In the period that ends at record_period_end_time_.
  MonotonicTime record_period_end_time_;
  std::optional<ReserveShortage> reserve_shortage_;
  std::uint64_t compactable_bytes_ = 0;  // As reported at compactable_time_.
  MonotonicTime compactable_time_;
  bool has_writeback_needed_reserve_ = false;
  // Of the first overwriting writeback that did not fit since the last reservation.
  std::optional<MonotonicTime> writeback_stall_time_;
};

}  // namespace shoal
