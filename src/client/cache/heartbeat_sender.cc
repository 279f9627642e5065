#include "client/cache/heartbeat_sender.h"

#include "base/common/safety_rule.h"
#include "client/cache/file_cache.h"
#include "client/session.h"

namespace shoal {
namespace {

constexpr Duration kProxyTimeout = kMaxRelayDelay + kRelayTimeout + 100ms;
// From the start of a heartbeat. A late renewal is also sent directly after this long, because the proxy may
// have failed, or be cut off from the grantor. Its watches are then valid for at least 0.4 s.
constexpr Duration kRepetitionTimeout = 500ms;
static_assert(kLeaseRenewalPeriod + kRepetitionTimeout + 450ms <= kLongWatchTerm - kSizeGracePeriod);
// A set that answers a direct renewal this slowly would delay the next one as it delays the proxy's.
constexpr Duration kSlowSetRoundTrip = kRepetitionTimeout - kMaxRelayDelay - kRelayTimeout;
constexpr Duration kSlowSetRetention = 30s;
// Exceeds the time for which a proxy holds a repetition.
constexpr Duration kSlowSetRepetitionTimeout = 2 * kLeaseRenewalPeriod;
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
  const MonotonicTime direct_renewal_time = loop.now() + kRepetitionTimeout;
  const SetReply reply = co_await call_proxy(proxy_id, request);
  const auto& answers = reply.response.watch_renewals();
  if (answers.empty()) {
    proxies_.exclude_proxy(proxy_id);
  } else {
    // A heartbeat that misses the proxy's next round would not align the renewals with it.
    const Duration delay = reply.response.next_relay_ms() * 1ms - kHeartbeatLead;
    next_heartbeat_time_ = delay >= 0s ? loop.now() + delay : MonotonicTime::max();
  }
  for (int index = 0; index < request.heartbeat().renewals_size(); ++index) {
    const pb::ClientHeartbeat::Renewal& renewal = request.heartbeat().renewals(index);
    const SetId set_id = renewal.set_id();
    session_.renewer.announce_session(set_id, kRelayedAnnouncementPeriod);
    if (index < answers.size() && answers[index].epoch() != 0) {
      apply_relayed_answer(renewal.holder(), answers[index], reply.send_time, handlers[set_id]);
    } else if (index < answers.size() && answers[index].is_late()) {
      tasks_.spawn(repeat_renewal(proxy_id, renewal, direct_renewal_time, std::move(handlers[set_id])));
    } else {
      tasks_.spawn(renew_directly(set_id, renewal.holder(), std::move(handlers[set_id])));
    }
  }
}

void HeartbeatSender::apply_relayed_answer(const pb::RenewLeases::Holder& holder,
                                           const pb::WatchRenewal& answer, MonotonicTime send_time,
                                           const Handler& handler) {
  for (const InodeId inode_id : holder.open_inode_ids()) session_.record_handle_renewal(inode_id, send_time);
  handler(answer, send_time);
}

Task<> HeartbeatSender::repeat_renewal(SetId proxy_id, pb::ClientHeartbeat::Renewal renewal,
                                       MonotonicTime direct_renewal_time, Handler handler) {
  EventLoop& loop = session_.get_loop();
  bool has_proxy_replied = false;
  bool is_answered = false;
  Notifier replied(loop);
  const Handler handle_first_answer = [&](const pb::WatchRenewal& answer, MonotonicTime send_time) {
    if (!std::exchange(is_answered, true)) handler(answer, send_time);
    replied.notify_all();
  };
  const auto send_repetition = [&]() -> Task<> {
    pb::SetRequest request;
    request.set_session_id(session_.id);
    request.mutable_heartbeat()->set_is_repetition(true);
    *request.mutable_heartbeat()->add_renewals() = renewal;
    const SetReply reply = co_await session_.router.call_set(proxy_id, std::move(request));
    has_proxy_replied = true;
    if (const auto& answers = reply.response.watch_renewals(); !answers.empty() && answers[0].epoch() != 0)
      apply_relayed_answer(renewal.holder(), answers[0], reply.send_time, handle_first_answer);
    replied.notify_all();
  };
  TaskScope calls;
  calls.spawn(send_repetition());
  if (loop.now() < slow_set_expiry_times_[renewal.set_id()])
    direct_renewal_time = loop.now() + kSlowSetRepetitionTimeout;
  if (!has_proxy_replied && loop.now() < direct_renewal_time)
    co_await replied.wait_for(direct_renewal_time - loop.now());
  if (!is_answered) calls.spawn(renew_directly(renewal.set_id(), renewal.holder(), handle_first_answer));
  while (!is_answered) co_await replied.wait();
}

Task<SetReply> HeartbeatSender::call_proxy(SetId proxy_id, pb::SetRequest request) {
  const Promise<SetReply> result(session_.get_loop());
  const auto send_request = [&]() -> Task<> {
    SetReply reply = co_await session_.router.call_set(proxy_id, std::move(request));
    result.set_value(std::move(reply));
  };
  Timer timeout(session_.get_loop());
  if (is_enforced(SafetyRule::kRenewDirectlyWithoutProxy))
    timeout.start(kProxyTimeout, [&result] { result.set_value(SetReply()); });
  TaskScope call;
  call.spawn(send_request());
  co_return co_await result.get_future();
}

Task<> HeartbeatSender::renew_directly(SetId set_id, pb::RenewLeases::Holder holder, Handler handler) {
  holder.clear_open_inode_ids();
  const SetReply reply = co_await session_.renewer.renew_leases(set_id, std::move(holder));
  const MonotonicTime now = session_.get_loop().now();
  slow_set_expiry_times_[set_id] = now - reply.send_time >= kSlowSetRoundTrip ? now + kSlowSetRetention : now;
  const auto& answers = reply.response.watch_renewals();
  handler(answers.empty() ? pb::WatchRenewal::default_instance() : answers[0], reply.send_time);
}

}  // namespace shoal
