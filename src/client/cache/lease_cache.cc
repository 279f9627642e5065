#include "client/cache/lease_cache.h"

#include <set>

#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxCacheSize = 32 * kMiB;
constexpr Duration kMaxRecallWait = 3s;
// An exit must not wait for the end of an outage.
constexpr Duration kReleaseTimeout = 500ms;

}  // namespace

LeaseCache::LeaseCache(Router& router, LeaseRenewer& renewer, std::uint64_t session_id)
    : router_(router),
      renewer_(renewer),
      session_id_(session_id),
      holder_(session_id, kMaxCacheSize),
      proxies_(router, session_id) {}

bool LeaseCache::count_content_read(InodeId inode_id) {
  return history.count_read({.inode_id = inode_id}, router_.get_loop().now()).interest ==
         pb::LEASE_INTEREST_READ;
}

std::shared_ptr<ReadLease> LeaseCache::find_valid_lease(const LeasedRead& read) {
  std::shared_ptr<ReadLease> lease = holder_.find_lease(read);
  if (lease && router_.get_loop().now() < lease->get_expiry_time()) return lease;
  if (read.operation != pb::SetRequest::kGetPermissions) return nullptr;
  return find_valid_lease({.inode_id = read.inode_id, .operation = pb::SetRequest::kGetAttributes});
}

const pb::Attributes* LeaseCache::find_shared_attributes(InodeId inode_id) {
  const std::shared_ptr<ReadLease> lease =
      holder_.find_lease({.inode_id = inode_id, .operation = pb::SetRequest::kGetAttributes});
  return lease && lease->session->grantor.is_proxy ? &lease->reply.response.outcome().attributes() : nullptr;
}

std::shared_ptr<ReadLease> LeaseCache::try_read(const LeasedRead& read, bool watches_moves) {
  watches_moves_ |= watches_moves;
  std::shared_ptr<ReadLease> lease = find_valid_lease(read);
  if (!lease) return nullptr;
  const ReadHistory::Advice advice = history.count_read({read.inode_id, read.name}, router_.get_loop().now());
  if (advice.is_first_read)
    history.record_answer(read, lease->reply.response.outcome(), lease->session->grantor.is_proxy);
  refresh_lease(*lease, advice.is_recurring);
  return lease;
}

Task<LeaseCache::Answer> LeaseCache::read(Slot slot, pb::SetRequest request, bool is_hot) {
  LeasedRead read = to_leased_read(request);
  if (const std::shared_ptr<ReadLease> lease = try_read(read, request.watches_moves()))
    return make_ready_task(Answer{lease->reply.response.outcome(), true, {lease}});
  const ReadHistory::Advice advice = history.count_read({read.inode_id, read.name}, router_.get_loop().now());
  request.set_slot(slot);
  request.set_lease_interest(is_hot ? pb::LEASE_INTEREST_READ : advice.interest);
  request.mutable_lease_request()->set_is_recurring(advice.is_recurring);
  const bool uses_proxy = history.is_probably_shared(read);
  return fetch_answer(std::move(read), std::move(request), uses_proxy);
}

Task<SetReply> LeaseCache::read_shared(LeasedRead read) {
  if (const std::shared_ptr<ReadLease> lease = find_valid_lease(read)) co_return lease->reply;
  co_return (co_await fetch(read, make_owner_request(read), /*uses_proxy=*/true)).reply;
}

Task<LeaseCache::Answer> LeaseCache::fetch_answer(LeasedRead read, pb::SetRequest request, bool uses_proxy) {
  Fetched fetched = co_await fetch(read, std::move(request), uses_proxy);
  pb::SetResponse& response = fetched.reply.response;
  history.record_answer(read, response.outcome(), response.is_shared());
  Answer answer{std::move(*response.mutable_outcome()), response.is_proxied() && response.has_lease(),
                std::move(fetched.lease)};
  if (response.has_chunk_epoch()) answer.content_reply = std::move(fetched.reply);
  co_return answer;
}

Task<LeaseCache::Fetched> LeaseCache::fetch(LeasedRead read, pb::SetRequest request, bool uses_proxy) {
  const std::uint64_t recall_count = holder_.get_recall_count();
  const Slot slot = request.slot();
  if (has_released_leases_) {
    request.clear_lease_request();
    co_return Fetched{.reply = co_await router_.call_slot(slot, std::move(request))};
  }
  holder_.prepare_request({.set_id = router_.find_owner(slot)}, request);
  Fetched fetched;
  if (const SetId proxy_id = uses_proxy ? proxies_.choose_proxy() : kNoSet; proxy_id != kNoSet) {
    pb::SetRequest proxy_request;
    *proxy_request.mutable_proxy_read() = encode_leased_read(read);
    proxy_request.set_watches_moves(watches_moves_);
    holder_.prepare_request({.set_id = proxy_id, .is_proxy = true}, proxy_request);
    fetched.reply = co_await proxies_.call_proxy(proxy_id, std::move(proxy_request), std::move(request));
  } else {
    fetched.reply = co_await router_.call_slot(slot, std::move(request));
  }
  if (has_released_leases_) co_return fetched;
  const LeaseHolder::Update update = holder_.apply_reply(&read, fetched.reply, recall_count);
  fetched.lease = {update.lease};
  if (const pb::Grantor& grantor = fetched.reply.response.lease().grantor(); grantor.is_proxy())
    renewer_.announce_session(grantor.set_id());
  run_hooks(update.ended_leases);
  co_return fetched;
}

// While another lease's refresh is renewing the session, this one waits for half of the remaining time.
void LeaseCache::refresh_lease(ReadLease& lease, bool is_recurring) {
  const LeaseSession& session = *lease.session;
  const MonotonicTime now = router_.get_loop().now();
  const bool is_due =
      now >= std::max(session.renewed_at + lease.term * 2 / 3, session.renewal_sent_at + lease.term / 6) ||
      (lease.lifetime && now >= lease.reply.send_time + *lease.lifetime * 2 / 3);
  if (!is_due || std::exchange(lease.is_refreshing, true)) return;
  tasks_.spawn(request_again(lease, is_recurring));
}

Task<LeaseCache::Answer> LeaseCache::request_again(const ReadLease& lease, bool is_recurring) {
  LeaseSession& session = *lease.session;
  session.renewal_sent_at = router_.get_loop().now();
  renewer_.announce_session(session.grantor.set_id);
  pb::SetRequest request = make_owner_request(lease.read);
  request.set_lease_interest(pb::LEASE_INTEREST_READ);
  request.mutable_lease_request()->set_is_recurring(is_recurring);
  request.set_watches_moves(watches_moves_ && !request.has_lookup());
  return fetch_answer(lease.read, std::move(request), session.grantor.is_proxy);
}

Task<> LeaseCache::renew_lease(LeaseRef reference) {
  if (reference.get_expiry_time() != MonotonicTime::min())
    co_await request_again(*reference.lease.lock(), /*is_recurring=*/false);
}

void LeaseCache::run_hooks(const LeaseList& ended_leases) {
  for (const std::shared_ptr<ReadLease>& lease : ended_leases) recall_hooks.run_hooks(lease->key, nullptr);
}

Task<> LeaseCache::release_leases() {
  if (recall_hooks.has_ended_subscription()) co_return;
  has_released_leases_ = true;
  EventLoop& loop = router_.get_loop();
  std::set<SetId> set_ids;
  while (!holder_.get_sessions().empty()) {
    const auto& [grantor, session] = *holder_.get_sessions().begin();
    // The grantor has stopped waiting for any other session.
    if (loop.now() - session.renewed_at < kMaxRecallWait) set_ids.insert(grantor.set_id);
    run_hooks(holder_.end_session(grantor));
  }
  if (set_ids.empty()) co_return;
  const Promise<bool> finished(loop);
  const auto send_releases = [&]() -> Task<> {
    const Promise<bool> hooks_finished(loop);
    recall_hooks.call_when_idle([hooks_finished] { hooks_finished.set_value(true); });
    co_await hooks_finished.get_future();
    pb::SetRequest request;
    request.set_session_id(session_id_);
    request.mutable_release_read_lease();
    std::vector<Task<SetReply>> calls;
    calls.reserve(set_ids.size());
    for (const SetId set_id : set_ids) calls.push_back(router_.call_set(set_id, request));
    co_await await_all(loop, std::move(calls));
    finished.set_value(true);
  };
  Timer timeout(loop);
  timeout.start(kReleaseTimeout, [&finished] { finished.set_value(false); });
  TaskScope release;
  release.spawn(send_releases());
  co_await finished.get_future();
}

void LeaseCache::handle_recall(const pb::Recall& recall) {
  const auto acknowledge = [this, recall] {
    pb::SetRequest request;
    request.set_session_id(session_id_);
    *request.mutable_release_read_lease() = recall.read_lease();
    tasks_.spawn(router_.call_set(recall.grantor().set_id(), std::move(request)));
  };
  const LeaseKey key{recall.read_lease().inode_id(), recall.read_lease().name()};
  if (key == LeaseKey()) {
    run_hooks(holder_.apply_recall_of_all({recall.grantor().set_id(), recall.grantor().is_proxy()}));
    return recall_hooks.call_when_idle(acknowledge);
  }
  static_cast<void>(holder_.apply_recall(key));
  recall_hooks.run_hooks(key, acknowledge);
}

}  // namespace shoal
