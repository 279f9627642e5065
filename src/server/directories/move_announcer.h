// Tells the mounts that recently used a directory that it was renamed, so that they move it in their kernels
// before the rename returns. Watches exist only in the leader's memory: a mount that misses an announcement
// finds the move itself before it resolves a path through the directory (mount/dentries/directory_mover.h).
#pragma once

#include <map>
#include <set>

#include "base/common/generation_cache.h"
#include "base/runtime/async.h"
#include "proto/lease.pb.h"
#include "protocol/placement.h"
#include "rpc/transport.h"

namespace shoal {

class MoveAnnouncer {
 public:
  static constexpr Duration kWatchDuration = 45s;
  static constexpr Duration kAcknowledgementTimeout = 1s;
  static constexpr std::size_t kMaxWatchCount = 131072;

  explicit MoveAnnouncer(Transport& transport);

  // `contact_time` is that of the session's last request, unless one is being served.
  void add_watch(InodeId directory_id, std::uint64_t session_id, ConnectionId connection_id,
                 MonotonicTime contact_time = MonotonicTime::max());
  [[nodiscard]] bool has_watch(InodeId directory_id, std::uint64_t session_id) const {
    return watches_.contains({directory_id, session_id});
  }
  // Returns when the watchers other than `sender_id` have acknowledged, or after kAcknowledgementTimeout.
  // They send their acknowledgements to the owner of `owned_slot`.
  Task<> announce_move(pb::DirectoryMove move, std::uint64_t sender_id, Slot owned_slot);
  void acknowledge_move(std::uint64_t session_id, const pb::RecallAcknowledgement& acknowledgement);

 private:
  struct Watch {
    ConnectionId connection_id = 0;
    MonotonicTime expiry_time;
  };

  Task<> remove_expired_watches();

  Transport& transport_;
  EventLoop& loop_;
  std::map<std::pair<InodeId, std::uint64_t /*session id*/>, Watch> watches_;
  std::map<std::uint64_t, std::set<std::uint64_t>> awaited_sessions_;  // By recall id.
  // These missed a timeout at the given time. They are not waited for again until they send a request.
  GenerationCache<std::uint64_t, MonotonicTime> silent_sessions_{1024};
  Notifier acknowledged_;
  TaskScope tasks_;
};

}  // namespace shoal
