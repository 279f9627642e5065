#include "server/file_use_log.h"

#include <sys/stat.h>

#include <algorithm>

#include "layout/protocol_limits.h"
#include "namespace/blockers.h"

namespace shoal {
namespace {

// Beyond the grace period, it covers the delay of the first renewal and the longest read lease on a file.
constexpr Duration kUseRetention = kOrphanGracePeriod + kHandleRenewalPeriod + 11s;
constexpr Duration kUseDuration = 1s;
constexpr Duration kExpiryPeriod = 1s;
// After a longer pause of the leader, renewals have not been received.
constexpr Duration kMaxPause = 5s;
constexpr std::size_t kMaxUseCount = 262144;

bool creates_openable_file(const pb::SetRequest& request) {
  return std::ranges::any_of(get_steps(request), [](const pb::Step* step) {
    const pb::NewInode& inode =
        step->has_create_entry() ? step->create_entry().inode() : step->create_inode().inode();
    return S_ISREG(inode.mode()) && !inode.is_left_closed();
  });
}

}  // namespace

FileUseLog::FileUseLog(LeaderContext& context) : context_(context), expired_at_(context.loop.now()) {
  mark_gap();
  tasks_.spawn(expire_uses());
}

void FileUseLog::record_reply(ConnectionId connection_id, const pb::SetRequest& request,
                              const pb::SetResponse& response) {
  const std::uint64_t session_id =
      creates_openable_file(request) ? request.retry_id().session_id() : request.opener_session_id();
  if (session_id == 0) return;
  const auto add_file = [&](const pb::Attributes& attributes) {
    if (S_ISREG(attributes.mode())) add_use(attributes.inode_id(), session_id, connection_id);
  };
  add_file(response.outcome().attributes());
  add_file(response.inode().attributes());
  std::ranges::for_each(response.many_attributes(), add_file);
  for (const InodeId inode_id : request.renew_handles().inode_ids())
    add_use(inode_id, session_id, connection_id);
}

void FileUseLog::add_use(InodeId inode_id, std::uint64_t session_id, ConnectionId connection_id) {
  const MonotonicTime now = context_.loop.now();
  FileUse& recent = recent_uses_.at((inode_id + session_id) % recent_uses_.size());
  if (recent.inode_id == inode_id && recent.session_id == session_id && now <= recent.end_time) return;
  recent = uses_.emplace_back(FileUse{inode_id, session_id, connection_id, now + kUseDuration});
  if (uses_.size() <= kMaxUseCount) return;
  uses_.pop_front();
  mark_gap();
}

void FileUseLog::mark_gap() {
  gap_time_ = context_.loop.now();
  last_id_at_gap_ = context_.state.get_counters().last_id();
  last_acquired_at_ = context_.state.get_identity().last_acquired_at();
}

bool FileUseLog::is_complete(InodeId inode_id) const {
  if (last_acquired_at_ != context_.state.get_identity().last_acquired_at()) return false;
  const bool is_created_after_gap = inode_id - get_first_hash(get_slot(inode_id)) > last_id_at_gap_;
  return is_created_after_gap || expired_at_ - gap_time_ > kUseRetention;
}

Task<> FileUseLog::expire_uses() {
  while (true) {
    co_await sleep_for(context_.loop, kExpiryPeriod);
    const MonotonicTime now = context_.loop.now();
    if (now - std::exchange(expired_at_, now) > kMaxPause ||
        last_acquired_at_ != context_.state.get_identity().last_acquired_at())
      mark_gap();
    while (!uses_.empty() && now - uses_.front().end_time > kUseRetention) uses_.pop_front();
  }
}

}  // namespace shoal
