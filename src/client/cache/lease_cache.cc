#include "client/cache/lease_cache.h"

#include "base/runtime/async.h"

namespace shoal {

LeaseCache::LeaseCache(Router& router, LeaseRenewer& renewer, std::uint64_t session_id)
    : router_(router), session_(router, renewer, recall_hooks, session_id) {}

bool LeaseCache::count_content_read(InodeId inode_id) {
  return history.count_read({.inode_id = inode_id}, router_.get_loop().now()).interest ==
         pb::LEASE_INTEREST_READ;
}

std::shared_ptr<ReadLease> LeaseCache::find_valid_lease(const LeasedRead& read) {
  std::shared_ptr<ReadLease> lease = session_.get_table().find_lease(read);
  if (lease && router_.get_loop().now() < lease->get_expiry_time()) return lease;
  if (read.operation != pb::SetRequest::kGetPermissions) return nullptr;
  return find_valid_lease({.inode_id = read.inode_id, .operation = pb::SetRequest::kGetAttributes});
}

std::shared_ptr<ReadLease> LeaseCache::find_renewable_lease(const LeasedRead& read) {
  std::shared_ptr<ReadLease> lease = session_.get_table().find_lease(read);
  if (lease && router_.get_loop().now() < lease->get_lifetime_end()) return lease;
  if (read.operation != pb::SetRequest::kGetPermissions) return nullptr;
  return find_renewable_lease({.inode_id = read.inode_id, .operation = pb::SetRequest::kGetAttributes});
}

const pb::Attributes* LeaseCache::find_shared_attributes(InodeId inode_id) {
  const std::shared_ptr<ReadLease> lease =
      session_.get_table().find_lease({.inode_id = inode_id, .operation = pb::SetRequest::kGetAttributes});
  return lease && lease->is_proxied ? &lease->reply.response.outcome().attributes() : nullptr;
}

std::shared_ptr<ReadLease> LeaseCache::try_read(const LeasedRead& read, bool watches_moves) {
  session_.watches_moves |= watches_moves;
  std::shared_ptr<ReadLease> lease = find_valid_lease(read);
  if (!lease) return nullptr;
  if (history.count_read({read.inode_id, read.name}, router_.get_loop().now()).is_first_read)
    history.record_answer(read, lease->reply.response.outcome(), lease->is_proxied);
  refresh_lease(*lease);
  return lease;
}

Task<LeaseCache::Answer> LeaseCache::read(Slot slot, pb::SetRequest request, bool is_hot) {
  LeasedRead read = to_leased_read(request);
  if (const std::shared_ptr<ReadLease> lease = try_read(read, request.watches_moves()))
    return make_ready_task(Answer{lease->reply.response.outcome(), true, {lease}});
  const ReadHistory::Advice advice = history.count_read({read.inode_id, read.name}, router_.get_loop().now());
  request.set_slot(slot);
  request.set_lease_interest(is_hot ? pb::LEASE_INTEREST_READ : advice.interest);
  return read_without_valid_lease(std::move(read), std::move(request), is_hot);
}

Task<std::shared_ptr<ReadLease>> LeaseCache::revalidate_lease(const LeasedRead& read) {
  if (!find_renewable_lease(read)) co_return nullptr;
  co_await session_.wait_briefly_for_renewal();
  co_return find_valid_lease(read);
}

Task<LeaseCache::Answer> LeaseCache::read_without_valid_lease(LeasedRead read, pb::SetRequest request,
                                                              bool is_hot) {
  const std::shared_ptr<ReadLease> lease = co_await revalidate_lease(read);
  if (lease) co_return Answer{lease->reply.response.outcome(), true, {lease}};
  const bool uses_proxy = history.is_probably_shared(read);
  Answer answer = co_await fetch_answer(std::move(read), std::move(request), uses_proxy);
  // Such a caller uses the lease at once.
  if (is_hot && !answer.lease.lease.expired() && answer.lease.get_expiry_time() <= router_.get_loop().now())
    co_await session_.wait_briefly_for_renewal();
  co_return answer;
}

Task<SetReply> LeaseCache::read_shared(LeasedRead read) {
  std::shared_ptr<ReadLease> lease = find_valid_lease(read);
  if (!lease) lease = co_await revalidate_lease(read);
  if (lease) co_return lease->reply;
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
  const bool needs_session = uses_proxy || request.lease_interest() != pb::LEASE_INTEREST_NONE;
  const bool has_proxy = needs_session && session_.select_proxy() != kNoSet;
  session_.prepare_owner_request(request);
  const SessionLeases::RequestStart start = session_.start_request();
  const Slot slot = request.slot();
  Task<SetReply> call = uses_proxy && has_proxy ? session_.call_proxy(read, std::move(request))
                                                : router_.call_slot(slot, std::move(request));
  Fetched fetched{.reply = co_await call};
  fetched.lease = {session_.apply_reply(read, fetched.reply, start)};
  co_return fetched;
}

void LeaseCache::refresh_lease(ReadLease& lease) {
  session_.start_due_renewal(lease.get_term());
  if (lease.lifetime && router_.get_loop().now() >= lease.reply.send_time + *lease.lifetime * 2 / 3 &&
      !std::exchange(lease.is_refreshing, true))
    tasks_.spawn(request_again(lease));
}

Task<LeaseCache::Answer> LeaseCache::request_again(const ReadLease& lease) {
  pb::SetRequest request = make_owner_request(lease.read);
  request.set_lease_interest(pb::LEASE_INTEREST_READ);
  request.set_watches_moves(session_.watches_moves && !request.has_lookup());
  return fetch_answer(lease.read, std::move(request), /*uses_proxy=*/false);
}

Task<> LeaseCache::renew_lease(LeaseRef reference) {
  const std::shared_ptr<ReadLease> lease = reference.lease.lock();
  if (!lease || lease->table == nullptr) co_return;
  if (lease->get_lifetime_end() < router_.get_loop().now() + lease->get_term())
    co_await request_again(*lease);
  co_await session_.renew_session();
}

}  // namespace shoal
