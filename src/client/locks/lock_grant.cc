#include "client/locks/lock_grant.h"

#include "client/session.h"
#include "protocol/file_lock_rules.h"

namespace shoal {

std::shared_ptr<LockGrant> find_lock_grant(const Session& session, InodeId inode_id) {
  const auto grant = session.lock_grants.find(inode_id);
  return grant == session.lock_grants.end() ? nullptr : grant->second;
}

Task<SetReply> call_under_grant(Session& session, std::shared_ptr<LockGrant> grant, Slot slot,
                                pb::SetRequest request, std::vector<Bytes> payloads) {
  using enum LockGrant::State;
  if (grant && grant->state == kExpired)
    co_return make_reply(make_lock_expiry_error(find_written_inode(request)));
  if (grant && grant->state != kReleased) {
    request.set_lock_grant_id(grant->id);
    SetReply reply = co_await session.call_mutation(slot, request, payloads);
    if (reply.get_code() != ErrorCode::kLockExpired) co_return reply;
    // A set cannot tell an expiry from an unlock that has overtaken the request.
    while (grant->state == kReleasing) co_await grant->state_changed.wait();
    if (grant->state != kReleased) co_return reply;
    request.clear_lock_grant_id();
  }
  co_return co_await session.call_mutation(slot, std::move(request), std::move(payloads));
}

}  // namespace shoal
