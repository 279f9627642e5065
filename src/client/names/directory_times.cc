// The Client operations that decide whether a wide directory's times are exact, and complete them otherwise.
// See server/directories/share_leases.h and directory_time_collector.h.
#include "base/common/safety_rule.h"
#include "client/client.h"
#include "client/data/write_queue.h"
#include "client/names/lookup.h"
#include "client/session.h"
#include "protocol/inode_version.h"
#include "protocol/share_lease_rules.h"

namespace shoal {
namespace {

constexpr Duration kDirectCallPeriod = 100ms;

}  // namespace

Task<Result<Attributes>> Client::get_attributes(InodeId inode_id) {
  co_await drain_buffered_writes(*session_, inode_id);
  const Timestamp last_change = session_->get_last_change(inode_id);
  LeaseRef lease;
  SHOAL_CO_ASSIGN(const pb::Attributes fetched,
                  co_await fetch_attributes(*session_, inode_id, false, &lease));
  Attributes attributes = session_->import_attributes(fetched);
  attributes.lease = std::move(lease);
  // A change during this call may have followed the end of the share lease. A pending one may get a lesser
  // timestamp than the last.
  if (has_share_lease(fetched.directory(), session_->router.get_incarnation_id(), session_->id)) {
    attributes.has_exact_times = last_change != 0 && last_change == session_->get_last_change(inode_id) &&
                                 last_change <= get_max_writer_timestamp(fetched.directory().share_lease()) &&
                                 (!session_->pending_change_counts.contains(inode_id) ||
                                  !is_enforced(SafetyRule::kCountPendingDirectoryChanges));
  }
  co_return attributes;
}

Task<Result<Attributes>> Client::complete_times(Attributes attributes) {
  if (attributes.has_exact_times) co_return std::move(attributes);
  const InodeId directory_id = attributes.inode_id;
  const LeasedRead read{.inode_id = directory_id, .operation = pb::SetRequest::kGetExactTimes};
  const MonotonicTime now = session_->get_loop().now();
  const bool is_shared = now >= session_->direct_call_deadlines[directory_id] &&
                         session_->leases.history.is_probably_shared(
                             {.inode_id = directory_id, .operation = pb::SetRequest::kGetAttributes});
  Task<SetReply> call = is_shared
                            ? session_->leases.read_shared(read)
                            : session_->router.call_slot(get_slot(directory_id), make_owner_request(read));
  const SetReply reply = co_await call;
  SHOAL_CO_TRY(reply.get_status());
  session_->direct_call_deadlines[directory_id] = reply.response.is_shared() ? now : now + kDirectCallPeriod;
  session_->record_wide_directory(directory_id, reply.response.outcome().decision());
  co_return session_->import_attributes(reply.response.outcome().attributes());
}

}  // namespace shoal
