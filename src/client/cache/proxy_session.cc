#include "client/cache/proxy_session.h"

#include "base/common/safety_rule.h"
#include "protocol/lease_terms.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxCacheSize = 32 * kMiB;
// A session follows its slot to another proxy after one to three such periods, since that empties its cache.
constexpr Duration kRebalancingDelay = 30s;
// An exit must not wait for the end of an outage.
constexpr Duration kEndTimeout = 500ms;

}  // namespace

ProxySession::ProxySession(Router& router, LeaseRenewer& renewer, RecallHooks& hooks,
                           std::uint64_t session_id)
    : router_(router),
      loop_(router.get_loop()),
      renewer_(renewer),
      hooks_(hooks),
      session_id_(session_id),
      leases_(kMaxCacheSize),
      proxies_(router, session_id) {}

SetId ProxySession::select_proxy() {
  const SetId proxy_id = leases_.get_proxy_id();
  const SetId preferred_id = has_ended_ ? kNoSet : proxies_.choose_proxy(proxy_id);
  if (preferred_id == kNoSet) return kNoSet;
  if (preferred_id == proxy_id) {
    rebalancing_time_ = MonotonicTime::max();
  } else if (leases_.get_epoch() == 0 || proxies_.is_excluded(proxy_id) || loop_.now() >= rebalancing_time_) {
    change_proxy(preferred_id);
  } else if (rebalancing_time_ == MonotonicTime::max()) {
    rebalancing_time_ = loop_.now() + kRebalancingDelay + generate_jitter(loop_, 2 * kRebalancingDelay);
  }
  return leases_.get_proxy_id();
}

void ProxySession::change_proxy(SetId proxy_id) {
  ++proxy_change_count_;
  rebalancing_time_ = MonotonicTime::max();
  renewal_start_time_.reset();
  renewal_finished_.notify_all();
  needs_acknowledgement_ = false;
  is_acknowledging_ = false;
  run_hooks(leases_.change_proxy(proxy_id).ended_keys, /*needs_acknowledgement=*/false);
}

bool ProxySession::is_renewal_overdue() const {
  return renewal_start_time_ && loop_.now() >= *renewal_start_time_ + ProxyCaller::kFallbackDelay;
}

void ProxySession::prepare_owner_request(pb::SetRequest& request) {
  request.set_session_id(session_id_);
  pb::LeaseRequest& lease_request = *request.mutable_lease_request();
  if (request.lease_interest() == pb::LEASE_INTEREST_NONE || has_ended_ || is_renewal_overdue()) return;
  if (leases_.get_epoch() != 0 && leases_.table.get_uncovered_slots().contains(request.slot()))
    return start_due_renewal(kReadLeaseTerm);
  lease_request.set_session_proxy_set_id(leases_.get_proxy_id());
}

pb::SetRequest ProxySession::make_proxy_request() {
  advance_acknowledged_position();
  pb::SetRequest request;
  request.set_session_id(session_id_);
  request.set_watches_moves(watches_moves);
  request.mutable_lease_request()->set_session_epoch(acknowledged_epoch_);
  request.mutable_lease_request()->set_acknowledged_position(acknowledged_position_);
  return request;
}

Task<SetReply> ProxySession::call_proxy(const LeasedRead& read, pb::SetRequest owner_request) {
  pb::SetRequest request = make_proxy_request();
  *request.mutable_proxy_read() = encode_leased_read(read);
  return proxies_.call_proxy(leases_.get_proxy_id(), std::move(request), std::move(owner_request),
                             renewal_start_time_.value_or(loop_.now()));
}

std::shared_ptr<ReadLease> ProxySession::apply_reply(const LeasedRead& read, const SetReply& reply,
                                                     SessionLeases::RequestStart start) {
  if (!reply.response.has_lease() && !reply.response.is_lease_pending()) return nullptr;
  const SessionLeases::Effects effects = leases_.apply_reply(&read, reply, start);
  if (reply.response.has_session_update()) {
    renewer_.announce_session(reply.response.session_update().proxy_set_id());
  } else if (reply.response.has_lease() || leases_.get_epoch() == 0) {
    start_due_renewal(kReadLeaseTerm);
  }
  run_hooks(effects.ended_keys, reply.response.session_update().needs_acknowledgement());
  return effects.lease;
}

void ProxySession::handle_push(const pb::SessionUpdate& update) {
  if (update.proxy_set_id() != leases_.get_proxy_id()) return;
  run_hooks(leases_.apply_push(update).ended_keys, /*needs_acknowledgement=*/true);
}

void ProxySession::run_hooks(const std::vector<LeaseKey>& ended_keys, bool needs_acknowledgement) {
  // A hook can finish at once, or send a request. The position must wait for the later ones too.
  const std::uint64_t first_step_id = last_step_id_ + 1;
  for (std::size_t index = 0; index < ended_keys.size(); ++index)
    pending_steps_[++last_step_id_] = {.deadline = loop_.now() + kProxyClientTerm};
  pending_steps_[++last_step_id_] = {.epoch = leases_.get_epoch(),
                                     .position = leases_.get_position(),
                                     .needs_acknowledgement = needs_acknowledgement};
  for (std::size_t index = 0; index < ended_keys.size(); ++index) {
    hooks_.run_hooks(ended_keys[index], [this, step_id = first_step_id + index] {
      pending_steps_.erase(step_id);
      start_due_acknowledgement();
    });
  }
  start_due_acknowledgement();
}

void ProxySession::advance_acknowledged_position() {
  for (auto step = pending_steps_.begin(); step != pending_steps_.end(); step = pending_steps_.erase(step)) {
    if (loop_.now() < step->second.deadline && is_enforced(SafetyRule::kAcknowledgeAfterHooks)) return;
    needs_acknowledgement_ |= step->second.needs_acknowledgement;
    if (step->second.epoch == 0) continue;
    acknowledged_epoch_ = step->second.epoch;
    acknowledged_position_ = step->second.position;
  }
}

void ProxySession::start_due_acknowledgement() {
  advance_acknowledged_position();
  if (needs_acknowledgement_ && !is_acknowledging_ && leases_.get_proxy_id() != kNoSet)
    tasks_.spawn(run_acknowledgement());
}

Task<> ProxySession::run_acknowledgement() {
  const std::uint64_t proxy_change_count = proxy_change_count_;
  needs_acknowledgement_ = false;
  is_acknowledging_ = true;
  static_cast<void>(co_await send_renewal());
  if (proxy_change_count != proxy_change_count_) co_return;
  is_acknowledging_ = false;
  start_due_acknowledgement();
}

void ProxySession::start_due_renewal(Duration term) {
  if (loop_.now() >= leases_.table.renewal_time + term * 2 / 3) start_renewal();
}

void ProxySession::start_renewal() {
  if (!renewal_start_time_ && leases_.get_proxy_id() != kNoSet) tasks_.spawn(run_renewal());
}

Task<> ProxySession::renew_session() {
  start_renewal();
  if (renewal_start_time_) co_await renewal_finished_.wait();
}

Task<> ProxySession::wait_briefly_for_renewal() {
  start_renewal();
  if (renewal_start_time_ && !is_renewal_overdue())
    co_await renewal_finished_.wait_for(*renewal_start_time_ + ProxyCaller::kFallbackDelay - loop_.now());
}

Task<> ProxySession::run_renewal() {
  const std::uint64_t proxy_change_count = proxy_change_count_;
  renewal_start_time_ = loop_.now();
  const bool is_renewed = co_await send_renewal();
  if (proxy_change_count != proxy_change_count_) co_return;
  if (!is_renewed) proxies_.exclude_proxy(leases_.get_proxy_id());
  select_proxy();
  if (proxy_change_count != proxy_change_count_) co_return;
  if (!is_renewed) {
    // There is no other proxy. The renewal stays overdue for a while, so that reads neither wait nor repeat
    // it.
    renewal_start_time_ = loop_.now() - ProxyCaller::kFallbackDelay;
    renewal_finished_.notify_all();
    co_await sleep_for(loop_, ProxyCaller::kFallbackDelay);
    if (proxy_change_count != proxy_change_count_) co_return;
  }
  renewal_start_time_.reset();
  renewal_finished_.notify_all();
}

Task<bool> ProxySession::send_renewal() {
  const SetId proxy_id = leases_.get_proxy_id();
  const SessionLeases::RequestStart start = leases_.start_request();
  pb::SetRequest request = make_proxy_request();
  request.mutable_renew_session();
  renewer_.announce_session(proxy_id);
  const SetReply reply = co_await proxies_.call_with_timeout(proxy_id, std::move(request));
  if (!reply.response.has_session_update()) co_return false;
  const SessionLeases::Effects effects = leases_.apply_reply(nullptr, reply, start);
  proxies_.record_renewal(proxy_id);
  run_hooks(effects.ended_keys, reply.response.session_update().needs_acknowledgement());
  co_return true;
}

Task<> ProxySession::end_session() {
  if (hooks_.has_ended_subscription()) co_return;
  has_ended_ = true;
  const SetId proxy_id = leases_.get_proxy_id();
  const bool has_session = leases_.get_epoch() != 0;
  change_proxy(kNoSet);
  if (!has_session) co_return;
  const Promise<bool> finished(loop_);
  const auto send_end = [&]() -> Task<> {
    const Promise<bool> hooks_finished(loop_);
    hooks_.call_when_idle([hooks_finished] { hooks_finished.set_value(true); });
    co_await hooks_finished.get_future();
    pb::SetRequest request;
    request.set_session_id(session_id_);
    request.mutable_renew_session()->set_ends_session(true);
    co_await router_.call_set(proxy_id, std::move(request));
    finished.set_value(true);
  };
  Timer timeout(loop_);
  timeout.start(kEndTimeout, [&finished] { finished.set_value(false); });
  TaskScope call;
  call.spawn(send_end());
  co_await finished.get_future();
}

}  // namespace shoal
