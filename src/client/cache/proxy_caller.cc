#include "client/cache/proxy_caller.h"

#include "base/common/hash.h"
#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr int kCandidateCount = 8;
// The owner is asked too after this long. It doubles with each excluded proxy, so that an overloaded client
// or volume does not cause a series of changes, each of which empties the cache.
constexpr Duration kFallbackDelay = 250ms;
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

SetId ProxyCaller::choose_proxy() {
  std::erase_if(exclusion_end_times_,
                [&](const auto& item) { return item.second <= router_.get_loop().now(); });
  for (int index = 0; index < kCandidateCount; ++index) {
    const SetId set_id = router_.find_owner(get_candidate_slot(session_id_, index));
    if (!exclusion_end_times_.contains(set_id) && !router_.is_unreachable(set_id)) return set_id;
  }
  return kNoSet;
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
                                       pb::SetRequest owner_request) {
  EventLoop& loop = router_.get_loop();
  const Duration fallback_delay =
      kFallbackDelay * (1 << std::min(exclusion_end_times_.size(), kMaxDoublingCount));
  std::optional<SetReply> proxy_reply;
  std::optional<SetReply> owner_reply;
  Notifier replied(loop);
  TaskScope calls;
  calls.spawn(store_reply(router_.call_set(proxy_id, std::move(proxy_request)), proxy_reply, replied));
  if (!proxy_reply) co_await replied.wait_for(fallback_delay);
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
  if (proxy_reply && proxy_reply->response.is_proxied()) co_return *std::move(proxy_reply);

  const MonotonicTime fallback_time = loop.now();
  calls.spawn(store_reply(router_.call_slot(slot, std::move(owner_request)), owner_reply, replied));
  while (!owner_reply) {
    co_await replied.wait();
    if (proxy_reply && proxy_reply->response.is_proxied()) co_return *std::move(proxy_reply);
  }
  // If the owner is slow too, the proxy has probably been waiting for it.
  if (!proxy_reply && loop.now() - fallback_time < fallback_delay / 4) exclude_proxy(proxy_id);
  co_return *std::move(owner_reply);
}

}  // namespace shoal
