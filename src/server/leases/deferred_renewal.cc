#include "server/leases/deferred_renewal.h"

#include "base/runtime/async.h"
#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

Task<> repeat_renewal(EventLoop& loop, SetLeader& leader, ConnectionId connection_id, pb::SetRequest request,
                      Promise<bool> is_due) {
  while (true) {
    SetReply reply;
    LeaderCall call{connection_id, request, {}, reply};
    co_await leader.handle_request(call);
    if (!reply.get_status()) co_return is_due.set_value(true);
    co_await sleep_for(loop, kHandleRenewalPeriod);
  }
}

}  // namespace

Task<> defer_handle_renewal(Transport& transport, SetLeader& leader, const Peer& peer,
                            const pb::SetRequest& request) {
  const Promise<bool> is_due(transport.get_loop());
  if (!transport.try_defer_reply(peer, is_due)) co_return;
  TaskScope repetition;
  repetition.spawn(repeat_renewal(transport.get_loop(), leader, peer.connection_id, request, is_due));
  co_await is_due.get_future();
}

}  // namespace shoal
