#include "client/cache/heartbeat_sender.h"

#include "base/common/safety_rule.h"
#include "client/session.h"

namespace shoal {
namespace {

constexpr Duration kProxyTimeout = kMaxRelayDelay + kRelayTimeout + 100ms;
// FileWatches looks for a due heartbeat every 50 ms.
constexpr Duration kHeartbeatLead = 80ms;
// A heartbeat includes the handles that would be due before the next one has been answered.
constexpr Duration kHandleLead = kLeaseRenewalPeriod + 2 * kProxyTimeout;
// With 40 sets, this is one message a second.
constexpr Duration kRelayedAnnouncementPeriod = 2min;

}  // namespace

HeartbeatSender::HeartbeatSender(Session& session)
    : session_(session), proxies_(session.router, session.id) {}

bool HeartbeatSender::take_due_heartbeat() {
  if (session_.get_loop().now() < next_heartbeat_time_) return false;
  next_heartbeat_time_ = MonotonicTime::max();
  return true;
}

void HeartbeatSender::start_renewals(std::map<SetId, Handler> handlers) {
  if (const SetId proxy_id = handlers.size() > 1 ? proxies_.choose_proxy() : kNoSet; proxy_id != kNoSet)
    return tasks_.spawn(send_heartbeat(proxy_id, std::move(handlers)));
  for (auto& [set_id, handler] : handlers) {
    session_.renewer.announce_session(set_id);
    tasks_.spawn(renew_directly(set_id, session_.renewer.make_renewal(set_id), std::move(handler)));
  }
}

Task<> HeartbeatSender::send_heartbeat(SetId proxy_id, std::map<SetId, Handler> handlers) {
  EventLoop& loop = session_.get_loop();
  // A heartbeat for one set repeats a renewal that was not answered, and the proxy waits longer for it. One
  // with releases is repeated directly, because make_renewal returns each release once.
  const bool is_repetition = handlers.size() == 1;
  std::map<SetId, std::vector<InodeId>> open_inode_ids = session_.list_due_handles(loop.now() + kHandleLead);
  pb::SetRequest request;
  request.set_session_id(session_.id);
  for (const auto& [set_id, handler] : handlers) {
    pb::ClientHeartbeat::Renewal& renewal = *request.mutable_heartbeat()->add_renewals();
    renewal.set_set_id(set_id);
    *renewal.mutable_holder() = session_.renewer.make_renewal(set_id);
    if (const std::vector<InodeId>& inode_ids = open_inode_ids[set_id];
        std::ssize(inode_ids) <= kMaxBatchItemCount)
      renewal.mutable_holder()->mutable_open_inode_ids()->Assign(inode_ids.begin(), inode_ids.end());
  }
  const SetReply reply = co_await call_proxy(proxy_id, request);
  const auto& answers = reply.response.watch_renewals();
  if (answers.empty()) {
    if (!is_repetition) proxies_.exclude_proxy(proxy_id);
  } else if (!is_repetition) {
    next_heartbeat_time_ = loop.now() + reply.response.next_relay_ms() * 1ms - kHeartbeatLead;
  }
  for (int index = 0; index < request.heartbeat().renewals_size(); ++index) {
    const pb::ClientHeartbeat::Renewal& renewal = request.heartbeat().renewals(index);
    const SetId set_id = renewal.set_id();
    session_.renewer.announce_session(set_id, kRelayedAnnouncementPeriod);
    if (index < answers.size() && answers[index].epoch() == 0 && !is_repetition &&
        renewal.holder().releases().empty()) {
      std::map<SetId, Handler> repeated_handlers{{set_id, std::move(handlers[set_id])}};
      tasks_.spawn(send_heartbeat(proxy_id, std::move(repeated_handlers)));
      continue;
    }
    if (index >= answers.size() || answers[index].epoch() == 0) {
      tasks_.spawn(renew_directly(set_id, renewal.holder(), std::move(handlers[set_id])));
      continue;
    }
    for (const InodeId inode_id : renewal.holder().open_inode_ids())
      session_.record_handle_renewal(inode_id, reply.send_time);
    handlers[set_id](answers[index], reply.send_time);
  }
}

Task<SetReply> HeartbeatSender::call_proxy(SetId proxy_id, pb::SetRequest request) {
  const Duration max_duration =
      kProxyTimeout + (request.heartbeat().renewals_size() == 1 ? kLongWatchTerm : 0s);
  const Promise<SetReply> result(session_.get_loop());
  const auto send_request = [&]() -> Task<> {
    SetReply reply = co_await session_.router.call_set(proxy_id, std::move(request));
    result.set_value(std::move(reply));
  };
  Timer timeout(session_.get_loop());
  if (is_enforced(SafetyRule::kRenewDirectlyWithoutProxy))
    timeout.start(max_duration, [&result] { result.set_value(SetReply()); });
  TaskScope call;
  call.spawn(send_request());
  co_return co_await result.get_future();
}

Task<> HeartbeatSender::renew_directly(SetId set_id, pb::RenewLeases::Holder holder, Handler handler) {
  holder.clear_open_inode_ids();
  const SetReply reply = co_await session_.renewer.renew_leases(set_id, std::move(holder));
  const auto& answers = reply.response.watch_renewals();
  handler(answers.empty() ? pb::WatchRenewal::default_instance() : answers[0], reply.send_time);
}

}  // namespace shoal
