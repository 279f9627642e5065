#include "client/cache/proxy_caller.h"

#include "base/common/hash.h"
#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr int kCandidateCount = 8;
// Longer than a failover. It doubles as kFallbackDelay does.
constexpr Duration kMaxProxySilence = 2s;
constexpr std::size_t kMaxDoublingCount = 3;
constexpr Duration kExclusionPeriod = 30s;
// A proxy fetches twice for a reader that arrives during a fetch.
constexpr int kMaxFetchCount = 2;
// The wait for an owner that answers nobody adds to the request timeout, so it is a fraction of that.
constexpr int kOwnerWaitDivisor = 16;
// The queue of a slow owner may be growing, and each ping adds to it.
constexpr int kSlowOwnerRoundTripCount = 8;
constexpr int kPingRetentionInRoundTrips = 4;

Task<> store_reply(Task<SetReply> call, std::optional<SetReply>& reply, Notifier& replied) {
  reply = co_await call;
  replied.notify_all();
}

}  // namespace

Slot ProxyCaller::get_candidate_slot(std::uint64_t session_id, int candidate_index) {
  return get_slot(hash_bytes({}, session_id + candidate_index));
}

SetId ProxyCaller::choose_proxy(SetId current_id) {
  std::erase_if(exclusion_end_times_,
                [&](const auto& item) { return item.second <= router_.get_loop().now(); });
  for (int index = 0; index < kCandidateCount; ++index) {
    const SetId set_id = router_.find_owner(get_candidate_slot(session_id_, index));
    if (!is_excluded(set_id) && (set_id == current_id || !router_.is_unreachable(set_id))) return set_id;
  }
  return kNoSet;
}

bool ProxyCaller::is_excluded(SetId proxy_id) const {
  return exclusion_end_times_.contains(proxy_id) || router_.get_layout().is_removed(proxy_id);
}

void ProxyCaller::record_renewal(SetId proxy_id) {
  if (exclusion_end_times_.contains(proxy_id) && choose_proxy() == kNoSet)
    exclusion_end_times_.erase(proxy_id);
}

int ProxyCaller::get_delay_factor() const {
  return 1 << std::min(exclusion_end_times_.size(), kMaxDoublingCount);
}

void ProxyCaller::record_fallback(SetId proxy_id, SetId owner_id, MonotonicTime start_time) {
  const MonotonicTime now = router_.get_loop().now();
  std::erase_if(first_fallback_times_,
                [now](const auto& item) { return now - item.second >= kExclusionPeriod; });
  if (now - first_fallback_times_.try_emplace({proxy_id, owner_id}, start_time).first->second >=
      kMaxProxySilence * get_delay_factor())
    exclude_proxy(proxy_id);
}

Task<SetReply> ProxyCaller::call_with_timeout(SetId proxy_id, pb::SetRequest request) {
  std::optional<SetReply> reply;
  Notifier replied(router_.get_loop());
  TaskScope call;
  call.spawn(store_reply(router_.call_set(proxy_id, std::move(request)), reply, replied));
  // A pause of this process uses up only one of the two halves.
  const Duration timeout = kMaxProxySilence * get_delay_factor();
  for (int count = 0; count < 2 && !reply; ++count) co_await replied.wait_for(timeout / 2);
  co_return std::move(reply).value_or(SetReply());
}

void ProxyCaller::exclude_proxy(SetId proxy_id) {
  exclusion_end_times_[proxy_id] = router_.get_loop().now() + kExclusionPeriod;
}

Task<> ProxyCaller::wait_for_owner(SetId owner_id) {
  EventLoop& loop = router_.get_loop();
  for (const MonotonicTime start_time = loop.now();;) {
    const auto [position, is_new] = owner_pings_.try_emplace(owner_id);
    if (is_new) position->second = std::make_shared<OwnerPing>(OwnerPing{.finished = Notifier(loop)});
    const std::shared_ptr<OwnerPing> ping = position->second;
    if (is_new) tasks_.spawn(ping_owner(owner_id, ping));
    if (!ping->round_trip_time) co_await ping->finished.wait();
    const Duration round_trip_time = ping->round_trip_time.value_or(0s);
    if (round_trip_time < kFallbackDelay)
      co_return co_await sleep_for(loop, kMaxFetchCount * round_trip_time);
    const Duration remaining_time = start_time + kSlowOwnerRoundTripCount * round_trip_time - loop.now();
    if (remaining_time <= 0s) co_return;
    co_await sleep_for(loop, remaining_time);
  }
}

Task<> ProxyCaller::ping_owner(SetId owner_id, std::shared_ptr<OwnerPing> ping) {
  pb::SetRequest request;
  request.mutable_ping();
  const SetReply reply = co_await router_.call_set(owner_id, std::move(request));
  ping->round_trip_time = reply.get_status() ? router_.get_loop().now() - reply.send_time : 0s;
  ping->finished.notify_all();
  if (ping->round_trip_time >= kFallbackDelay)
    co_await sleep_for(router_.get_loop(), kPingRetentionInRoundTrips * *ping->round_trip_time);
  owner_pings_.erase(owner_id);
}

Task<SetReply> ProxyCaller::call_proxy(SetId proxy_id, pb::SetRequest proxy_request,
                                       pb::SetRequest owner_request, MonotonicTime start_time) {
  EventLoop& loop = router_.get_loop();
  const Duration fallback_delay = kFallbackDelay * get_delay_factor();
  std::optional<SetReply> proxy_reply;
  std::optional<SetReply> owner_reply;
  Notifier replied(loop);
  TaskScope calls;
  calls.spawn(store_reply(router_.call_set(proxy_id, std::move(proxy_request)), proxy_reply, replied));
  if (!proxy_reply)
    co_await replied.wait_for(std::max<Duration>(start_time + fallback_delay - loop.now(), 0s));
  const Slot slot = owner_request.slot();
  // The proxy may be waiting for the owner. If that is overloaded, a read from each client would keep it so.
  if (!proxy_reply) {
    bool is_overdue = false;
    const auto notify_when_overdue = [&]() -> Task<> {
      co_await wait_for_owner(router_.find_owner(slot));
      is_overdue = true;
      replied.notify_all();
    };
    TaskScope timeout;
    timeout.spawn(notify_when_overdue());
    const Duration max_silence = router_.get_request_timeout() / kOwnerWaitDivisor;
    const MonotonicTime deadline = loop.now() + max_silence;
    const auto is_owner_silent = [&] {
      return loop.now() >= deadline &&
             std::ranges::count(router_.list_answering_sets(max_silence), router_.find_owner(slot)) == 0;
    };
    while (!proxy_reply && !is_overdue && !is_owner_silent() && !router_.is_unreachable(proxy_id))
      co_await replied.wait_for(kFallbackDelay);
  }
  if (proxy_reply && proxy_reply->response.is_proxied()) {
    first_fallback_times_.erase({proxy_id, router_.find_owner(slot)});
    co_return *std::move(proxy_reply);
  }

  const MonotonicTime fallback_time = loop.now();
  calls.spawn(store_reply(router_.call_slot(slot, std::move(owner_request)), owner_reply, replied));
  while (!owner_reply) {
    co_await replied.wait();
    if (proxy_reply && proxy_reply->response.is_proxied()) co_return *std::move(proxy_reply);
  }
  // If the owner is slow too, the proxy has probably been waiting for it.
  if (!proxy_reply && loop.now() - fallback_time < fallback_delay / 4)
    record_fallback(proxy_id, router_.find_owner(slot), start_time);
  co_return *std::move(owner_reply);
}

}  // namespace shoal
