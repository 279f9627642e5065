#include "server/leases/coverage_renewer.h"

#include "protocol/lease_terms.h"

namespace shoal {
namespace {

constexpr Duration kLayoutCheckPeriod = 1s;

}  // namespace

void CoverageRenewer::start_renewals() {
  if (tasks_.empty()) tasks_.spawn(watch_layout());
}

pb::SetRequest CoverageRenewer::make_request() const {
  pb::SetRequest request;
  request.set_renew_coverage(context_.state.get_set_id());
  return request;
}

Task<> CoverageRenewer::watch_layout() {
  while (true) {
    for (const SetId set_id : context_.layout.list_current_sets()) {
      if (renewed_set_ids_.insert(set_id).second) tasks_.spawn(renew_at_set(set_id));
    }
    co_await sleep_for(context_.loop, kLayoutCheckPeriod);
  }
}

Task<> CoverageRenewer::renew_at_set(SetId set_id) {
  constexpr Duration kFirstRetryDelay = 100ms;
  std::optional<Backoff> backoff;
  while (!context_.layout.is_removed(set_id)) {
    const SetReply reply = co_await context_.router.call_set(set_id, make_request());
    if (!reply.response.has_coverage()) {
      if (!backoff) backoff.emplace(context_.loop, kFirstRetryDelay, 1s);
      co_await backoff->wait();
      continue;
    }
    backoff.reset();
    handle_reply(reply);
    const Duration term = reply.response.coverage().term_ms() * 1ms;
    const Duration period = term - std::max(kProxyRenewalMargin, term / 2);
    // The jitter spreads the renewals of a new leader over the period.
    const MonotonicTime renewal_time = reply.send_time + period - generate_jitter(context_.loop, period / 8);
    co_await sleep_for(context_.loop, std::max(renewal_time - context_.loop.now(), kFirstRetryDelay));
  }
  // A set can lose its last slots and be removed between two renewals.
  if (const auto slots = granted_slots_.extract(set_id)) co_await renew_moved_slots(slots.mapped());
}

// The former owner's coverage can end before the next periodic renewal at the new one.
Task<> CoverageRenewer::renew_moved_slots(SlotSet slots) {
  if (slots.empty()) co_return;
  const Result<std::vector<SetReply>> replies =
      co_await context_.router.call_owners(std::move(slots), make_request());
  if (!replies) co_return;
  for (const SetReply& reply : *replies) handle_reply(reply);
}

void CoverageRenewer::handle_reply(const SetReply& reply) {
  handler_(reply.response.coverage(), reply.send_time);
  const SlotSet slots(reply.response.coverage().slots());
  tasks_.spawn(renew_moved_slots(std::exchange(granted_slots_[reply.set_id], slots).subtract(slots)));
}

}  // namespace shoal
