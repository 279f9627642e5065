// The leader's record of which sessions may have a file open. Opening sends no request, but a session opens
// only a file whose attributes it has just received from this set, and then renews the handle.
//
// Invariant: if is_complete(inode_id), every session that has the file open and has not been out of contact
// for kOrphanGracePeriod has a use in the log. Memory is bounded: an overflow makes the log incomplete.
#pragma once

#include <array>
#include <deque>

#include "server/leader_context.h"

namespace shoal {

struct FileUse {
  InodeId inode_id = 0;
  std::uint64_t session_id = 0;
  ConnectionId connection_id = 0;
  MonotonicTime end_time;  // The record also stands for the repetitions until then.
};

class FileUseLog {
 public:
  explicit FileUseLog(LeaderContext& context);

  // Records the files that `request` renews or `response` describes.
  void record_reply(ConnectionId connection_id, const pb::SetRequest& request,
                    const pb::SetResponse& response);

  // False if an earlier leader or owner may have served a recent use, or a use was dropped.
  [[nodiscard]] bool is_complete(InodeId inode_id) const;
  // The oldest first.
  [[nodiscard]] const std::deque<FileUse>& get_uses() const { return uses_; }

 private:
  void add_use(InodeId inode_id, std::uint64_t session_id, ConnectionId connection_id);
  // Notes that uses before now may be missing.
  void mark_gap();
  Task<> expire_uses();

  LeaderContext& context_;
  std::deque<FileUse> uses_;
  std::array<FileUse, 512> recent_uses_{};  // Direct-mapped, to skip repetitions.
  MonotonicTime expired_at_;
  MonotonicTime gap_time_;
  std::uint64_t last_id_at_gap_ = 0;
  Timestamp last_acquired_at_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
