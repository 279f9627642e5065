#include "server/leases/proxy_recaller.h"

#include <bit>

#include "base/common/safety_rule.h"
#include "protocol/lease_terms.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

constexpr Duration kRecallRepeatPeriod = 500ms;

// Every proxy renews at every owner, and a set that is down delays changes to its keys for a term. The term
// therefore grows with the volume, so that a leader gets at most about 50 renewals a second.
Duration compute_coverage_term(const VolumeLayout& layout) {
  constexpr std::size_t kSmallVolumeSetCount = 32;
  const std::size_t set_count = std::bit_ceil(std::max(layout.get_sets().size(), kSmallVolumeSetCount));
  return kProxyRenewalMargin +
         (kMinCoverageTerm - kProxyRenewalMargin) * static_cast<int>(set_count / kSmallVolumeSetCount);
}

}  // namespace

ProxyRecaller::ProxyRecaller(LeaderContext& context) : context_(context) {
  if (is_enforced(SafetyRule::kWaitForInheritedCoverage))
    ledger_.record_takeover(get_coverage_term(), context_.loop.now());
}

Duration ProxyRecaller::get_coverage_term() const {
  return std::max<Duration>(kMinCoverageTerm, context_.state.get_counters().coverage_term_ms() * 1ms);
}

void ProxyRecaller::record_acquisition() {
  if (is_enforced(SafetyRule::kWaitForAcquiredCoverage))
    ledger_.record_takeover(get_coverage_term(), context_.loop.now());
}

Status ProxyRecaller::renew_coverage(SetId proxy_id, pb::Coverage& coverage) {
  // A recovery changes records without recalls.
  if (context_.is_fenced()) return Error{ErrorCode::kWouldBlock, "a recovery of the volume may be running"};
  if (const Duration term = compute_coverage_term(context_.layout);
      term > get_coverage_term() && term_task_.empty())
    term_task_.spawn(raise_coverage_term(term));
  if (!ledger_.try_renew_coverage(proxy_id, get_coverage_term(), context_.loop.now(), coverage))
    return make_error(ErrorCode::kWouldBlock, "too many recalls are pending: proxy_set_id={}", proxy_id);
  const bool covers_all = !is_enforced(SafetyRule::kCoverOnlyOwnedSlots);
  *coverage.mutable_slots() = (covers_all ? kAllSlots : context_.state.get_owned_slots()).to_slot_list();
  coverage.set_incarnation_id(context_.state.get_incarnation().id());
  return {};
}

Task<> ProxyRecaller::raise_coverage_term(Duration term) {
  pb::SetCommand command;
  command.set_raise_coverage_term_ms(term / 1ms);
  static_cast<void>(co_await context_.propose(command));
}

void ProxyRecaller::start_recall(SetId proxy_id, pb::ReadRecall recall, MonotonicTime max_deadline,
                                 Duration silence) {
  if (std::optional<CoverageLedger::RecallId> id =
          ledger_.add_recall(proxy_id, std::move(recall), max_deadline, silence, context_.loop.now()))
    tasks_.spawn(deliver_recall(*std::move(id)));
}

Task<> ProxyRecaller::deliver_recall(CoverageLedger::RecallId id) {
  while (const CoverageLedger::Recall* recall = ledger_.find_recall(id, context_.loop.now())) {
    const bool is_acknowledged = co_await call_proxy(recall->proxy_id, recall->message);
    if (is_acknowledged) break;
    co_await sleep_for(context_.loop, kRecallRepeatPeriod);
  }
  ledger_.remove_recall(id);
  if (const auto waiter = waiters_.extract(id.first)) {
    if (const std::shared_ptr<Notifier> finished = waiter.mapped().lock()) finished->notify_all();
  }
}

Task<bool> ProxyRecaller::call_proxy(SetId proxy_id, pb::ReadRecall recall) {
  if (!context_.layout.is_removed(proxy_id)) {
    pb::SetRequest request;
    *request.mutable_recall_read_lease() = std::move(recall);
    const SetReply reply = co_await context_.router.call_set(proxy_id, std::move(request));
    co_return reply.get_code() == ErrorCode::kOk;
  }
  // The set stopped renewing sessions when it handed off its last slot, which preceded its removal.
  const MonotonicTime removal_time = context_.layout.record_removal_time(proxy_id, context_.loop.now());
  const Duration term =
      get_read_lease_term({recall.inode_id(), recall.name()}, recall.holders().has_proxied_leases());
  const Duration remaining_time = removal_time + add_clock_error(term) - context_.loop.now();
  if (remaining_time > 0s && is_enforced(SafetyRule::kWaitOutRemovedProxy))
    co_await sleep_for(context_.loop, remaining_time);
  co_return true;
}

Task<> ProxyRecaller::wait_for_recalls(LeaseKey key) {
  for (Duration remaining_time; (remaining_time = get_remaining_time(key)) > 0s;) {
    std::shared_ptr<Notifier> finished = waiters_[key].lock();
    if (!finished) waiters_[key] = finished = std::make_shared<Notifier>(context_.loop);
    co_await finished->wait_for(remaining_time);
  }
}

}  // namespace shoal
