// Keeps a greater file size from exposing the bytes that a timed-out write has left beyond the end of the
// file.
//
// A write cannot time out before the deadline of its reservation (request_deadlines.h). A request that raises
// the size over another open write is therefore bound by that deadline too. Once it has passed, the leader
// fences the open writes first. A write that another leader reserved counts as overdue.
// Until its deadline a write may be alive, so the leader does not forget its fence, nor expire it twice.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "server/service/leader_context.h"

namespace shoal {

constexpr Duration kOpenWriteGracePeriod = 500ms;

class OpenWriteDeadlines {
 public:
  using PendingToken = std::shared_ptr<void>;

  explicit OpenWriteDeadlines(LeaderContext& context) : context_(context) {}

  // Call it for each request just before its proposal, and keep the result until that has been applied.
  [[nodiscard]] PendingToken record_proposal(const pb::SetRequest& request);
  // Returns the earliest deadline of the other writes whose bytes `request` could expose, or the maximum.
  MonotonicTime find_exposure_deadline(const pb::SetRequest& request);
  // Fails with kUnavailable if no write is open yet.
  Task<Status> fence_open_writes(InodeId inode_id);
  // True if `request` could drop the fenced epoch of a write before its deadline.
  bool may_drop_fenced_epoch(const pb::SetRequest& request);

  // The latest reservation that has followed a fence.
  struct Repetition {
    MonotonicTime start_time = MonotonicTime::min();
    MonotonicTime deadline = MonotonicTime::min();
  };
  [[nodiscard]] Repetition get_last_repetition(InodeId inode_id) const;
  // Returns until when a conflicting request that arrives now waits for the open writes, before it fences
  // them.
  [[nodiscard]] MonotonicTime get_grace_deadline(InodeId inode_id) const;

 private:
  static constexpr std::size_t kMinSweepThreshold = 64;

  struct Write {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    MonotonicTime deadline;
    std::weak_ptr<void> pending_token;
    std::uint64_t max_data_epoch = UINT64_MAX;
  };

  // `writes` may include repeated and refused reservations, which cost at most a needless fence.
  struct File {
    std::optional<std::uint64_t> slot_epoch;
    std::optional<std::uint64_t> inherited_data_epoch;  // Of the open writes that another leader reserved.
    std::vector<Write> writes;
    Repetition last_repetition;
    // The latest deadline of the reservations that were proposed in each data epoch.
    std::map<std::uint64_t, MonotonicTime> deadlines_by_epoch;
    PendingToken resize_token = std::make_shared<bool>();  // Each pending change of size has a copy.
  };

  // Returns the file's record, without the writes that were published or fenced.
  File& refresh_file(const pb::Attributes& attributes, std::uint64_t slot_epoch);
  void remove_idle_files();

  LeaderContext& context_;
  MonotonicTime start_time_ = context_.loop.now();
  std::map<InodeId, File> files_;
  std::size_t sweep_threshold_ = kMinSweepThreshold;
};

}  // namespace shoal
