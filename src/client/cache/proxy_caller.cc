#include "client/cache/proxy_caller.h"

#include "base/common/hash.h"
#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr int kCandidateCount = 8;
// The owner is asked too after this long. It doubles with each excluded proxy, so that an overloaded client
// or volume does not cause a series of changes, each of which empties the cache.
constexpr Duration kFallbackDelay = 250ms;
constexpr Duration kMaxOwnerWait = 10s;
constexpr Duration kProxyCheckPeriod = 50ms;
constexpr std::size_t kMaxDoublingCount = 3;
constexpr Duration kExclusionPeriod = 30s;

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
  // A proxy that has just answered a probe or another request is probably waiting for the owner, which one
  // more read would delay.
  if (router_.has_recent_answer(proxy_id)) {
    const MonotonicTime deadline = loop.now() + kMaxOwnerWait;
    while (!proxy_reply && loop.now() < deadline && !router_.is_unreachable(proxy_id, SetAccess::kCommit))
      co_await replied.wait_for(kProxyCheckPeriod);
  }
  if (proxy_reply && proxy_reply->response.is_proxied()) co_return *std::move(proxy_reply);

  const MonotonicTime fallback_time = loop.now();
  const Slot slot = owner_request.slot();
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
