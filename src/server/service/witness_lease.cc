#include "server/service/witness_lease.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

constexpr Duration kRenewalAge = 5s;
constexpr Duration kRoundPeriod = 250ms;
constexpr std::size_t kWitnessCountPerRound = 4;
// A new leader needs some time for its first witness. Every grace period exceeds these rounds.
constexpr int kMaxLapsedRoundCount = 4;

}  // namespace

WitnessLease::WitnessLease(LeaderContext& context) : context_(context) { tasks_.spawn(renew_periodically()); }

MonotonicTime WitnessLease::get_confirmation_time() const {
  return context_.layout.get_confirmation_time(context_.state.get_incarnation().id());
}

bool WitnessLease::has_witness() const {
  if (finished_recovery_version_ > context_.state.get_incarnation().version()) return false;
  const MonotonicTime min_time = context_.loop.now() - kWitnessLeaseTerm;
  return get_confirmation_time() > min_time || context_.log.get_unanimous_round_time() > min_time;
}

void WitnessLease::check_for_lapse() {
  // A recovery needs the leader's proposals, and evicts all clients.
  if (!has_witness() && !context_.is_fenced() && context_.state.is_initialized()) {
    if (!context_.has_lost_witness) context_.has_lost_witness = ++lapsed_round_count_ > kMaxLapsedRoundCount;
    return;
  }
  lapsed_round_count_ = 0;
  if (!context_.has_lost_witness) return;
  context_.loop.get_logger().info("resigning after a period without a witness, to restart all grace periods");
  context_.log.resign_leadership();
}

Task<> WitnessLease::renew_periodically() {
  // Each set starts with its successors, which spreads the requests.
  for (std::size_t index = context_.state.get_set_id();; co_await sleep_for(context_.loop, kRoundPeriod)) {
    check_for_lapse();
    if (get_confirmation_time() > context_.loop.now() - kRenewalAge) continue;
    if (last_witness_id_ != kNoSet) {
      tasks_.spawn(ask_witness(std::exchange(last_witness_id_, kNoSet)));
      continue;
    }
    const std::vector<SetId> set_ids = context_.layout.list_current_sets();
    for (std::size_t count = 0; count < std::min(set_ids.size(), kWitnessCountPerRound); ++count)
      tasks_.spawn(ask_witness(set_ids[index++ % set_ids.size()]));
  }
}

Task<> WitnessLease::ask_witness(SetId set_id) {
  if (set_id == context_.state.get_set_id() || !pending_set_ids_.insert(set_id).second) co_return;
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = co_await context_.router.call_set(set_id, std::move(request));
  pending_set_ids_.erase(set_id);
  const pb::SetDescription& witness = reply.response.description();
  const pb::VolumeIncarnation& incarnation = witness.identity().incarnation();
  if (!incarnation.is_fenced())
    finished_recovery_version_ = std::max(finished_recovery_version_, incarnation.version());
  // A set without slots may have been removed, and no recovery would then fence it.
  if (!witness.has_unanimous_round_age_ms() ||
      std::ranges::count(witness.identity().assignments(), set_id, &pb::SlotAssignment::set_id) == 0) {
    co_return;
  }
  const Duration age = add_clock_error(witness.unanimous_round_age_ms() * 1ms);
  if (incarnation.id() != context_.state.get_incarnation().id()) co_return;
  context_.layout.record_confirmation(incarnation.id(), reply.send_time - age);
  if (age < kRenewalAge) last_witness_id_ = set_id;
}

}  // namespace shoal
